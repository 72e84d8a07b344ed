package tidewater.internal;

import tidewater.wire.ResponseHeader;
import tidewater.wire.ResponseOp;
import tidewater.wire.TxnResponse;

/** What a session's transaction showed, and the run that had begun before it was sent. */
record Sighting(ResponseOp response, Origin from, Run run) {
  /** The store's word that a claim holds counts as a read that found it with nobody ahead. */
  static Sighting ofAdmission(ResponseHeader header, long sentAt, Run run) {
    var found = ResponseOp.newBuilder().setResponseTxn(TxnResponse.newBuilder().setSucceeded(true));
    return new Sighting(found.build(), Origin.of(header, sentAt), run);
  }

  long untilDoubt() {
    return run.untilDoubtOfKey(from.sentAt());
  }

  boolean succeeded() {
    return response.getResponseTxn().getSucceeded();
  }
}
