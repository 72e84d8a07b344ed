package tidewater;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.logging.Level;
import tidewater.internal.Loop;
import tidewater.internal.Mirror;

/** A local copy of a range, which the client keeps current through any outage. */
public final class View implements AutoCloseable {
  /** A listener's subscription. A call that has begun may finish after it is closed. */
  public final class Subscription implements AutoCloseable {
    private final Consumer<Snapshot> listener;
    private final AtomicInteger untold = new AtomicInteger();
    private final Runnable wake = this::wake;

    private Subscription(Consumer<Snapshot> listener) {
      this.listener = listener;
    }

    private void wake() {
      if (untold.getAndIncrement() == 0) {
        Loop.CALLBACKS.execute(this::tell);
      }
    }

    private void tell() {
      for (int changes = untold.get(); changes > 0 && mirror.listeners.contains(wake);) {
        try {
          listener.accept(snapshot());
        } catch (Throwable failure) {
          Loop.LOG.log(Level.WARNING, "a view's listener failed", failure);
        }
        changes = untold.addAndGet(-changes);
      }
    }

    @Override
    public void close() {
      mirror.listeners.remove(wake);
    }
  }

  private final Mirror mirror;
  private final Runnable stopFollowing;

  View(Mirror mirror, Runnable stopFollowing) {
    this.mirror = mirror;
    this.stopFollowing = stopFollowing;
  }

  /** The latest state. It makes no call, so it works while the store is down. */
  public Snapshot snapshot() {
    return mirror.snapshot();
  }

  /**
   * Calls the listener now, and whenever the keys have changed or the view has become stale or
   * current. Calls come one at a time, on a background thread. A slow listener skips to the latest.
   */
  public Subscription onChange(Consumer<Snapshot> listener) {
    var subscription = new Subscription(listener);
    mirror.listeners.add(subscription.wake);
    subscription.wake();
    return subscription;
  }

  /** Ends the subscriptions, and the updates too unless the view is an instance's. */
  @Override
  public void close() {
    mirror.listeners.clear();
    stopFollowing.run();
  }
}
