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
  private final CompletableFuture<Void> removed = new CompletableFuture<>();
  /** The transaction that creates the key, if this claim has one of its own in progress. */
  private Batch entering;
  private Scope entry;
  private boolean mayReturn;
  private boolean isWithdrawn;
  private volatile long token;
  /** What the key's creation showed, until it is used. */
  private Sighting first;

  public Claim(Lease lease, ByteString name, ByteString value) {
    this.lease = lease;
    this.value = value;
    life = lease.life.child();
    key =
        name.concat(Text.bytes("/" + Long.toHexString(lease.id) + "-" + SERIAL.getAndIncrement()));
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
   * Creates the key once, however often it is sent, and reads those ahead of it: the nearest, or
   * all of them if one has no lease.
   */
  RequestOp creation() {
    var look = Ops.when(Ops.allLeased(queue.getKey(), queue.getRangeEnd()),
        List.of(Ops.get(queue.toBuilder().setLimit(1))), Ops.get(queue.toBuilder()));
    return Ops.when(
        Ops.createdAt(key, 0), List.of(look, Ops.put(key, value, lease.id)), Ops.get(key));
  }

  void created(Sighting result, boolean hasLooseCopy) {
    mayReturn |= hasLooseCopy;
    first = result.succeeded() ? result : null;
    token = result.succeeded() ? result.from().revision()
                               : Ops.keyIn(result.response()).getCreateRevision();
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
      lease.remove(key, mayReturn, () -> removed.complete(null));
    } else if (isWithdrawn) {
      removed.complete(null);
    }
  }

  private final class Wait {
    private final Scope scope;
    private final Scope patience;
    private final Consumer<Tenure> onTurn;
    private final Consumer<TidewaterException> onFailure;

    Wait(Scope scope, Scope patience, Consumer<Tenure> onTurn,
        Consumer<TidewaterException> onFailure) {
      this.scope = scope;
      this.patience = patience;
      this.onTurn = onTurn;
      this.onFailure = onFailure;
    }

    void begin() {
      scope.onOutliving(life, () -> fail(fenced()));
      if (scope.hasEnded()) {
        return;
      }
      if (token != 0) {
        proceed();
        return;
      }
      entry = lease.life.child();
      entering = lease.transact(entry, List.of(creation()), this::entered, failure -> {
        finishEntry();
        fail(failure);
      });
      entry.onEnd(() -> {
        if (entering != null) {
          finishEntry();
        }
      });
    }

    private void entered(List<Sighting> results) {
      created(results.get(0), entering.hasLooseCopy());
      finishEntry();
      if (!scope.hasEnded()) {
        proceed();
      }
    }

    private void proceed() {
      var known = first;
      first = null;
      if (known != null && Time.since(known.from().sentAt()) < FRESH_FOR) {
        judge(known);
      } else {
        look();
      }
    }

    /** Learns in one step who is ahead and that its own key is still there. */
    private void look() {
      var nearest = Ops.get(queue.toBuilder().setMaxCreateRevision(token).setLimit(2));
      var read = Ops.when(fence(), List.of(nearest)).toBuilder();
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
        onTurn.accept(new Tenure(Claim.this, place));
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
      behind.onOutliving(patience, () -> {
        scope.end();
        onTurn.accept(null);
      });
    }

    private void fail(TidewaterException failure) {
      if (!scope.hasEnded()) {
        scope.end();
        onFailure.accept(failure);
      }
    }
  }
}
