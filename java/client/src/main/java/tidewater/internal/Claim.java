package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;
import tidewater.wire.Compare;
import tidewater.wire.KeyValue;
import tidewater.wire.RangeRequest;
import tidewater.wire.RequestOp;
import tidewater.wire.TurnRequest;

/**
 * A place in the queue of a lock or an election.
 *
 * <p>Each contender puts a leased key under "NAME/". The oldest key holds the name, and the
 * revision that created it is the token. The Rust client, the Go module and etcd's recipes do the
 * same.
 */
public final class Claim {
  /** For so long, a read that found a claim first may stand in for a new one. */
  private static final long FRESH_FOR = Time.SECOND;
  private static final AtomicLong SERIAL = new AtomicLong();

  public final Lease lease;
  /** Ends when the place is given up, or known to be gone. */
  public final Scope life;

  final ByteString key;

  private final RangeRequest queue;
  private final ByteString value;
  /** The store decides the turn of a reader's or a semaphore's claim. */
  private final boolean isShared;
  private final CompletableFuture<Void> removed = new CompletableFuture<>();
  /** The transaction that creates the key, if this claim has one of its own in progress. */
  private Batch entering;
  private Scope entry;
  private boolean isTry;
  private boolean mayReturn;
  private boolean isWithdrawn;
  /** The store has said that the claim holds. It then does while its key lasts. */
  private boolean isAdmitted;
  private volatile long token;
  /** What the key's creation showed, until it is used. */
  private Sighting first;

  /** A claim that shares the name with nobody. */
  public Claim(Lease lease, ByteString name, ByteString value) {
    this(lease, name, "", value);
  }

  /** A partition's key, which the store has put. */
  Claim(Lease lease, ByteString key, long token, Sighting given) {
    this.lease = lease;
    this.key = key;
    this.token = token;
    life = lease.life.child();
    queue = RangeRequest.getDefaultInstance();
    value = ByteString.EMPTY;
    isShared = false;
    isAdmitted = true;
    first = given;
  }

  /** The key's suffix tells the store with whom the claim shares the name. */
  public Claim(Lease lease, ByteString name, String suffix, ByteString value) {
    isShared = !suffix.isEmpty();
    this.lease = lease;
    this.value = value;
    life = lease.life.child();
    key = name.concat(
        Text.bytes("/" + Long.toHexString(lease.id) + "-" + SERIAL.getAndIncrement() + suffix));
    queue = RangeRequest.newBuilder()
                .setKey(name.concat(Text.bytes("/")))
                .setRangeEnd(name.concat(Text.bytes("0"))) // The character after the slash.
                .setSortTarget(RangeRequest.SortTarget.CREATE)
                .setSortOrder(RangeRequest.SortOrder.DESCEND)
                .build();
  }

  /** May be called from any thread. */
  public long token() {
    return token;
  }

  /** May be called from any thread. */
  public Compare fence() {
    return Ops.createdAt(key, token);
  }

  public static TidewaterException fenced() {
    return new TidewaterException(Kind.FENCED, "the lock has ended");
  }

  /**
   * Has the key put only if the queue is empty. Otherwise tries that overlap would take each other
   * for holders. A claim that was turned away keeps the token 0.
   */
  public void neverQueue() {
    isTry = !isShared;
  }

  /**
   * Creates the key once, however often it is sent, and reads those ahead of it: the nearest, or
   * all of them if one has no lease.
   */
  RequestOp creation() {
    var look = Ops.when(Ops.allLeased(queue.getKey(), queue.getRangeEnd()),
        List.of(Ops.get(queue.toBuilder().setLimit(1))), Ops.get(queue.toBuilder()));
    var put = Ops.put(key, value, lease.id);
    if (isTry) {
      put = Ops.when(Ops.noneIn(queue.getKey(), queue.getRangeEnd()), List.of(put));
    }
    return Ops.when(Ops.createdAt(key, 0), List.of(look, put), Ops.get(key));
  }

