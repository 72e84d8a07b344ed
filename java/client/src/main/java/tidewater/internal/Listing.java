package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tidewater.Registration;
import tidewater.TidewaterException;
import tidewater.wire.Compare;
import tidewater.wire.KeyValue;
import tidewater.wire.RequestOp;

/**
 * One of an instance's keys, under one lease. It is put again if it is deleted. Another process's
 * put is left alone, or two with one id would fight without end.
 */
final class Listing {
  private final Lease lease;
  private final Scope scope;
  private final ByteString key;
  private final ByteString value;
  private final Consumer<Listing> onSettled;
  /** Is given the means to put again. */
  private final BiConsumer<TidewaterException, Runnable> onRejected;
  /** Null unless the key is the lease's. */
  private volatile Roll.Vigil own;
  private volatile boolean isReplaced;
  /** The revision of the last put that was answered. */
  private long seen;
  private boolean isPutting = true;
  private boolean hasLooseCopy;
  private Batch putting;

  Listing(Lease lease, Scope scope, ByteString key, ByteString value, Consumer<Listing> onSettled,
      BiConsumer<TidewaterException, Runnable> onRejected) {
    this.lease = lease;
    this.scope = scope;
    this.key = key;
    this.value = value;
    this.onSettled = onSettled;
    this.onRejected = onRejected;
  }

  /** May be called from any thread. */
  Registration state() {
    var vigil = own;
    if (vigil == null) {
      return isReplaced ? Registration.REPLACED : Registration.UNLISTED;
    }
    return vigil.untilDoubt() > 0 ? Registration.LISTED : Registration.IN_DOUBT;
  }

  /** A start takes over an earlier run's key. A late copy does not undo a newer instance's put. */
  RequestOp firstPut(boolean isStart) {
    return putIf(Ops.unchangedSince(key, isStart ? lease.grantedAt : 0));
  }

  /**
   * Whether the key, as a cluster has it, is left from this listing. A restore leaves it under a
   * lease that nobody renews, so then only its value shows whose it is.
   */
  boolean left(KeyValue kv, long cluster) {
    return cluster == lease.cluster() ? lease.owns(kv) : !isReplaced && kv.getValue().equals(value);
  }

  /** Whether a later lease may take the key: it is left from this listing, and not put since. */
  boolean passesTo(Lease next, KeyValue kv) {
    return left(kv, next.cluster()) && (lease.owns(kv) || !next.isSiblingOf(kv));
  }

  boolean isCertainlyLeft(KeyValue kv) {
    return lease.hasPassedOn(kv);
  }

  Stray asStray() {
    return new Stray(key, seen, isPutting || hasLooseCopy ? value : null);
  }

  void begin(Sighting result, boolean hasLooseCopy, Predicate<KeyValue> mayTake) {
    this.hasLooseCopy = hasLooseCopy;
    var kv = Ops.keyIn(result.response());
    if (!lease.owns(kv) && mayTake.test(kv)) {
      put(kv.getModRevision());
    } else {
      keep(result);
    }
  }

  private RequestOp putIf(Compare condition) {
    return Ops.when(condition, List.of(Ops.put(key, value, lease.id), Ops.get(key)), Ops.get(key));
  }

  private void put(long ifChangedAt) {
    own = null;
    isPutting = true;
    Consumer<List<Sighting>> answered = results -> {
      hasLooseCopy |= putting.hasLooseCopy();
      keep(results.get(0));
    };
    putting =
        lease.transact(scope, List.of(putIf(Ops.changedAt(key, ifChangedAt))), answered, cause -> {
          hasLooseCopy |= putting.hasLooseCopy();
          onRejected.accept(cause, () -> put(ifChangedAt));
        });
  }

  private void keep(Sighting result) {
    isPutting = false;
    seen = result.from().revision();
    boolean isOwn = lease.owns(Ops.keyIn(result.response()));
    if (!isOwn && result.from().cluster() != lease.cluster()) {
      // It was a restore that took the key, and so perhaps no other process.
      scope.after(0, lease::close);
      return;
    }
    isReplaced = !isOwn;
    if (isReplaced) {
      Loop.LOG.warning("another process has put " + Text.of(key));
      lease.roll.keep(
          scope, key, result, kv -> kv.getCreateRevision() != 0 && !lease.owns(kv), () -> put(0));
    } else {
      own = lease.roll.keepOwn(scope, key, result, lease::owns, () -> put(0));
    }
    onSettled.accept(this);
  }
}
