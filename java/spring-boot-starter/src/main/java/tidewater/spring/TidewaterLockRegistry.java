package tidewater.spring;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import org.springframework.integration.support.locks.LockRegistry;
import tidewater.Client;
import tidewater.Grant;
import tidewater.Session;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;

/**
 * Re-entrant locks that belong to threads. They share one session, which is replaced if it is
 * lost.
 */
public final class TidewaterLockRegistry implements LockRegistry, AutoCloseable {
  private record Hold(Grant grant, int count) {}

  /** For a holder that has just been told to stop, so that it can unlock before the JVM exits. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private final Client client;
  private final Duration ttl;
  private final AtomicReference<Session> session = new AtomicReference<>();
  private final ThreadLocal<Map<String, Hold>> holds = ThreadLocal.withInitial(HashMap::new);
  private final Holders holders = new Holders();

  public TidewaterLockRegistry(Client client, Duration ttl) {
    this.client = client;
    this.ttl = ttl;
  }

  /** The lock is named "/locks/KEY". Slashes in the key are escaped, since names must not nest. */
  @Override
  public FencedLock obtain(Object key) {
    return new FencedLock("/locks/" + key.toString().replace("%", "%25").replace("/", "%2F"));
  }

  /**
   * Grants no more locks. Users of a Lock never ask whether they still hold it, so the session and
   * the client live on while a live thread holds one. This does not wait for that, since Spring may
   * stop that thread only after it has closed the registry.
   */
  @Override
  public void close() {
    if (!holders.close() || closeSessionWithin(GRACE)) {
      return;
    }
    var letClientClose = client.postponeClose();
    var closer = new Thread(() -> {
      closeSessionWithin(ChronoUnit.FOREVER.getDuration());
      letClientClose.run();
    }, "tidewater-lock-registry");
    closer.setDaemon(true);
    closer.start();
  }

  private boolean closeSessionWithin(Duration limit) {
    boolean isIdle = Blocking.uninterruptibly(() -> holders.awaitNoneAlive(limit));
    if (isIdle) {
      holders.grants().forEach(Grant::close);
      Optional.ofNullable(session.get()).ifPresent(Session::close);
    }
    return isIdle;
  }

  private static TidewaterException closed() {
    return new TidewaterException(Kind.CLOSED, "the lock registry is closed");
  }

  private Session session() throws InterruptedException {
    if (holders.isClosed()) {
      throw closed();
    }
    var last = session.get();
    if (last == null || last.hasEnded()) {
      var opened = client.trySession(ttl);
      if (!session.compareAndSet(last, opened) || holders.isClosed()) {
        opened.close();
      }
    }
    return session.get();
  }

  /** A lock whose holder can ask for its token, and whether it still holds it. */
  public final class FencedLock implements Lock {
    private final String name;

    private FencedLock(String name) {
      this.name = name;
    }

    /** The calling thread's grant. */
    public Grant grant() {
      return hold().grant;
    }

    @Override
    public void lock() {
      Blocking.uninterruptibly(() -> acquire(() -> queue(Long.MAX_VALUE)));
    }

    @Override
    public void lockInterruptibly() throws InterruptedException {
      acquire(() -> queue(Long.MAX_VALUE));
    }

    @Override
    public boolean tryLock() {
      return Blocking.uninterruptibly(() -> acquire(() -> queue(0)));
    }

    @Override
    public boolean tryLock(long time, TimeUnit unit) throws InterruptedException {
      long wait = Math.max(unit.toNanos(time), 0);
      // The first call of a JVM that is starting is slow, and must not pass for an outage.
      boolean isFirst = session.get() == null;
      return acquire(() -> isFirst ? queue(wait) : TimedTry.run(wait, () -> queue(wait)));
    }

    /** The last unlock fails as FENCED if the grant had ended, since the work was not protected. */
    @Override
    public void unlock() {
      var hold = hold();
      if (hold.count > 1) {
        holds.get().put(name, new Hold(hold.grant, hold.count - 1));
        return;
      }
      holds.get().remove(name);
      try {
        requireHeld(hold.grant);
        hold.grant.close();
      } catch (TidewaterException ended) {
        // The caller must hear of it at once, and not after a release that may have to wait.
        hold.grant.onEnd(hold.grant::close);
        throw ended;
      } finally {
        holders.remove(hold.grant);
      }
    }

    @Override
    public Condition newCondition() {
      throw new UnsupportedOperationException("Tidewater's locks have no conditions");
    }

    private boolean acquire(Blocking<Optional<Grant>> attempt) throws InterruptedException {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      var hold = holds.get().get(name);
      if (hold != null) {
        requireHeld(hold.grant);
        holds.get().put(name, new Hold(hold.grant, hold.count + 1));
        return true;
      }
      var granted = attempt.call();
      if (granted.isPresent() && !holders.add(granted.get())) {
        granted.get().close();
        throw closed();
      }
      granted.ifPresent(grant -> holds.get().put(name, new Hold(grant, 1)));
      return granted.isPresent();
    }

    private Optional<Grant> queue(long waitNanos) throws InterruptedException {
      long began = System.nanoTime();
      while (true) {
        try {
          return session().tryLock(name, Duration.ofNanos(waitNanos - (System.nanoTime() - began)));
        } catch (TidewaterException failure) {
          if (failure.kind() != Kind.UNAVAILABLE && failure.kind() != Kind.SESSION_LOST) {
            throw failure;
          }
          if (failure.kind() == Kind.UNAVAILABLE && System.nanoTime() - began >= waitNanos) {
            return Optional.empty();
          }
        }
      }
    }

    private Hold hold() {
      var hold = holds.get().get(name);
      if (hold == null) {
        throw new IllegalMonitorStateException("this thread has not locked " + name);
      }
      return hold;
    }

    private void requireHeld(Grant grant) {
      if (!grant.isHeld()) {
        throw new TidewaterException(Kind.FENCED, name + " ended while it was locked");
      }
    }
  }
}
