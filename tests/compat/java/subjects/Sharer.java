import java.time.Duration;
import java.util.concurrent.Callable;
import tidewater.Assignment;
import tidewater.Client;
import tidewater.Config;
import tidewater.Grant;
import tidewater.Partition;
import tidewater.Plan;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;

/** The Java client's subject in the check that tests/go/internal/holds describes. */
public final class Sharer {
  private static final long STEP_MILLIS = 20;
  private static final int STEPS_PER_LOCK = 4;
  /** Only one in so many grants writes, since a holder whose write hangs reports nothing. */
  private static final int WRITING_SHARE = 4;

  private Sharer() {}

  public static void main(String[] args) throws Exception {
    var plan = new Plan(Duration.ofSeconds(Long.parseLong(args[1])));
    int limit = Integer.parseInt(args[2]);
    try (var client = new Client(new Config(args[0])); var instance = client.join(plan)) {
      contend("permit", () -> instance.session().semaphore("/pool", limit).acquire());
      contend("reader", () -> instance.session().readLock("/table").acquire());
      contend("writer", () -> {
        // The rest lets readers gather between two writers.
        Thread.sleep(1000);
        return instance.session().lock("/table");
      });
      start(() -> {
        instance.assign(new Assignment("/orders", Integer.parseInt(args[3])), Sharer::own);
        return null;
      });
      System.in.readAllBytes();
    }
  }

  private static void contend(String kind, Callable<Grant> acquire) {
    start(() -> {
      while (true) {
        try (var grant = acquire.call()) {
          act(kind, 0, grant, STEPS_PER_LOCK);
        } catch (TidewaterException failure) {
          if (failure.kind() == Kind.CLOSED) {
            return null;
          }
          if (failure.kind() != Kind.SESSION_LOST) {
            throw failure;
          }
        }
      }
    });
  }

  private static void own(Partition partition) throws InterruptedException {
    while (!partition.shouldStop()) {
      act("partition", partition.number(), partition.grant(), 1);
    }
    // A partition must not move while its work is slow to stop.
    act("partition", partition.number(), partition.grant(), STEPS_PER_LOCK);
    if (!partition.grant().isHeld()) {
      // Only the fence stops this write from being applied beside a successor's.
      report("partition", partition.number(), partition.grant(), 0, write(partition.grant()));
    }
  }

  private static void act(String kind, int partition, Grant grant, int steps)
      throws InterruptedException {
    for (int step = 0; step < steps; step++) {
      long now = System.nanoTime();
      if (!grant.isHeld()) {
        return;
      }
      long revision = (grant.token() + partition) % WRITING_SHARE == 0 ? write(grant) : 0;
      report(kind, partition, grant, now, revision);
      Thread.sleep(STEP_MILLIS);
    }
  }

  private static void report(String kind, int partition, Grant grant, long time, long revision) {
    System.out.print(
        kind + " " + partition + " " + grant.token() + " " + time + " " + revision + "\n");
  }

  private static long write(Grant grant) throws InterruptedException {
    try {
      return grant.put("/written", "");
    } catch (TidewaterException failure) {
      return 0;
    }
  }

  private static void start(Callable<Void> task) {
    var thread = new Thread(() -> {
      try {
        task.call();
      } catch (Exception failure) {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
      }
    });
    thread.setDaemon(true);
    thread.start();
  }
}
