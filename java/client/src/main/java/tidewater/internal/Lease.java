package tidewater.internal;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;
import tidewater.wire.KeyValue;
import tidewater.wire.LeaseGrantRequest;
import tidewater.wire.LeaseGrantResponse;
import tidewater.wire.LeaseKeepAliveRequest;
import tidewater.wire.LeaseKeepAliveResponse;
import tidewater.wire.LeaseRevokeRequest;
import tidewater.wire.RequestOp;

/**
 * A lease that renews itself. Doubt is not loss: leases do not age while the cluster has no leader,
 * so this keeps trying, and is lost only when the cluster says so.
 */
public final class Lease {
  private static final long LEAST_PATIENCE = 300 * Time.MILLISECOND;
  private static final long LONGEST_POLL = 2 * Time.SECOND;
  /** Half of the streams that nginx allows, so that renewals and reads wait behind none. */
  private static final int MOST_LONG_POLLS = 64;
  /** More leases than a cluster grants while one of them lives. */
  private static final long SIBLINGS_WITHIN = 1L << 40;
  /** The bits of a lease's id that a restore or a takeover keeps. */
  private static final long KEPT_BITS = (1L << 20) - 1;

  public final long id;
  public final long ttl;
  /** Ends when the lease is lost or given up. */
  public final Scope life;

  /** A revision that the cluster had reached by the grant. */
  final long grantedAt;
  /** Lasts while keys are deleted one by one, which goes on while a closed lease has holders. */
  final Scope tidying;
  final Roll roll;
  final Waiters waiters = new Waiters();
  final Signal renewed = new Signal();

  private final Router router;
  /** The claims under which work may be going on: from their first tenure until withdrawn. */
  private final Set<Claim> holders = new HashSet<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Map<ByteString, RequestOp> unconfirmed = new ConcurrentHashMap<>();
  private Scope renewing;
  /** Lasts until the next renewal is answered. */
  private Scope round;
  private volatile Run run;
  /** When the last answered renewal was sent, and the TTL in its answer, which strain lengthens. */
  private long renewedAt;
  private long told;
  private long roundTrip;

  private Lease(Router router, Feed feed, Call.Answer<LeaseGrantResponse> granted) {
    this.router = router;
    id = granted.reply().getID();
    ttl = granted.reply().getTTL() * Time.SECOND;
    tidying = router.loop.root.child();
    life = tidying.child();
    grantedAt = granted.reply().getHeader().getRevision();
    renewedAt = granted.sentAt();
    told = ttl;
    run = new Run(ttl, granted.link(), granted.reply().getHeader().getClusterId(), renewedAt, told);
    roll = new Roll(this, feed);
    renewing = life.child();
    awaitRenewal();
    life.afterFailures(this::restart);
  }

  /**
   * The scope bounds only the wait. A grant whose reply is lost makes a lease that expires unused.
   */
  public static void grant(Router router, Feed feed, Scope scope, long ttlSeconds,
      Consumer<Lease> onLease, Consumer<TidewaterException> onFailure) {
    var request = LeaseGrantRequest.newBuilder().setTTL(ttlSeconds).build();
    new Call<>(router, scope, Methods.GRANT, request)
        .start(granted -> onLease.accept(new Lease(router, feed, granted)), onFailure);
  }

  /** May be called from any thread. */
  public boolean isSafe() {
    return !life.hasEnded() && untilDoubt() > 0;
  }

  /** May be called from any thread. */
  public long untilDoubt() {
    return run.untilDoubt();
  }

  public static TidewaterException lost() {
    return new TidewaterException(Kind.SESSION_LOST, "the session has ended");
  }

  /**
   * Ends the tenures and the renewals, and revokes the lease once it has no holder. The result
   * completes then, or a TTL after the first call. The revocation goes on regardless.
   */
  public CompletableFuture<Void> close() {
    if (!life.hasEnded()) {
      var limit = router.loop.root.after(ttl, () -> closed.complete(null));
      closed.thenRun(limit::end);
      revokeUnlessHeld();
      life.end();
    }
    return closed;
  }

  void addHolder(Claim claim) {
    holders.add(claim);
  }

  void removeHolder(Claim claim) {
    if (holders.remove(claim) && life.hasEnded()) {
      revokeUnlessHeld();
    }
  }

  /** Keeps trying through an outage, or the locks would outlast it by a whole TTL. */
  private void revokeUnlessHeld() {
    if (holders.isEmpty() && !tidying.hasEnded()) {
      tidying.end();
      var request = LeaseRevokeRequest.newBuilder().setID(id).build();
      new Call<>(router, router.loop.root, Methods.REVOKE, request)
          .start(answer -> closed.complete(null), failure -> closed.complete(null));
    }
  }

  /**
   * The id of the cluster that last renewed it. A restore, a takeover or an import changes the id,
   * and only some of them keep the lease.
   */
  long cluster() {
    return run.cluster;
  }

  Run run() {
    return run;
  }

  /**
   * For how long a node may put off an answer, which must still count as a recent sight of a key.
   */
  long pollWait() {
    return Math.min(ttl / 2, LONGEST_POLL);
  }

  /** Takes a place among the client's long polls until the scope ends, if there is one. */
  boolean mayPollLong(Scope polling) {
    if (router.longPolls >= MOST_LONG_POLLS) {
      return false;
    }
    router.longPolls++;
    polling.onEnd(() -> router.longPolls--);
    return true;
  }

  Places askingForTurns() {
    return router.askingForTurns;
  }