  void created(Sighting result, boolean hasLooseCopy) {
    mayReturn |= hasLooseCopy;
    first = result.succeeded() ? result : null;
    if (!result.succeeded()) {
      token = Ops.keyIn(result.response()).getCreateRevision();
    } else if (!isTry || Ops.keysIn(result.response()).isEmpty()) {
      token = result.from().revision();
    }
  }

  tidewater.wire.Claim onWire() {
    return tidewater.wire.Claim.newBuilder().setKey(key).setToken(token).setLease(lease.id).build();
  }

  /** Creates the key if need be. An attempt in flight is heard out even if the scope ends. */
  void enter(Scope scope, Runnable onEntered, Consumer<TidewaterException> onFailure) {
    if (scope.hasEnded()) {
      return;
    }
    if (token != 0) {
      onEntered.run();
      return;
    }
    entry = lease.life.child();
    Consumer<List<Sighting>> entered = results -> {
      created(results.get(0), entering.hasLooseCopy());
      finishEntry();
      if (!scope.hasEnded()) {
        onEntered.run();
      }
    };
    entering = lease.transact(entry, List.of(creation()), entered, failure -> {
      finishEntry();
      onFailure.accept(failure);
    });
    entry.onEnd(() -> {
      if (entering != null) {
        finishEntry();
      }
    });
  }

  /**
   * Enters the queue if need be, and waits for its turn. The result is null if somebody is ahead
   * once the patience has ended. It fails as FENCED if the claim ends first.
   */
  public void await(Scope scope, Scope patience, Consumer<Tenure> onTurn,
      Consumer<TidewaterException> onFailure) {
    new Wait(scope.child(), patience, onTurn, onFailure).begin();
  }

  /** Gives up the place. The result completes when the key is gone. */
  public CompletableFuture<Void> withdraw() {
    if (!isWithdrawn) {
      isWithdrawn = true;
      life.end();
      lease.removeHolder(this);
      // An attempt in flight is heard out, or its key could turn up at any time.
      if (entering == null || !entering.hasLooseCopy()) {
        finishEntry();
      }
    }
    return removed;
  }

  private void finishEntry() {
    if (entering != null) {
      mayReturn |= entering.hasLooseCopy();
      entering = null;
      entry.end();
    }
    if (isWithdrawn && (token != 0 || mayReturn)) {
      lease.remove(
          new Stray(key, Stray.ANY_TIME, mayReturn ? value : null), () -> removed.complete(null));
    } else if (isWithdrawn) {
      removed.complete(null);
    }
  }

  private final class Wait {
    private final Scope whole;
    /** Ends with that, or when the wait begins afresh. */
    private Scope scope;
    private final Scope patience;
    private final Consumer<Tenure> onTurn;
    private final Consumer<TidewaterException> onFailure;

    Wait(Scope scope, Scope patience, Consumer<Tenure> onTurn,
        Consumer<TidewaterException> onFailure) {
      whole = scope;
      this.scope = scope.child();
      this.patience = patience;
      this.onTurn = onTurn;
      this.onFailure = onFailure;
    }

    void begin() {
      whole.afterFailures(this::restart);
      proceedFromEntry();
    }

    private void restart() {
      scope.end();
      scope = whole.child();
      if (entering != null) {
        finishEntry();
      }
      proceedFromEntry();
    }

    private void proceedFromEntry() {
      scope.onOutliving(life, () -> fail(fenced()));
      enter(scope, this::proceed, this::fail);
    }

    private void proceed() {
      var known = first;
      first = null;
      if (isShared && !isAdmitted) {
        lease.waiters.add(queue.getKey(), token, scope);
        askForTurn(scope.child(), 0, false, this::awaitAdmission);
      } else if (known != null && (token == 0 || Time.since(known.from().sentAt()) < FRESH_FOR)) {
        judge(known);
      } else {
        look();
      }
    }

    /** The store's answer HOLDING ends the asking. */
    private void askForTurn(Scope asking, long wait, boolean givesUp, Runnable onWaiting) {
      var request = TurnRequest.newBuilder().setClaim(onWire()).setWaitMs(Time.millis(wait));
      request.setGivesUp(givesUp);
      var before = lease.run();
      var call = lease.call(asking, Methods.TURN, request.build());
      (wait > 0 ? call.longPoll(wait) : call.within(lease.askingForTurns())).start(answer -> {
        switch (answer.reply().getStanding()) {
          case HOLDING -> {
            asking.end();
            isAdmitted = true;
            first = Sighting.ofAdmission(answer.reply().getHeader(), answer.sentAt(), before);
            proceed();
          }
          case GONE -> withdraw();
          default -> onWaiting.run();
        }
      }, this::fail);
    }

