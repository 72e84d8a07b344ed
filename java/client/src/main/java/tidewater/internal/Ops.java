package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.List;
import tidewater.wire.Compare;
import tidewater.wire.Compare.CompareResult;
import tidewater.wire.Compare.CompareTarget;
import tidewater.wire.DeleteRangeRequest;
import tidewater.wire.KeyValue;
import tidewater.wire.PutRequest;
import tidewater.wire.RangeRequest;
import tidewater.wire.RequestOp;
import tidewater.wire.ResponseOp;
import tidewater.wire.TxnRequest;

/** The parts of transactions, for any thread. */
public final class Ops {
  private Ops() {}

  public static RequestOp get(ByteString key) {
    return get(RangeRequest.newBuilder().setKey(key));
  }

  public static RequestOp get(RangeRequest.Builder range) {
    return RequestOp.newBuilder().setRequestRange(range).build();
  }

  public static RequestOp put(ByteString key, ByteString value, long lease) {
    var put = PutRequest.newBuilder().setKey(key).setValue(value).setLease(lease);
    return RequestOp.newBuilder().setRequestPut(put).build();
  }

  public static RequestOp delete(ByteString key) {
    var deletion = DeleteRangeRequest.newBuilder().setKey(key);
    return RequestOp.newBuilder().setRequestDeleteRange(deletion).build();
  }

  public static RequestOp when(Compare condition, List<RequestOp> then, RequestOp... otherwise) {
    var txn = TxnRequest.newBuilder().addCompare(condition).addAllSuccess(then);
    return nested(txn.addAllFailure(List.of(otherwise)).build());
  }

  public static RequestOp nested(TxnRequest txn) {
    return RequestOp.newBuilder().setRequestTxn(txn).build();
  }

  /** A key that is absent has the revision 0. */
  public static Compare createdAt(ByteString key, long revision) {
    return compare(key, CompareTarget.CREATE).setCreateRevision(revision).build();
  }

  public static Compare changedAt(ByteString key, long revision) {
    return compare(key, CompareTarget.MOD).setModRevision(revision).build();
  }

  public static Compare unchangedSince(ByteString key, long revision) {
    return changedAt(key, revision + 1).toBuilder().setResult(CompareResult.LESS).build();
  }

  static Compare notCreatedSince(ByteString key, long revision) {
    return createdAt(key, revision + 1).toBuilder().setResult(CompareResult.LESS).build();
  }

  static Compare holds(ByteString key, ByteString value) {
    return compare(key, CompareTarget.VALUE).setValue(value).build();
  }

  public static Compare leasedTo(ByteString key, long lease) {
    return compare(key, CompareTarget.LEASE).setLease(lease).build();
  }

  public static Compare noneIn(ByteString key, ByteString end) {
    return createdAt(key, 0).toBuilder().setRangeEnd(end).build();
  }

  public static Compare allLeased(ByteString key, ByteString end) {
    return leasedTo(key, 0).toBuilder().setRangeEnd(end).setResult(CompareResult.NOT_EQUAL).build();
  }

  private static Compare.Builder compare(ByteString key, CompareTarget target) {
    return Compare.newBuilder().setKey(key).setTarget(target);
  }

  /** What the reads in a response found, however deeply they are nested. */
  public static List<KeyValue> keysIn(ResponseOp response) {
    if (!response.hasResponseTxn()) {
      return response.getResponseRange().getKvsList();
    }
    var parts = response.getResponseTxn().getResponsesList();
    return parts.stream().flatMap(part -> keysIn(part).stream()).toList();
  }

  /** The first of those. A key that is absent is all zeros. */
  public static KeyValue keyIn(ResponseOp response) {
    var found = keysIn(response);
    return found.isEmpty() ? KeyValue.getDefaultInstance() : found.get(0);
  }
}
