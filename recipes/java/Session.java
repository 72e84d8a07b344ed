import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.PutOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A lease that is kept alive, with its keys. One that ends is replaced, and so are the keys. */
public final class Session implements AutoCloseable {
  static final class Lease {
    final long id;
    final Duration ttl;
    /** Counted from the send, since an answer may be delayed by any amount. */
    private volatile long renewedAt;
    private volatile boolean isGone;

    Lease(long id, Duration ttl, long renewedAt) {
      this.id = id;
      this.ttl = ttl;
      this.renewedAt = renewedAt;
    }

    /** A fifth of the TTL is left, in which a holder must stop its work. */
    boolean isSafe() {
      return !isGone && System.nanoTime() - renewedAt < ttl.toNanos() / 5 * 4;
    }

    Op put(String key, String value) {
      var leased = PutOption.builder().withLeaseId(id).build();
      return Op.put(Store.bytes(key), Store.bytes(value), leased);
    }
  }

  final Store store;
  private final long ttlSeconds;
  private final Map<String, String> keys;
  private final CopyOnWriteArrayList<Thread> threads = new CopyOnWriteArrayList<>();
  volatile Lease lease;

  /** Waits for the store until the thread is interrupted. */
  public Session(Store store, long ttlSeconds, Map<String, String> keys)
      throws InterruptedException {
    this.store = store;
    this.ttlSeconds = ttlSeconds;
    this.keys = Map.copyOf(keys);
    lease = open();
    repeat(this::renew);
  }

  /** Runs a step again and again until the session is closed. */
  void repeat(Store.Step step) {
    threads.add(Store.repeat(step));
  }

  private Lease open() throws InterruptedException {
    while (true) {
      // A grant whose answer is lost leaves an empty lease, which expires.
      var answer = store.call(Store.USUAL, client -> client.getLeaseClient().grant(ttlSeconds));
      var ttl = Duration.ofSeconds(answer.reply().getTTL());
      var granted = new Lease(answer.reply().getID(), ttl, answer.sentAt());
      var puts = keys.keySet().stream().map(key -> granted.put(key, keys.get(key)));
      var all = puts.toArray(Op[] ::new);
      try {
        if (all.length > 0) {
          store.call(Store.USUAL, client -> client.getKVClient().txn().Then(all).commit());
        }
        return granted;
      } catch (Store.Refused refusal) {
        if (!refusal.isLeaseGone()) {
          throw refusal;
        }
      }
    }
  }

  private void renew() throws InterruptedException {
    var held = lease;
    TimeUnit.NANOSECONDS.sleep(held.renewedAt + held.ttl.toNanos() / 3 - System.nanoTime());
    try {
      // The short timeout leaves time for two silent nodes.
      var answer = store.call(
          held.ttl.dividedBy(8), client -> client.getLeaseClient().keepAliveOnce(held.id));
      held.renewedAt = answer.sentAt();
    } catch (Store.Refused refusal) {
      if (!refusal.isLeaseGone()) {
        throw refusal;
      }
      held.isGone = true;
      lease = open();
    }
  }

  /** Removes the keys and passes every lock on, so stop the work first. Waits for a TTL at most. */
  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    var held = lease;
    held.isGone = true;
    var revoking = Store.repeat(() -> {
      try {
        store.call(Duration.ofSeconds(2), client -> client.getLeaseClient().revoke(held.id));
      } catch (Store.Refused refusal) {
        if (!refusal.isLeaseGone()) {
          throw refusal;
        }
      }
      throw new InterruptedException();
    });
    boolean wasInterrupted = Thread.interrupted();
    try {
      revoking.join(held.ttl.toMillis());
    } catch (InterruptedException again) {
      wasInterrupted = true;
    }
    revoking.interrupt();
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