    private void awaitAdmission() {
      var behind = scope.child();
      lease.waiters.whenOldest(queue.getKey(), token, behind, () -> poll(behind));
      whenPatienceEnds(behind, () -> askForTurn(scope.child(), 0, true, this::giveUp));
    }

    private void poll(Scope behind) {
      Runnable again = () -> poll(behind);
      var polling = behind.child();
      if (lease.mayPollLong(polling)) {
        askForTurn(behind, lease.pollWait(), false, () -> {
          polling.end();
          again.run();
        });
      } else {
        polling.end();
        behind.after(lease.pollWait(), () -> askForTurn(behind, 0, false, again));
      }
    }

    /** Learns in one step who is ahead and that its own key is still there. */
    private void look() {
      var nearest = Ops.get(queue.toBuilder().setMaxCreateRevision(token).setLimit(2));
      var read = Ops.when(fence(), List.of(isAdmitted ? Ops.get(key) : nearest)).toBuilder();
      read.getRequestTxnBuilder().addCompare(Ops.leasedTo(key, lease.id));
      lease.transact(scope, List.of(read.build()), results -> judge(results.get(0)), this::fail);
    }

    private void judge(Sighting place) {
      var ahead =
          Ops.keysIn(place.response()).stream().filter(kv -> !kv.getKey().equals(key)).toList();
      var plain = ahead.stream().filter(kv -> kv.getLease() == 0).findFirst();
      // No fence could tell apart two keys of one revision.
      if (!place.succeeded() || ahead.stream().anyMatch(kv -> kv.getCreateRevision() == token)) {
        withdraw();
      } else if (plain.isPresent()) {
        fail(new TidewaterException(Kind.PLAIN_KEY,
            Text.of(plain.get().getKey())
                + " has no lease, and blocks the queue until it is deleted"));
      } else if (!ahead.isEmpty()) {
        waitBehind(ahead.get(0), place);
      } else if (place.untilDoubt() > 0) {
        scope.end();
        lease.addHolder(Claim.this);
        onTurn.accept(new Tenure(Claim.this, place));
        // Only now, so that the wait begins afresh if a failure keeps the result from its caller.
        whole.end();
      } else if (lease.isSafe()) {
        look();
      } else {
        lease.renewed.once(scope, this::look);
      }
    }

    private void waitBehind(KeyValue next, Sighting place) {
      var behind = scope.child();
      lease.roll.keep(behind, next.getKey(), place,
          kv -> kv.getLease() != 0 && kv.getCreateRevision() == next.getCreateRevision(), () -> {
            behind.end();
            look();
          });
      whenPatienceEnds(behind, this::leaveIfBehind);
    }

    /** A key that had given up, and was first until its deletion, would pass for a holder's. */
    private void leaveIfBehind() {
      if (token == 0) {
        giveUp();
        return;
      }
      var isFirst = Ops.noneIn(queue.getKey(), queue.getRangeEnd())
                        .toBuilder()
                        .setResult(Compare.CompareResult.GREATER)
                        .setCreateRevision(token - 1)
                        .build();
      lease.transact(scope, List.of(Ops.when(isFirst, List.of(), Ops.delete(key))), results -> {
        if (results.get(0).succeeded()) {
          look();
        } else {
          giveUp();
        }
      }, this::fail);
    }

    private void whenPatienceEnds(Scope behind, Runnable step) {
      behind.onOutliving(patience, () -> {
        behind.end();
        step.run();
      });
    }

    private void giveUp() {
      whole.end();
      onTurn.accept(null);
    }

    private void fail(TidewaterException failure) {
      if (!scope.hasEnded()) {
        whole.end();
        onFailure.accept(failure);
      }
    }
  }
}
