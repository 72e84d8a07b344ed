package tidewater;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidewater.TidewaterException.Kind;
import tidewater.internal.Follower;
import tidewater.internal.Loop;
import tidewater.internal.Mirror;
import tidewater.internal.Registrar;
import tidewater.internal.Scope;
import tidewater.internal.Text;
import tidewater.internal.Time;

/** A member of a fleet. It stays registered, informed and in its elections until it leaves. */
public final class Instance implements AutoCloseable {
  private final Client client;
  private final Scope scope;
  private final Scope standing;
  private final long ttlNanos;
  private final Registrar registrar;
  private final List<Mirror> mirrors = new ArrayList<>();
  private final Map<Range, View> views = new HashMap<>();
  private final Map<ByteString, Candidacy> candidacies = new HashMap<>();
  /** Each running {@link #assign} has a latch here, which opens when it returns. */
  private final Set<CountDownLatch> shifts = ConcurrentHashMap.newKeySet();
  private boolean hasLeft;

  Instance(Client client, Scope scope, Plan plan) {
    this.client = client;
    this.scope = scope;
    standing = scope.child();
    ttlNanos = plan.ttlSeconds * Time.SECOND;
    registrar = new Registrar(client.router, client.feed, scope, plan.ttlSeconds,
        Map.copyOf(plan.keys), Map.copyOf(plan.elections));
    for (var range : plan.ranges) {
      var mirror = new Mirror(range.key(), range.end(), client.staleAfterNanos);
      mirrors.add(mirror);
      views.put(range, new View(mirror, () -> {}));
    }
    plan.elections.forEach(
        (name, value)
            -> candidacies.put(name, new Candidacy(client, registrar, standing, name, value)));
  }

  void join(CompletableFuture<Instance> joined) {
    var listed =
        new Follower(client.router, client.feed, scope, mirrors, client.staleAfterNanos).listed;
    for (var step : List.of(listed, registrar.announced)) {
      step.handle((none, failure) -> failure != null && joined.completeExceptionally(failure));
    }
    registrar.announced.thenRun(() -> joined.complete(this));
    joined.exceptionallyAsync(failure -> {
      end(true);
      return null;
    }, client.loop);
    registrar.start(listed);
  }

  /** The view of a range that the plan follows. */
  public View view(Range range) {
    return planned(views.get(range), "does not follow " + range);
  }

  /** The instance's part in one of the plan's elections. */
  public Candidacy candidacy(String election) {
    return planned(candidacies.get(Text.bytes(election)), "has no election " + election);
  }

  /**
   * Makes the instance a worker, and runs the work on another thread for each partition that it
   * owns. A partition moves only after its work has returned. After a mere doubt, the work is run
   * again with the same token.
   *
   * <p>This ends when the instance leaves, the thread is interrupted, or some work returns unasked
   * or throws. It then stops all the work, waits for it, and throws what that work threw.
   */
  public <E extends Exception> void assign(Assignment assignment, Partition.Work<E> work)
      throws E, InterruptedException {
    var returned = new CountDownLatch(1);
    shifts.add(returned);
    try {
      new Shift<>(client, assignment.terms(), work).run(registrar, standing);
    } finally {
      shifts.remove(returned);
      returned.countDown();
    }
  }

  /** It reads the clock, so it is right even just after a pause. */
  public Registration registration() {
    return registrar.state();
  }

  /** The current session, for locks. If the last was lost, this waits for the next. */
  public Session session() throws InterruptedException {
    return Loop.await(client.loop.start((waiting, result) -> {
      waiting.endingWith(scope).onEnd(() -> result.completeExceptionally(left()));
      registrar.withLease(waiting, lease -> {
        result.complete(new Session(client, lease));
        waiting.end();
      });
    }));
  }

  /**
   * Deletes the instance's keys, runs the drain, stops the work of leaders and partitions, waits
   * for it, and revokes the session. Each wait lasts a TTL at most. If that work has not returned
   * by then, the session is left to expire.
   */
  public synchronized void leave(Runnable drain) {
    if (hasLeft) {
      return;
    }
    hasLeft = true;
    client.loop.cleanUp(ttlNanos, registrar::deregister);
    try {
      drain.run();
    } finally {
      client.loop.execute(standing::end);
      boolean haveStopped = awaitWork();
      client.loop.cleanUp(ttlNanos, () -> end(haveStopped));
    }
  }

  /** Leaves, with no drain. */
  @Override
  public void close() {
    leave(() -> {});
  }

  static TidewaterException left() {
    return new TidewaterException(Kind.CLOSED, "the instance has left");
  }

  private boolean awaitWork() {
    long deadline = System.nanoTime() + ttlNanos;
    // A program that is shutting down has often been interrupted already.
    boolean wasInterrupted = Thread.interrupted();
    try {
      for (var candidacy : candidacies.values()) {
        if (!candidacy.awaitIdle(deadline)) {
          Loop.LOG.warning("a leader's work has not stopped, so the session is left to expire");
          return false;
        }
      }
      for (var returned : shifts) {
        if (!returned.await(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          Loop.LOG.warning("a partition's work has not stopped, so the session is left to expire");
          return false;
        }
      }
      return true;
    } catch (InterruptedException again) {
      wasInterrupted = true;
      return false;
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private CompletableFuture<Void> end(boolean mayRevoke) {
    scope.end();
    var lease = registrar.stop();
    if (lease != null && mayRevoke) {
      return lease.revoke();
    }
    if (lease != null) {
      lease.life.end();
    }
    return CompletableFuture.completedFuture(null);
  }

  private static <T> T planned(T found, String otherwise) {
    if (found == null) {
      throw new IllegalArgumentException("the plan " + otherwise);
    }
    return found;
  }
}
