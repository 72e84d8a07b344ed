package tidewater.internal;

import tidewater.wire.ResponseOp;

/** What a session's transaction showed, and the run that had begun before it was sent. */
record Sighting(ResponseOp response, Origin from, Run run) {
  long untilDoubt() {
    return run.untilDoubtOfKey(from.sentAt());
  }

  boolean succeeded() {
    return response.getResponseTxn().getSucceeded();
  }
}
