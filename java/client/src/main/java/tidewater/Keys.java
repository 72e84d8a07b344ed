package tidewater;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import tidewater.internal.Ops;
import tidewater.internal.Text;
import tidewater.wire.RangeRequest;
import tidewater.wire.RequestOp;
import tidewater.wire.TxnRequest;
import tidewater.wire.TxnResponse;

/**
 * Linearizable reads and writes. Each waits for {@link Config#timeout} at most. A write is never
 * applied twice, and one whose thread is interrupted may still be applied.
 */
public interface Keys {
  /** Runs any transaction of etcd's API. */
  TxnResponse txn(TxnRequest request) throws InterruptedException;

  default Optional<Entry> get(String key) throws InterruptedException {
    return list(Range.key(key)).stream().findFirst();
  }

  default List<Entry> list(Range range) throws InterruptedException {
    var read = RangeRequest.newBuilder().setKey(range.key()).setRangeEnd(range.end());
    return Ops.keysIn(run(Ops.get(read)).getResponses(0)).stream().map(Entry::new).toList();
  }

  /** Returns the revision of the write. */
  default long put(String key, String value) throws InterruptedException {
    return put(key, Text.bytes(value).toByteArray());
  }

  default long put(String key, byte[] value) throws InterruptedException {
    return run(Ops.put(Text.key(key), ByteString.copyFrom(value), 0)).getHeader().getRevision();
  }

  /** Puts only if the key's {@link Entry#modRevision} is as given, or for 0 if it is absent. */
  default boolean putIf(String key, long modRevision, String value) throws InterruptedException {
    var put = Ops.put(Text.key(key), Text.bytes(value), 0);
    var unchanged = Ops.changedAt(Text.key(key), modRevision);
    return txn(TxnRequest.newBuilder().addCompare(unchanged).addSuccess(put).build())
        .getSucceeded();
  }

  /** Returns whether the key was there. */
  default boolean delete(String key) throws InterruptedException {
    return run(Ops.delete(Text.key(key))).getResponses(0).getResponseDeleteRange().getDeleted() > 0;
  }

  private TxnResponse run(RequestOp op) throws InterruptedException {
    return txn(TxnRequest.newBuilder().addSuccess(op).build());
  }
}
