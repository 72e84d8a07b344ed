package cases;

import java.time.Duration;
import tidewater.*;

/** As subject.py. */
public class Subject {
  interface Step {
    void run(int n) throws Exception;
  }

  static long ms() {
    return System.currentTimeMillis();
  }

  static void every(int pause, Step step) {
    var thread = new Thread(() -> {
      try {
        for (int n = 0;; n++) {
          step.run(n);
          Thread.sleep(pause);
        }
      } catch (Exception e) {
        e.printStackTrace();
      }
    });
    thread.setDaemon(true);
    thread.start();
  }

  public static void main(String[] args) throws Exception {
    String name = args[0], election = args[3];
    var settings = new Config(args[1]);
    if (args.length > 4)
      settings.login(args[4], "pw");
    var client = new Client(settings);
    Range config = Range.prefix("/config/"), queue = Range.election(election);
    var instance = client.join(new Plan(Duration.ofSeconds(Long.parseLong(args[2])))
            .register("s", name, "10.0.0.1:" + ProcessHandle.current().pid())
            .follow(config)
            .follow(queue)
            .election(election, name));
    System.out.println("J " + ms());
    every(100, n -> {
      long at = ms();
      var view = instance.view(config).snapshot();
      System.out.println("S " + at + " " + instance.registration() + " " + view.age().toMillis()
          + " " + view.isStale() + " " + view.revision() + " " + view.entries().size() + " "
          + view.entries().values().stream().mapToLong(it -> it.modRevision() % 1000003).sum() + " "
          + instance.view(queue).snapshot().leader().map(Entry::value).orElse("-"));
    });
    if (System.getenv("NO_WRITES") == null)
      every(200, n -> {
        long at = ms();
        String outcome;
        try {
          outcome = "" + client.put("/w/" + name + "/" + n, "x");
        } catch (TidewaterException e) {
          outcome = (e.kind() == TidewaterException.Kind.OUTCOME_UNKNOWN ? "unknown " : "no ")
              + e.getMessage();
        }
        System.out.println("W " + at + " " + ms() + " " + n + " " + outcome);
      });
    Candidacy.Work<RuntimeException> work = grant -> {
      System.out.println("B " + ms() + " " + grant.token());
      for (long at = ms(); grant.isHeld(); at = ms()) {
        System.out.println("L " + at + " " + grant.token());
        Thread.sleep(20);
      }
    };
    if (System.getenv("PARTITIONS") == null)
      instance.candidacy(election).lead(work);
    else
      instance.assign(
          new Assignment(election + "-parts", 1), partition -> work.run(partition.grant()));
  }
}
