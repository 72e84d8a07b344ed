import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Logger;
import tidewater.Candidacy;
import tidewater.Client;
import tidewater.Config;
import tidewater.Grant;
import tidewater.Instance;
import tidewater.Plan;
import tidewater.Range;
import tidewater.TidewaterException;
import tidewater.View;

/** Uses the Java client. tests/go/beliefs/member_test.go has its settings and its answers. */
public class Member {
  static final Map<String, String> SETTINGS = System.getenv();
  static final Logger LOG = Logger.getLogger("tidewater");
  static final AtomicInteger THROWN = new AtomicInteger();
  static final Scanner QUESTIONS = new Scanner(System.in);
  static volatile Grant grant;
  static Instance instance;

  public static void main(String[] args) throws InterruptedException {
    var given = new Config(args[0]);
    var client = connect(System.getenv("LEARNS") == null ? given.fixedEndpoints() : given);
    var names = new Scanner(SETTINGS.getOrDefault("VIEWS", "")).tokens().toList();
    var views = new ArrayList<View>();
    for (var name : names) {
      var range = Range.prefix(name);
      views.add(SETTINGS.containsKey("PATIENT") ? client.viewPatiently(range) : client.view(range));
    }
    if (SETTINGS.containsKey("KEY")) {
      join(client, SETTINGS.get("KEY"), SETTINGS.get("ELECTION"));
    }
    for (var name : new Scanner(SETTINGS.getOrDefault("READS", "")).tokens().toList()) {
      instance.session().readLock(name).acquireAsync().thenAccept(Grant::close);
    }
    while (QUESTIONS.hasNextLine()) {
      var question = QUESTIONS.nextLine();
      if (question.equals("lead")) {
        System.out.println(leadAndTry(SETTINGS.get("ELECTION")));
        continue;
      }
      if (!question.isEmpty()) {
        System.out.println(outcome(client, question));
        continue;
      }
      var last = grant;
      long token = last != null && last.isHeld() ? last.token() : 0;
      var shown = views.isEmpty() ? "0 0 0" : describe(views, names.get(0) + "x");
      System.out.println(token + " " + THROWN + " " + shown);
    }
  }

  static Client connect(Config config) throws InterruptedException {
    if (SETTINGS.containsKey("PASSWORD")) {
      config.login("root", SETTINGS.get("PASSWORD"));
    }
    var tls = SETTINGS.get("TLS");
    if (tls == null) {
      return new Client(config);
    }
    config.ca(Path.of(tls, "ca.pem"));
    var client = new Client(config.certificate(Path.of(tls, "cert.pem"), Path.of(tls, "key.pem")));
    var warned = new CountDownLatch(1);
    LOG.setFilter(warning -> {
      warned.countDown();
      return true;
    });
    System.out.println("loaded");
    QUESTIONS.nextLine();
    if (SETTINGS.containsKey("AFTER_WARNING")) {
      warned.await();
    }
    return client;
  }

  static String outcome(Client client, String call) throws InterruptedException {
    try {
      if (call.equals("put")) {
        client.put("written", "");
      } else if (call.equals("leave")) {
        instance.close();
      } else {
        client.get("written");
      }
      return "done";
    } catch (TidewaterException failure) {
      return failure.kind() == TidewaterException.Kind.OUTCOME_UNKNOWN ? "unknown" : "failed";
    }
  }

  static String describe(List<View> views, String key) {
    var first = views.get(0).snapshot();
    int keys = views.stream().mapToInt(view -> view.snapshot().entries().size()).sum();
    return keys + " " + first.value(key).orElse("0") + " " + first.age().toMillis();
  }

  static void join(Client client, String key, String election) throws InterruptedException {
    var plan = new Plan(Duration.ofSeconds(8)).key(key, "member").key(key + "2", "member");
    instance = client.join(election == null ? plan : plan.election(election, ""));
    if (election != null && !SETTINGS.containsKey("ONCE")) {
      var leader = new Thread(new FutureTask<>(() -> keepLeading(instance.candidacy(election))));
      leader.setDaemon(true);
      leader.start();
    }
  }

  static boolean leadAndTry(String election) throws InterruptedException {
    try {
      instance.candidacy(election).lead(granted -> {
        System.out.println("leading");
        if (QUESTIONS.nextLine().equals("fail")) {
          throw new IOException("the work failed");
        }
      });
    } catch (IOException failed) {
      THROWN.incrementAndGet();
    }
    var taken = instance.session().tryLock(election);
    taken.ifPresent(Grant::close);
    return taken.isPresent();
  }

  static Void keepLeading(Candidacy candidacy) throws InterruptedException {
    while (true) {
      try {
        candidacy.lead(granted -> {
          grant = granted;
          granted.awaitEnd(Duration.ofDays(1));
        });
      } catch (TidewaterException failure) {
        THROWN.incrementAndGet();
        Thread.sleep(100);
      }
    }
  }
}
