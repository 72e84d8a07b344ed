package tidewater;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
  private final Duties duties = new Duties();
  private final CompletableFuture<Void> gone = new CompletableFuture<>();
  private boolean hasLeft;

  Instance(Client client, Scope scope, Plan plan) {
    this.client = client;
    this.scope = scope;
    standing = scope.child();
    ttlNanos = plan.ttlSeconds * Time.SECOND;
    registrar = new Registrar(client.router, client.feed, scope, plan.ttlSeconds,
        Map.copyOf(plan.keys), Map.copyOf(plan.elections));
    for (var range : plan.ranges) {
      var mirror = new Mirror(
          range.key(), range.end(), client.staleAfterNanos, plan.patient.contains(range));
      mirrors.add(mirror);
      views.put(range, new View(mirror, () -> {}));
    }
    plan.elections.forEach(
        (name, value)
            -> candidacies.put(
                name, new Candidacy(client, registrar, standing, duties, name, value)));
  }

  void join(CompletableFuture<Instance> joined) {
    var listed =
        new Follower(client.router, client.feed, scope, mirrors, client.staleAfterNanos).listed;
    for (var step : List.of(listed, registrar.announced)) {
      step.handle((none, failure) -> failure != null && joined.completeExceptionally(failure));
    }
    registrar.announced.thenRun(() -> joined.complete(this));
    joined.exceptionallyAsync(failure -> {
      end();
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
    var duty = duties.begin();
    Partition.Work<E> onDuty = partition -> {
      duty.threads.add(Thread.currentThread());
      try {
        work.run(partition);
      } finally {
        duty.threads.remove(Thread.currentThread());
      }
    };
    try {
      new Shift<>(client, assignment.terms(), onDuty).run(registrar, standing);
    } finally {
      duty.end();
    }
  }

  /** It reads the clock, so it is right even just after a pause. */
  public Registration registration() {
    return registrar.state();
  }

  /**
   * The current session, for locks. If the last was lost, this waits for the next. An instance that
   * is leaving opens no other, so it then fails as CLOSED.
   */
  public Session session() throws InterruptedException {
    return Loop.await(client.loop.start((waiting, result) -> {
      registrar.withLease(waiting, lease -> {
        result.complete(new Session(client, lease));
        waiting.end();
      });
      waiting.endingWith(registrar.scope).onEnd(() -> result.completeExceptionally(left()));
    }));
  }

  /**
   * Deletes the instance's keys, runs the drain, stops the work of leaders and partitions, waits
   * for it, and {@linkplain Session#close closes the session}. Each wait lasts a TTL at most. The
   * session is revoked when the last work under its grants has ended, unless it has expired.
   *
   * <p>If the work of lead or assign calls this, the waits after the drain come when that call
   * returns.
   */
  public void leave(Runnable drain) {
    // The drain itself has called.
    if (Thread.holdsLock(duties)) {
      return;
    }
    try {
      synchronized (duties) {
        drainOnce(drain);
      }
    } finally {
      duties.await(() -> client.loop.cleanUp(Long.MAX_VALUE, () -> gone));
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

  private void drainOnce(Runnable drain) {
    if (!hasLeft) {
      hasLeft = true;
      client.loop.cleanUp(ttlNanos, registrar::deregister);
      try {
        drain.run();
      } finally {
        client.loop.cleanUp(ttlNanos, this::resign);
      }
    }
  }

  /** The result says only that the work has been told. The rest goes on by itself. */
  private CompletableFuture<Void> resign() {
    standing.end();
    var stopping = scope.child();
    stopping.after(ttlNanos, stopping::end);
    duties.ended().thenRunAsync(stopping::end, stopping);
    scope.onOutliving(stopping, () -> end().thenAccept(gone::complete));
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> end() {
    scope.end();
    var lease = registrar.stop();
    return lease == null ? CompletableFuture.completedFuture(null) : lease.close();
  }

  private static <T> T planned(T found, String otherwise) {
    if (found == null) {
      throw new IllegalArgumentException("the plan " + otherwise);
    }
    return found;
  }
}
