package tidewater.spring;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import tidewater.Grant;

/** A try for a lock that ends on time, even if the store does not answer. */
final class TimedTry {
  /** For the store's answers, so that a free lock is taken however short the wait is. */
  private static final long MARGIN_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final ExecutorService THREADS = Executors.newCachedThreadPool(work -> {
    var thread = new Thread(work, "tidewater-try-lock");
    thread.setDaemon(true);
    return thread;
  });

  private TimedTry() {}

  static Optional<Grant> run(long waitNanos, Blocking<Optional<Grant>> attempt)
      throws InterruptedException {
    var result = new CompletableFuture<Optional<Grant>>();
    var trying = THREADS.submit(() -> {
      try {
        var granted = attempt.call();
        if (!result.complete(granted)) {
          granted.ifPresent(Grant::close);
        }
      } catch (InterruptedException | RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    });
    long limit = Math.min(waitNanos, Long.MAX_VALUE / 4) + MARGIN_NANOS;
    try {
      return result.completeOnTimeout(Optional.empty(), limit, TimeUnit.NANOSECONDS).get();
    } catch (InterruptedException interrupt) {
      result.complete(Optional.empty());
      result.thenAcceptAsync(granted -> granted.ifPresent(Grant::close), THREADS);
      throw interrupt;
    } catch (ExecutionException failure) {
      // The attempt is interrupted only once there is a result.
      throw (RuntimeException) failure.getCause();
    } finally {
      trying.cancel(true);
    }
  }
}
