package tidewater.internal;

/**
 * A series of renewals over one connection, with no doubt between them.
 *
 * <p>In a gap, an operator or a restore may have removed a key from a lease that lives on. So
 * whoever relies on a key counts only the run in which it last read that key.
 */
final class Run {
  /** Renewals count for a key for so many TTLs after it was read, in case its watch is silent. */
  private static final int PROOF_TTLS = 2;

  final Link link;
  final long cluster;

  private final long ttl;
  private volatile long doubtAt;

  /** The TTL is the granted one. */
  Run(long ttl, Link link, long cluster, long sentAt, long told) {
    this.ttl = ttl;
    this.link = link;
    this.cluster = cluster;
    doubtAt = sentAt + safePartOf(told);
  }

  /** Counts from when a renewal was sent, since its answer may be delayed by any amount. */
  void extend(long sentAt, long told) {
    extendTo(sentAt + safePartOf(told));
  }

  /** What a cluster has promised holds on any of its nodes. */
  void inherit(Run earlier) {
    if (earlier.cluster == cluster) {
      extendTo(earlier.doubtAt);
    }
  }

  long untilDoubt() {
    Time.noteSuspends();
    return -Time.since(doubtAt);
  }

  long untilDoubtOfKey(long readAt) {
    return Math.min(untilDoubt(), safePartOf(ttl) - Time.since(readAt + PROOF_TTLS * ttl));
  }

  private void extendTo(long moment) {
    if (moment - doubtAt > 0) {
      doubtAt = moment;
    }
  }

  /** Doubt begins with a fifth of the TTL left, so that a holder has time to stop. */
  private static long safePartOf(long ttl) {
    return ttl - ttl / 5;
  }
}
