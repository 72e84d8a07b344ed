package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.List;
import tidewater.wire.KeyValue;
import tidewater.wire.RequestOp;

/**
 * A key that the client has put and no longer wants. One that the program creates later is spared.
 *
 * @param createdBy a revision by which it had been created, if a put was answered
 * @param lateValue the value of a put that went unanswered and may yet be applied, or null
 */
record Stray(ByteString key, long createdBy, ByteString lateValue) {
  /** For a key that is never used again. */
  static final long ANY_TIME = Long.MAX_VALUE - 1;

  boolean is(KeyValue kv) {
    return kv.getCreateRevision() <= createdBy || kv.getValue().equals(lateValue);
  }

  /** A copy that lands late is harmless. */
  RequestOp deletion(long lease) {
    var delete = List.of(Ops.delete(key));
    var isOld = Ops.notCreatedSince(key, createdBy);
    var ifStray = lateValue == null
        ? Ops.when(isOld, delete)
        : Ops.when(isOld, delete, Ops.when(Ops.holds(key, lateValue), delete));
    return Ops.when(Ops.leasedTo(key, lease), List.of(ifStray));
  }
}
