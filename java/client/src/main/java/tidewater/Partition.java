package tidewater;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidewater.internal.Scope;

/** A partition that this worker owns, for one run of its work. */
public final class Partition {
  /** The work on one partition. It must return soon after {@link Partition#shouldStop}. */
  @FunctionalInterface
  public interface Work<E extends Exception> {
    void run(Partition partition) throws E, InterruptedException;
  }

  private final int number;
  private final Grant grant;
  private final CountDownLatch stop = new CountDownLatch(1);

  /** Runs on the loop. */
  Partition(int number, Grant grant, Scope wanted) {
    this.number = number;
    this.grant = grant;
    wanted.onEnd(stop::countDown);
    grant.tenure.ended.thenRun(stop::countDown);
  }

  /** The first has the number 0. */
  public int number() {
    return number;
  }

  /** If the partition is only moving, this is held until the work returns, to save its progress. */
  public Grant grant() {
    return grant;
  }

  /** Whether the partition is to move, or its grant has ended. Ask before each step of work. */
  public boolean shouldStop() {
    return !grant.isHeld() || stop.getCount() == 0;
  }

  /** Sleeps for so long, or until the work should stop. Returns whether it should. */
  public boolean awaitStop(Duration longest) throws InterruptedException {
    return stop.await(TimeUnit.NANOSECONDS.convert(longest), TimeUnit.NANOSECONDS) || shouldStop();
  }
}
