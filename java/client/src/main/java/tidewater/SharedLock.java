package tidewater;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tidewater.internal.Loop;

/**
 * A semaphore or a read lock, for any number of threads. Each call makes a claim of its own, and
 * claims are granted in order of arrival.
 *
 * <p>Holders overlap, so do not refuse one for a token below the highest seen.
 */
public final class SharedLock {
  private final Supplier<Acquisition> acquisitions;

  SharedLock(Supplier<Acquisition> acquisitions) {
    this.acquisitions = acquisitions;
  }

  /** Waits through any outage. An interrupt gives up the place in the queue. */
  public Grant acquire() throws InterruptedException {
    return Loop.await(acquisitions.get().untilGranted());
  }

  /** As {@link #acquire}, with no thread waiting. Cancel the result to give up the place. */
  public CompletableFuture<Grant> acquireAsync() {
    return acquisitions.get().forCallbacks();
  }

  /** Is empty if it would have to queue. It fails as UNAVAILABLE after {@link Config#timeout}. */
  public Optional<Grant> tryAcquire() throws InterruptedException {
    return tryAcquire(Duration.ZERO);
  }

  /** As {@link #tryAcquire()}, but queues for so long. */
  public Optional<Grant> tryAcquire(Duration wait) throws InterruptedException {
    return acquisitions.get().within(wait);
  }
}
