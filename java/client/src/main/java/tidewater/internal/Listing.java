package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.List;
import tidewater.Registration;
import tidewater.wire.Compare;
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
  /** Null unless the key is the lease's. */
  private volatile Roll.Vigil own;
  private volatile boolean isReplaced;

  Listing(Lease lease, Scope scope, ByteString key, ByteString value) {
    this.lease = lease;
    this.scope = scope;
    this.key = key;
    this.value = value;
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
   * A restore leaves the key under a lease that nobody renews. So a new lease also takes a key that
   * has its value, which changes nothing for those who follow it.
   */
  void begin(Sighting result) {
    var kv = Ops.keyIn(result.response());
    if (!lease.owns(kv) && kv.getValue().equals(value)) {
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
    lease.transact(scope, List.of(putIf(Ops.changedAt(key, ifChangedAt))),
        results
        -> keep(results.get(0)),
        cause -> scope.retry("register again", cause, () -> put(ifChangedAt)));
  }

  private void keep(Sighting result) {
    isReplaced = !lease.owns(Ops.keyIn(result.response()));
    if (isReplaced) {
      Loop.LOG.warning("another process has put " + Text.of(key));
      lease.roll.keep(
          scope, key, result, kv -> kv.getCreateRevision() != 0 && !lease.owns(kv), () -> put(0));
    } else {
      own = lease.roll.keepOwn(scope, key, result, lease::owns, () -> put(0));
    }
  }
}
