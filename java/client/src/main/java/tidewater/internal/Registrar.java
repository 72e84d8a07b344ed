package tidewater.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tidewater.Registration;
import tidewater.TidewaterException;
import tidewater.wire.KeyValue;
import tidewater.wire.RequestOp;
import tidewater.wire.StatusResponse;

/** Keeps an instance's lease and keys, and takes another lease if one is lost. */
public final class Registrar {
  /** Completes when the keys have first been put, and fails if the cluster rejects the start. */
  public final CompletableFuture<Void> announced = new CompletableFuture<>();
  /** Ends when there will be no other lease. */
  public final Scope scope;

  private final Router router;
  private final Feed feed;
  private final long ttlSeconds;
  private final Map<ByteString, ByteString> keys;
  private final Map<ByteString, ByteString> elections;
  private final Signal registered = new Signal();
  /** The places in elections that the start took, by name, until they are taken over. */
  private final Map<ByteString, Claim> entered = new HashMap<>();
  /** For each key, the last listing that found out whose it is. */
  private final Map<ByteString, Listing> settled = new HashMap<>();
  private CompletableFuture<Void> viewsListed;
  /** Ends with the scope, or when the work begins afresh. */
  private Scope attempt;
  private Lease lease;
  /** That lease's term. */
  private Term latest;
  /** The last term whose keys were put, or null. */
  private volatile Term term;

  public Registrar(Router router, Feed feed, Scope scope, long ttlSeconds,
      Map<ByteString, ByteString> keys, Map<ByteString, ByteString> elections) {
    this.router = router;
    this.feed = feed;
    this.scope = scope.child();
    this.ttlSeconds = ttlSeconds;
    this.keys = keys;
    this.elections = elections;
  }

  /** The keys wait for the views, so that nobody is sent to an instance that knows nothing yet. */
  public void start(CompletableFuture<Void> viewsListed) {
    this.viewsListed = viewsListed;
    attempt = scope.child();
    scope.afterFailures(this::restart);
    takeLease();
  }

  private void takeLease() {
    Consumer<Lease> granted = next -> {
      lease = next;
      beginTerm();
    };
    Lease.grant(router, feed, attempt, ttlSeconds, granted,
        cause -> rejected(attempt, cause, this::takeLease));
  }

  private void beginTerm() {
    var begun = latest = new Term();
    var within = attempt;
    begun.lasting.onEnd(() -> within.after(0, this::takeLease));
    viewsListed.thenRun(() -> begun.lasting.execute(begun::put));
  }

  private void restart() {
    attempt.end();
    attempt = scope.child();
    // A start may have taken places in elections, which nobody would give up.
    if (lease != null && !announced.isDone()) {
      lease.close();
    }
    if (lease == null || lease.life.hasEnded()) {
      takeLease();
    } else {
      beginTerm();
      latest.hasLooseCopy = true;
    }
  }

  /** May be called from any thread. */
  public Registration state() {
    var current = term;
    if (current == null || current.lasting.hasEnded()) {
      return Registration.UNLISTED;
    }
    var worst = current.listings.stream().map(Listing::state).max(Comparator.naturalOrder());
    return worst.orElse(current.held.isSafe() ? Registration.LISTED : Registration.IN_DOUBT);
  }

  /** Calls back once there is a lease that is not known to be lost. */
  public void withLease(Scope waiting, Consumer<Lease> onLease) {
    if (term != null && !term.held.life.hasEnded()) {
      onLease.accept(term.held);
    } else {
      registered.once(waiting, () -> withLease(waiting, onLease));
    }
  }

  /** Hands over the place that the start took in an election, or null. */
  public Claim takeEntered(ByteString election) {
    return entered.remove(election);
  }

  /** Stops keeping the keys. Returns the last lease, which lives on, or null. */
  public Lease stop() {
    scope.end();
    return lease;
  }

  /** Stops, and deletes the keys. */
  public CompletableFuture<Void> deregister() {
    stop();
    var removals = new ArrayList<CompletableFuture<Void>>();
    for (var listing : latest.listings) {
      var removed = new CompletableFuture<Void>();
      lease.remove(listing.asStray(), () -> removed.complete(null));
      removals.add(removed);
    }
    return CompletableFuture.allOf(removals.toArray(new CompletableFuture<?>[0]))
        .thenCompose(removed -> removeLeftovers());
  }

