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
  /** When the last acknowledged renewal was sent, since an answer may be delayed by any amount. */
  volatile long renewedAt;

  private final long ttl;

  Run(long ttl, Link link, long cluster, long renewedAt) {
    this.ttl = ttl;
    this.link = link;
    this.cluster = cluster;
    this.renewedAt = renewedAt;
  }

  long untilDoubt() {
    Time.noteSuspends();
    return untilDoubtAfter(renewedAt);
  }

  long untilDoubtOfKey(long readAt) {
    return Math.min(untilDoubt(), untilDoubtAfter(readAt + PROOF_TTLS * ttl));
  }

  /** Doubt begins with a fifth of the TTL left, so that a holder has time to stop. */
  private long untilDoubtAfter(long renewal) {
    return ttl - ttl / 5 - Time.since(renewal);
  }
}
