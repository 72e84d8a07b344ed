package tidewater.internal;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopTest {
  /** One thread dates a step, another sets a timer, and only then is the step queued. */
  @Test
  void stepThatAnEndlessTimerOvertookStillRuns() throws Exception {
    var loop = new Loop();
    var queued = new CompletableFuture<Void>();
    loop.execute(queued::join);
    var step = loop.schedule(0, () -> {});
    var queue = loop.thread.getQueue();
    assertTrue(queue.remove(step));
    until(queue::isEmpty);
    loop.schedule(Long.MAX_VALUE, () -> {});
    queue.add((Runnable) step);
    queued.complete(null);
    step.get(30, TimeUnit.SECONDS);
    loop.close();
  }
}
