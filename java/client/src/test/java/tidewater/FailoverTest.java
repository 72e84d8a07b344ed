package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tidewater.TidewaterException.Kind;

class FailoverTest {
  private final AtomicLong acknowledged = new AtomicLong();
  private final AtomicLong unknown = new AtomicLong();
  private final AtomicBoolean isOver = new AtomicBoolean();

  @Test
  void counterUnderALockLosesNoUpdateWhileNodesFail() throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (var cluster = new DevCluster(3)) {
      var config = new Config(String.join(",", cluster.endpoints));
      var workers = new ArrayList<Future<Void>>();
      for (int worker = 0; worker < 4; worker++) {
        var client = new Client(config.timeout(Duration.ofSeconds(2)));
        workers.add(threads.submit(() -> count(client)));
      }
      for (int node = 0; node < 3; node++) {
        awaitProgress();
        cluster.signal(node, "STOP");
        try {
          awaitProgress();
        } finally {
          cluster.signal(node, "CONT");
        }
      }
      cluster.signal(0, "KILL");
      awaitProgress();
      isOver.set(true);
      for (var worker : workers) {
        worker.get();
      }
      try (var client = new Client(config.timeout(OneNode.LONG))) {
        long extra = read(client) - acknowledged.get();
        assertTrue(0 <= extra && extra <= unknown.get(), extra + " beyond " + acknowledged);
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private void awaitProgress() throws Exception {
    long goal = acknowledged.get() + 40;
    until(() -> acknowledged.get() >= goal);
  }

  /** The TTL outlasts the test, so a key that was left behind would stop every worker. */
  private Void count(Client client) throws InterruptedException {
    try (client; var session = client.session(OneNode.LONG)) {
      while (!isOver.get()) {
        try (var grant = session.lock("lock")) {
          grant.put("counter", Long.toString(read(grant) + 1));
          acknowledged.incrementAndGet();
        } catch (TidewaterException failure) {
          if (failure.kind() == Kind.OUTCOME_UNKNOWN) {
            unknown.incrementAndGet();
          } else {
            assertEquals(Kind.UNAVAILABLE, failure.kind());
          }
        }
      }
    }
    return null;
  }

  private static long read(Keys keys) throws InterruptedException {
    return Long.parseLong(keys.get("counter").map(Entry::value).orElse("0"));
  }
}
