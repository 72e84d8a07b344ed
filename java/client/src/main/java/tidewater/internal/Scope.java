package tidewater.internal;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import tidewater.TidewaterException;

/**
 * The lifetime of some work. Ending it stops the timers, calls and watches that were begun in it.
 */
public final class Scope implements Executor {
  private final Loop loop;
  private final Set<Runnable> endings = new LinkedHashSet<>();
  private volatile boolean hasEnded;
  /** The next in the list of {@link Recovery#halfEnded}. */
  private Scope nextHalfEnded;

  Scope(Loop loop) {
    this.loop = loop;
  }

  /** A scope that ends with this one, or sooner. */
  public Scope child() {
    return new Scope(loop).endingWith(this);
  }

  /** Makes this scope end when another does, at the latest. */
  public Scope endingWith(Scope other) {
    Runnable ending = this::end;
    other.onEnd(ending);
    onEnd(() -> other.endings.remove(ending));
    return this;
  }

  /** Runs a step on the loop, unless this scope has ended by then. For any thread. */
  @Override
  public void execute(Runnable step) {
    loop.execute(() -> {
      if (!hasEnded) {
        step.run();
      }
    });
  }

  /** Runs a step if the other scope ends before this one. */
  public void onOutliving(Scope other, Runnable step) {
    child().endingWith(other).onEnd(() -> {
      if (!hasEnded && !loop.root.hasEnded) {
        step.run();
      }
    });
  }

  public void onEnd(Runnable ending) {
    if (hasEnded) {
      ending.run();
    } else {
      endings.add(ending);
    }
  }

  /** Runs a step after a delay, unless this scope or the returned one has ended. */
  public Scope after(long delay, Runnable step) {
    var timer = child();
    var due = loop.schedule(delay, () -> {
      if (!timer.hasEnded) {
        timer.end();
        step.run();
      }
    });
    timer.onEnd(() -> due.cancel(false));
    return timer;
  }

  /** Runs a step soon after any has failed, to begin this scope's work afresh. */
  void afterFailures(Runnable restart) {
    loop.recovery.add(this, restart);
  }

  /** Logs that the cluster rejected background work, and tries it again in about a second. */
  public void retry(String what, TidewaterException cause, Runnable again) {
    if (!hasEnded) {
      Loop.LOG.warning("cannot " + what + ": " + cause.getMessage());
      after(Time.jitter(Time.SECOND), again);
    }
  }

  /** May be called from any thread. */
  public boolean hasEnded() {
    return hasEnded;
  }

  public void end() {
    if (!hasEnded) {
      hasEnded = true;
      runEndings();
    }
  }

  /** Takes this scope off the head of the list of those that are half ended. */
  void resumeEnding() {
    loop.recovery.halfEnded = nextHalfEnded;
    runEndings();
  }

  private void runEndings() {
    try {
      while (!endings.isEmpty()) {
        var due = endings.iterator();
        var ending = due.next();
        due.remove();
        ending.run();
      }
    } catch (RuntimeException | Error failure) {
      nextHalfEnded = loop.recovery.halfEnded;
      loop.recovery.halfEnded = this;
      loop.recovery.noteFailure();
      throw failure;
    }
  }
}
