package tidewater.internal;

import tidewater.wire.ResponseHeader;

/** A linearizable read: it had every change that was committed before it was sent. */
public record Origin(long cluster, long revision, long sentAt) {
  public static Origin of(ResponseHeader header, long sentAt) {
    return new Origin(header.getClusterId(), header.getRevision(), sentAt);
  }
}
