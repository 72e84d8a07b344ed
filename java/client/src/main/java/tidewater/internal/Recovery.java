package tidewater.internal;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Starts the client's work again after a step has failed, as for lack of memory.
 *
 * <p>Each piece of lasting work is a chain of steps, and nobody knows which one broke. So all begin
 * afresh. Noting a failure takes no memory, and a restart that fails is repeated.
 */
final class Recovery {
  private static final long PERIOD = Time.SECOND;

  private final ScheduledThreadPoolExecutor thread;
  private final Set<Runnable> restarts = new LinkedHashSet<>();
  private volatile boolean isDue;
  private volatile Future<?> checks;
  /** The first of the scopes whose ending failed half-way. */
  Scope halfEnded;

  Recovery(ScheduledThreadPoolExecutor thread) {
    this.thread = thread;
  }

  void add(Scope scope, Runnable restart) {
    if (checks == null) {
      beginChecks();
    }
    Runnable unlessEnded = () -> {
      if (!scope.hasEnded()) {
        restart.run();
      }
    };
    restarts.add(unlessEnded);
    scope.onEnd(() -> restarts.remove(unlessEnded));
  }

  void noteFailure() {
    isDue = true;
  }

  /** For the loop's thread as it dies. The executor may have had no memory for another. */
  void replaceThread() {
    noteFailure();
    while (true) {
      LockSupport.parkNanos(PERIOD);
      try {
        beginChecks();
        return;
      } catch (OutOfMemoryError still) {
        // It is tried again.
      }
    }
  }

  /** This also starts a thread, if there is none. */
  private synchronized void beginChecks() {
    if (checks != null) {
      checks.cancel(false);
    }
    checks = thread.scheduleWithFixedDelay(this::check, PERIOD, PERIOD, TimeUnit.NANOSECONDS);
  }

  private void check() {
    if (!isDue) {
      return;
    }
    isDue = false;
    try {
      while (halfEnded != null) {
        halfEnded.resumeEnding();
      }
      List.copyOf(restarts).forEach(Runnable::run);
    } catch (RuntimeException | Error again) {
      noteFailure();
    }
  }
}