  <Q, R> Call<Q, R> call(Scope scope, MethodDescriptor<Q, R> method, Q request) {
    return new Call<>(router, scope, method, request);
  }

  boolean owns(KeyValue kv) {
    return kv.getLease() == id;
  }

  /**
   * Whether the cluster that granted this lease granted the key's too. It numbers its leases in
   * order, while those that it inherits get ids at random.
   */
  boolean isSiblingOf(KeyValue kv) {
    long distance = kv.getLease() - id;
    return -SIBLINGS_WITHIN < distance && distance < SIBLINGS_WITHIN;
  }

  /** Whether the key is under this lease or what a restore has made of it, to one in a million. */
  boolean hasPassedOn(KeyValue kv) {
    return kv.getLease() != 0 && ((kv.getLease() ^ id) & KEPT_BITS) == 0;
  }

  /** For operations that are safe to repeat, and name no other lease. */
  Batch transact(Scope scope, List<RequestOp> ops, Consumer<List<Sighting>> onResults,
      Consumer<TidewaterException> onFailure) {
    var before = run;
    Consumer<List<Batch.Result>> answered = results
        -> onResults.accept(
            results.stream().map(one -> new Sighting(one.response(), one.from(), before)).toList());
    var batch = new Batch(router, scope, ops);
    batch.start(answered, failure -> {
      if (failure.kind() == Kind.SESSION_LOST) {
        lose();
      } else {
        onFailure.accept(failure);
      }
    });
    return batch;
  }

  /**
   * Deletes a key if it is this lease's. No condition can stop an unanswered put from being applied
   * later, so a key that may return is deleted whenever it turns up.
   */
  void remove(Stray stray, Runnable onGone) {
    var removal = tidying.child();
    var deletion = stray.deletion(id);
    unconfirmed.put(stray.key(), deletion);
    removal.onEnd(() -> unconfirmed.remove(stray.key()));
    removal.onEnd(onGone);
    removal.afterFailures(() -> delete(removal, stray, deletion));
    delete(removal, stray, deletion);
  }

  /** A put of the key must wait for this, or be undone by it. May be called from any thread. */
  public Optional<RequestOp> unconfirmedDeletion(ByteString key) {
    return Optional.ofNullable(unconfirmed.get(key));
  }

  private void delete(Scope removal, Stray stray, RequestOp deletion) {
    Consumer<List<Sighting>> deleted = results -> {
      if (stray.lateValue() != null && !life.hasEnded()) {
        roll.keep(life, stray.key(), results.get(0),
            kv -> !(owns(kv) && stray.is(kv)), () -> remove(stray, () -> {}));
      }
      removal.end();
    };
    transact(removal, List.of(deletion), deleted,
        cause -> removal.retry("delete a key", cause, () -> delete(removal, stray, deletion)));
  }

  private void restart() {
    renewing.end();
    renewing = life.child();
    beginRound();
    renew();
    roll.restart();
  }

  private void beginRound() {
    var begun = round = renewing.child();
    begun.after(told / 2 - Time.since(renewedAt), () -> router.hurry(begun, told));
  }

  private void awaitRenewal() {
    beginRound();
    var rest = renewing.after(
        Time.jitter(told / (told > ttl ? 3 : 4)) - Time.since(renewedAt), this::renew);
    rest.onOutliving(run.link.use, () -> {
      rest.end();
      renewing.after(0, this::renew);
    });
  }

  private void renew() {
    var asking = renewing.child();
    var request = LeaseKeepAliveRequest.newBuilder().setID(id).build();
    var call = new Call<>(router, asking, Methods.RENEW, request).patience(this::patience);
    adviseWhenLate(call, asking);
    call.start(
        answer
        -> {
          asking.end();
          count(answer);
        },
        cause -> {
          asking.end();
          // Not even a rejection shows that the lease is gone. It recovers if the cause is put
          // right.
          renewing.retry("renew the session", cause, this::renew);
        });
  }

  private void adviseWhenLate(Call<?, ?> call, Scope asking) {
    asking.after(told / 3, () -> {
      if (call.waitsOn() != null) {
        router.advise(call.waitsOn(), "a renewal is unanswered", asking, false);
      }
      adviseWhenLate(call, asking);
    });
  }

  /** Behind a proxy. It shrinks as doubt comes near, unless the path is slow. */
  private long patience() {
    long left = run.untilDoubt();
    long wanted = left > 0 ? Math.max(left / 3, roundTrip * 3 / 2) : ttl;
    return Math.max(Math.min(wanted, told / 4), LEAST_PATIENCE);
  }

  private void count(Call.Answer<LeaseKeepAliveResponse> answer) {
    if (answer.reply().getTTL() <= 0) {
      lose();
      return;
    }
    round.end();
    renewedAt = answer.sentAt();
    told = TimeUnit.SECONDS.toNanos(answer.reply().getTTL());
    roundTrip = Time.since(renewedAt);
    long cluster = answer.reply().getHeader().getClusterId();
    if (answer.link() == run.link && cluster == run.cluster && run.untilDoubt() > 0) {
      run.extend(renewedAt, told);
    } else {
      var next = new Run(ttl, answer.link(), cluster, renewedAt, told);
      next.inherit(run);
      run = next;
      roll.call();
    }
    awaitRenewal();
    renewed.fire();
  }

  private void lose() {
    Loop.LOG.warning("the session " + Long.toHexString(id) + " is lost");
    tidying.end();
    closed.complete(null);
  }
}
