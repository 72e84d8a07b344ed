import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    /** The session's keys that it does not have yet. */
    private final Set<String> unlisted = new HashSet<>();

    Lease(long id, Duration ttl, long renewedAt) {
      this.id = id;
      this.ttl = ttl;
      this.renewedAt = renewedAt;
    }

    /** Until only a fifth of the TTL is left, in which a holder must stop its work. */
    private long nanosLeft() {
      return renewedAt + ttl.toNanos() / 5 * 4 - System.nanoTime();
    }

    boolean isSafe() {
      return !isGone && nanosLeft() > 0;
    }

    private synchronized void noteRenewal(long sentAt) {
      if (sentAt - renewedAt > 0) {
        renewedAt = sentAt;
      }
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
  private long cluster;
  private volatile long born;
  private long roundTrip;

  /** Waits for the store until the thread is interrupted. */
  public Session(Store store, long ttlSeconds, Map<String, String> keys)
      throws InterruptedException {
    this.store = store;
    this.ttlSeconds = ttlSeconds;
    this.keys = Map.copyOf(keys);
    while (true) {
      lease = grant();
      try {
        register(lease);
        break;
      } catch (Store.Refused refusal) {
        refusal.throwUnlessLeaseGone();
      }
    }
    repeat(this::renew);
    repeat(this::rescue);
    if (!keys.isEmpty()) {
      repeat(this::keepListed);
    }
  }

  /** Runs a step again and again until the session is closed. */
  void repeat(Store.Step step) {
    threads.add(Store.repeat(step));
  }

  private Lease grant() throws InterruptedException {
    // A grant whose answer is lost leaves an empty lease, which expires.
    var answer = store.call(Store.USUAL, client -> client.getLeaseClient().grant(ttlSeconds));
    var header = answer.reply().getHeader();
    if (header.getClusterId() != cluster) {
      cluster = header.getClusterId();
      born = header.getRevision();
    }
    var ttl = Duration.ofSeconds(answer.reply().getTTL());
    var granted = new Lease(answer.reply().getID(), ttl, answer.sentAt());
    granted.unlisted.addAll(keys.keySet());
    return granted;
  }

  private void register(Lease held) throws InterruptedException {
    if (held.unlisted.size() > 1) {
      put(held, List.copyOf(held.unlisted));
    }
    for (var key : List.copyOf(held.unlisted)) {
      put(held, List.of(key));
    }
  }

  /** Puts all or none. A key that was written since this session began is a newer one's. */
  private void put(Lease held, List<String> names) throws InterruptedException {
    var answer = store.call(Store.USUAL, client -> {
      var txn = client.getKVClient().txn();
      var older = CmpTarget.modRevision(born + 1);
      names.forEach(key -> txn.If(new Cmp(Store.bytes(key), Cmp.Op.LESS, older)));
      names.forEach(key -> txn.Then(held.put(key, keys.get(key))));
      names.forEach(key -> txn.Else(Op.get(Store.bytes(key), GetOption.DEFAULT)));
      return txn.commit();
    });
    for (int place = 0; place < names.size(); place++) {
      // An attempt whose answer was lost may have put them.
      if (answer.reply().isSucceeded()
          || answer.reply().getGetResponses().get(place).getKvs().stream().anyMatch(
              kv -> kv.getLease() == held.id)) {
        held.unlisted.remove(names.get(place));
      }
    }
  }

  private void keepListed() throws InterruptedException {
    Store.pause(Store.PAUSE);
    var held = lease;
    register(held);
    if (!held.unlisted.isEmpty()) {
      Store.LOG.warning("another instance has " + held.unlisted);
      Thread.sleep(held.ttl.toMillis() / 4);
    }
  }

  private void renew() throws InterruptedException {
    var held = lease;
    long ttl = held.ttl.toNanos();
    TimeUnit.NANOSECONDS.sleep(held.renewedAt + ttl / 4 - System.nanoTime());
    // The short timeout leaves time for two silent nodes, unless the link is slow.
    var timeout = Duration.ofNanos(Math.min(Math.max(ttl / 8, roundTrip * 3 / 2), ttl / 5 * 2));
    try {
      var answer =
          store.call(timeout, held.ttl, client -> client.getLeaseClient().keepAliveOnce(held.id));
      roundTrip = System.nanoTime() - answer.sentAt();
      held.noteRenewal(answer.sentAt());
    } catch (Store.Refused refusal) {
      refusal.throwUnlessLeaseGone();
      held.isGone = true;
      lease = grant();
    }
  }

  /**
   * Renews beside an attempt that is late, ever sooner as the work is about to stop. That one may
   * have lost its packets, or a proxy may have sent it to a paused node.
   */
  private void rescue() throws InterruptedException {
    var held = lease;
    long left = held.nanosLeft();
    long threshold = held.ttl.toNanos() / 10 * 3;
    if (0 < left && left <= threshold && !held.isGone) {
      long sentAt = System.nanoTime();
      store.tryOnce(held.ttl.dividedBy(2), client -> client.getLeaseClient().keepAliveOnce(held.id))
          .thenRun(() -> held.noteRenewal(sentAt));
      Thread.sleep(Math.max(TimeUnit.NANOSECONDS.toMillis(left / 5 * 2), 100));
    } else {
      TimeUnit.NANOSECONDS.sleep(left > threshold ? left - threshold : held.ttl.toNanos() / 10);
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
        store.call(Store.BRIEF, Store.BRIEF, client -> client.getLeaseClient().revoke(held.id));
      } catch (Store.Refused refusal) {
        refusal.throwUnlessLeaseGone();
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
