package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.junit.jupiter.api.Test;
import tidewater.internal.Loop;

class RecoveryTest extends OneNode {
  /** Each step that is waiting is lost, as if it had found no memory. */
  private void breakEveryChain() throws Exception {
    var field = Loop.class.getDeclaredField("thread");
    field.setAccessible(true);
    var steps = ((ScheduledThreadPoolExecutor) field.get(client.loop)).getQueue();
    client.loop.execute(() -> {
      steps.removeIf(step -> !((RunnableScheduledFuture<?>) step).isPeriodic());
      throw new OutOfMemoryError("planted");
    });
  }

  @Test
  void instanceGoesOnAfterItsStepsHaveFailed() throws Exception {
    var range = Range.prefix("v/");
    var instance = client.join(new Plan(SHORT).key("own", "").follow(range));
    breakEveryChain();
    long began = System.nanoTime();
    until(()
              -> System.nanoTime() - began > 2 * SHORT.toNanos()
            && instance.registration() == Registration.LISTED
            && !instance.view(range).snapshot().isStale());
    other.delete("own");
    until(() -> other.get("own").isPresent());
  }

  @Test
  void holderKeepsItsLockAndWaiterItsPlace() throws Exception {
    var session = client.session(LONG);
    var held = session.lock("held");
    var ahead = other.session(LONG).lock("awaited");
    var behind = session.lockAsync("awaited");
    until(() -> contenders("awaited") == 2);
    long place = other.list(Range.election("awaited"))
                     .stream()
                     .mapToLong(Entry::createRevision)
                     .max()
                     .orElseThrow();
    var seen = client.view(Range.key("probe"));
    breakEveryChain();
    other.put("probe", "");
    until(() -> !seen.snapshot().entries().isEmpty());
    ahead.close();
    assertEquals(place, behind.get().token());
    assertTrue(held.isHeld());
  }

  @Test
  void scopeWhoseEndingFailedIsEndedAllTheSame() throws Exception {
    client.get("connects");
    var ended = new CompletableFuture<Void>();
    client.loop.execute(() -> {
      var scope = client.loop.root.child();
      scope.onEnd(() -> { throw new OutOfMemoryError("planted"); });
      scope.child().onEnd(() -> ended.complete(null));
      scope.end();
    });
    ended.get();
  }
}
