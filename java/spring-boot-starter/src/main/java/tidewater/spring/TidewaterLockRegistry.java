package tidewater.spring;

import java.time.Duration;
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

  private final Client client;
  private final Duration ttl;
  private final AtomicReference<Session> session = new AtomicReference<>();
  private final ThreadLocal<Map<String, Hold>> holds = ThreadLocal.withInitial(HashMap::new);
  private volatile boolean isClosed;

  public TidewaterLockRegistry(Client client, Duration ttl) {
    this.client = client;
    this.ttl = ttl;
  }

  /** The lock is named "/locks/KEY". Slashes in the key are escaped, since names must not nest. */
  @Override
  public FencedLock obtain(Object key) {
    return new FencedLock("/locks/" + key.toString().replace("%", "%25").replace("/", "%2F"));
  }

  @Override
  public void close() {
    isClosed = true;
    Optional.ofNullable(session.get()).ifPresent(Session::close);
  }

  private Session session() throws InterruptedException {
    if (isClosed) {
      throw new TidewaterException(Kind.CLOSED, "the lock registry is closed");
    }
    var last = session.get();
    if (last == null || last.hasEnded()) {
      var opened = client.trySession(ttl);
      if (!session.compareAndSet(last, opened) || isClosed) {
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
      Blocking.uninterruptibly(() -> acquire(Long.MAX_VALUE));
    }

    @Override
    public void lockInterruptibly() throws InterruptedException {
      acquire(Long.MAX_VALUE);
    }

    @Override
    public boolean tryLock() {
      return Blocking.uninterruptibly(() -> acquire(0));
    }

    @Override
    public boolean tryLock(long time, TimeUnit unit) throws InterruptedException {
      return acquire(Math.max(unit.toNanos(time), 0));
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
      try (var grant = hold.grant) {
        requireHeld(grant);
      }
    }

    @Override
    public Condition newCondition() {
      throw new UnsupportedOperationException("Tidewater's locks have no conditions");
    }

    private boolean acquire(long waitNanos) throws InterruptedException {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      var hold = holds.get().get(name);
      if (hold != null) {
        requireHeld(hold.grant);
        holds.get().put(name, new Hold(hold.grant, hold.count + 1));
        return true;
      }
      var granted = queue(waitNanos);
      granted.ifPresent(grant -> holds.get().put(name, new Hold(grant, 1)));
      return granted.isPresent();
    }

    private Optional<Grant> queue(long waitNanos) throws InterruptedException {
      long began = System.nanoTime();
      while (true) {
        try {
          return session().tryLock(name, Duration.ofNanos(waitNanos - (System.nanoTime() - began)));
        } catch (TidewaterException failure) {
          boolean mayWait =
              failure.kind() == Kind.UNAVAILABLE && System.nanoTime() - began < waitNanos;
          if (!mayWait && failure.kind() != Kind.SESSION_LOST) {
            throw failure;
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
