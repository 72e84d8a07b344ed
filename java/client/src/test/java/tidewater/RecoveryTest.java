package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidewater.internal.Claim;
import tidewater.internal.Loop;
import tidewater.internal.Tenure;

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
  void waitWhoseResultWasLostGivesItAgain() throws Exception {
    var lease = client.session(LONG).lock("held").tenure.claim.lease;
    var hasFailed = new AtomicBoolean();
    var won = new CompletableFuture<Tenure>();
    client.loop.execute(() -> {
      var claim = new Claim(lease, ByteString.copyFromUtf8("awaited"), ByteString.EMPTY);
      claim.await(client.loop.root, client.loop.root, tenure -> {
        if (!hasFailed.getAndSet(true)) {
          breakThisStep();
        }
        won.complete(tenure);
      }, won::completeExceptionally);
    });
    won.get(1, TimeUnit.MINUTES);
    assertEquals(1, contenders("awaited"));
  }

  @Test
  void callWhoseFirstStepFailedEnds() {
    var result = client.loop.start((scope, unanswered) -> breakThisStep());
    assertThrows(ExecutionException.class, () -> result.get(1, TimeUnit.MINUTES));
  }

  @Test
  void callerWithNoMemoryToWaitGivesItsCallUp() {
    var result = new CompletableFuture<Grant>() {
      @Override
      public Grant get() {
        throw new OutOfMemoryError("planted");
      }
    };
    assertThrows(OutOfMemoryError.class, () -> Loop.await(result));
    assertTrue(result.isDone());
  }

  private static void breakThisStep() {
    throw new OutOfMemoryError("planted");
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
