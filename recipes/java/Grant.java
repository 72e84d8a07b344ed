import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;

/** One unbroken tenure of a lock or a leadership. */
public final class Grant {
  /** Rises from holder to holder. Send it with every write. */
  public final long token;

  private final String key;
  private final Session.Lease lease;
  private volatile boolean hasEnded;
  /** When the last read that showed the key was sent. Renewals do not show that it is there. */
  volatile long seenAt;

  Grant(String key, long token, Session.Lease lease, long seenAt) {
    this.key = key;
    this.token = token;
    this.lease = lease;
    this.seenAt = seenAt;
  }

  /** Ask before each step of work. Once this is false, it stays so. */
  public boolean isHeld() {
    if (!lease.isSafe() || System.nanoTime() - seenAt > 2 * lease.ttl.toNanos()) {
      end();
    }
    return !hasEnded;
  }

  /** A transaction with this comparison is applied only while the grant lasts. */
  public Cmp fence() {
    return new Cmp(Store.bytes(key), Cmp.Op.EQUAL, CmpTarget.createRevision(token));
  }

  void end() {
    hasEnded = true;
  }
}