  /** After a restore or a takeover, the keys are no longer under the instance's lease. */
  private CompletableFuture<Void> removeLeftovers() {
    var removed = new CompletableFuture<Void>();
    Consumer<TidewaterException> failed = cause -> {
      Loop.LOG.warning("cannot make sure that the keys are gone: " + cause.getMessage());
      removed.complete(null);
    };
    Consumer<List<KeyValue>> delete = kvs -> {
      var deletions = kvs.stream().map(Registrar::deletionIfUnchanged).toList();
      new Batch(router, router.loop.root, deletions).start(done -> removed.complete(null), failed);
    };
    var reads = settled.keySet().stream().map(Ops::get).toList();
    new Batch(router, router.loop.root, reads).start(found -> pickOwn(found, delete), failed);
    return removed;
  }

  /** A backup may have an earlier run's key. During the hold, it cannot be a newer instance's. */
  private void pickOwn(List<Batch.Result> results, Consumer<List<KeyValue>> onOwn) {
    var alike = results.stream()
                    .filter(one -> isLeftover(Ops.keyIn(one.response()), one.from().cluster()))
                    .map(one -> Ops.keyIn(one.response()))
                    .toList();
    var own = alike.stream().filter(kv -> settled.get(kv.getKey()).isCertainlyLeft(kv)).toList();
    if (own.size() == alike.size()) {
      onOwn.accept(own);
      return;
    }
    Consumer<Call.Answer<StatusResponse>> decide =
        status -> onOwn.accept(status.reply().getNode().getGrantsHeldSeconds() > 0 ? alike : own);
    new Call<>(router, router.loop.root, Methods.STATUS, Empty.getDefaultInstance())
        .start(decide, rejection -> onOwn.accept(own));
  }

  private static RequestOp deletionIfUnchanged(KeyValue kv) {
    return Ops.when(
        Ops.changedAt(kv.getKey(), kv.getModRevision()), List.of(Ops.delete(kv.getKey())));
  }

  private boolean isLeftover(KeyValue kv, long cluster) {
    var last = settled.get(kv.getKey());
    return last != null && last.left(kv, cluster);
  }

  private void rejected(Scope work, TidewaterException cause, Runnable again) {
    if (!announced.completeExceptionally(cause)) {
      work.retry("register", cause, again);
    }
  }

  /**
   * The keys under one lease. The first term also enters the elections, in the same transaction.
   */
  private final class Term {
    private final Lease held = lease;
    private final Scope lasting = attempt.child().endingWith(held.life);
    private final List<Listing> listings = new ArrayList<>();
    /** The keys of which this term has yet to find out whose they are. */
    private final Set<ByteString> unsettled = new HashSet<>(keys.keySet());
    private final Map<ByteString, Claim> claims = new LinkedHashMap<>();
    private final boolean isStart = !announced.isDone();
    private Batch batch;
    private boolean hasLooseCopy;

    Term() {
      for (var key : keys.keySet()) {
        listings.add(new Listing(held, lasting, key, keys.get(key),
            it -> settle(key, it), (cause, again) -> rejected(lasting, cause, again)));
      }
      if (isStart) {
        elections.forEach((name, value) -> claims.put(name, new Claim(held, name, value)));
      }
    }

    void put() {
      var ops = new ArrayList<RequestOp>();
      listings.forEach(listing -> ops.add(listing.firstPut(isStart)));
      claims.values().forEach(claim -> ops.add(claim.creation()));
      noteLooseCopy();
      batch =
          held.transact(lasting, ops, this::begin, cause -> rejected(lasting, cause, this::put));
    }

    /** A batch without operations is answered before it is assigned. */
    private void noteLooseCopy() {
      hasLooseCopy |= batch != null && batch.hasLooseCopy();
    }

    private boolean isFormerTerms(KeyValue kv) {
      var last = settled.get(kv.getKey());
      return last != null && last.passesTo(held, kv);
    }

    private void begin(List<Sighting> results) {
      var next = results.iterator();
      noteLooseCopy();
      // Whoever put a key during the start came first, unless an earlier attempt was applied.
      for (var listing : listings) {
        listing.begin(
            next.next(), hasLooseCopy, kv -> isStart && !hasLooseCopy || isFormerTerms(kv));
      }
      claims.values().forEach(claim -> claim.created(next.next(), batch.hasLooseCopy()));
      entered.putAll(claims);
      term = this;
      announceIfSettled();
      registered.fire();
    }

    private void settle(ByteString key, Listing listing) {
      settled.put(key, listing);
      unsettled.remove(key);
      announceIfSettled();
    }

    /** A key that an older instance put during the start takes a second put. */
    private void announceIfSettled() {
      if (term == this && unsettled.isEmpty()) {
        announced.complete(null);
      }
    }
  }
}
