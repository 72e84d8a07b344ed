package cases;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import tidewater.*;

/**
 * Clients poll a lock whose holder lets go. Arguments: ENDPOINTS CLIENTS PAUSE_MS SECONDS WAIT_MS.
 */
public class TryLocks {
  static volatile long freedAt;

  public static void main(String[] args) throws Exception {
    var ttl = Duration.ofSeconds(10);
    var held = new Client(new Config(args[0])).session(ttl).lock("/locks/settle");
    var refusals = new AtomicLong();
    var takenAt = new AtomicLong();
    int pause = Integer.parseInt(args[2]);
    for (int number = 0; number < Integer.parseInt(args[1]); number++) {
      var session = new Client(new Config(args[0])).session(ttl);
      new Thread(() -> {
        try {
          while (takenAt.get() == 0) {
            boolean wasFree = freedAt != 0;
            if (session.tryLock("/locks/settle", Duration.ofMillis(Long.parseLong(args[4])))
                    .isPresent()) {
              takenAt.set(System.nanoTime());
            } else if (wasFree) {
              refusals.incrementAndGet();
            }
            Thread.sleep((long) (Math.random() * 2 * pause));
          }
        } catch (InterruptedException end) {
        }
      }).start();
    }
    Thread.sleep(5000);
    held.close();
    freedAt = System.nanoTime();
    while (takenAt.get() == 0 && System.nanoTime() - freedAt < Long.parseLong(args[3]) * 1e9) {
      Thread.sleep(10);
    }
    long taken = takenAt.get();
    System.out.printf(
        "> result %s %d%n", refusals, taken == 0 ? -1 : Math.max(taken - freedAt, 0) / 1_000_000);
    Runtime.getRuntime().halt(0);
  }
}
