import java.time.Duration;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import tidewater.Assignment;
import tidewater.Client;
import tidewater.Config;
import tidewater.Grant;
import tidewater.Instance;
import tidewater.Plan;
import tidewater.Session;

/** Leaves while it works under a grant. tests/go/beliefs/leaving_test.go has what it is told. */
public class Leaver {
  static final Scanner ORDERS = new Scanner(System.in);
  static final Duration ENDLESS = Duration.ofDays(1);

  final Client client;
  final Instance instance;
  final Session session;
  final String way;
  final FutureTask<Void> leaving = new FutureTask<>(this::leave, null);
  final AtomicBoolean hasWorked = new AtomicBoolean();

  private Leaver(Client client, Plan plan, String way) throws InterruptedException {
    this.client = client;
    this.way = way;
    instance = client.join(plan);
    session = instance.session();
  }

  public static void main(String[] args) throws Exception {
    while (ORDERS.hasNextLine()) {
      var kind = ORDERS.nextLine();
      var plan = new Plan(Duration.ofSeconds(Long.parseLong(args[1])));
      if (kind.equals("lead")) {
        plan.election("job", "");
      }
      new Leaver(new Client(new Config(args[0]).fixedEndpoints()), plan, args[2]).hold(kind);
      System.out.println("left");
    }
  }

  void hold(String kind) throws Exception {
    switch (kind) {
      case "lock" -> workUnder(session.lock("job"));
      case "read" -> workUnder(session.readLock("job").acquire());
      case "permit" -> workUnder(session.semaphore("job", 2).acquire());
      case "lead" -> instance.candidacy("job").lead(grant -> work(() -> grant.awaitEnd(ENDLESS)));
      default ->
        instance.assign(new Assignment("job", 1).gather(Duration.ZERO),
            partition -> work(() -> partition.awaitStop(ENDLESS)));
    }
    leaving.get();
  }

  void workUnder(Grant grant) throws Exception {
    try (grant) {
      work(() -> grant.awaitEnd(ENDLESS));
    }
  }

  void work(Callable<Boolean> awaitStop) throws Exception {
    if (hasWorked.getAndSet(true)) {
      return;
    }
    var spare = session.lock("spare");
    System.out.println("working");
    ORDERS.nextLine();
    var other = new Thread(leaving);
    if (way.equals("own")) {
      leaving.run();
    } else {
      other.start();
    }
    awaitStop.call();
    if (way.equals("abandoned")) {
      other.interrupt();
    }
    spare.close();
    System.out.println("told");
    ORDERS.nextLine();
  }

  void leave() {
    switch (way) {
      case "session" -> session.close();
      case "client" -> client.close();
      default -> instance.leave(this::drain);
    }
  }

  void drain() {
    try {
      instance.session().lock("drain").close();
    } catch (InterruptedException interrupt) {
      throw new IllegalStateException(interrupt);
    }
  }
}
