package tidewater;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tidewater.internal.Lease;
import tidewater.internal.Loop;
import tidewater.internal.Ops;
import tidewater.internal.Text;
import tidewater.wire.TxnRequest;

/**
 * A lease that renews itself until it is lost or closed, and any number of locks that go with it.
 *
 * <p>Locks are granted in order of arrival. They are not re-entrant, and belong to no thread. Names
 * must not nest: "a" also waits for the holders of "a/b".
 */
public final class Session implements AutoCloseable {
  private final Client client;
  private final Lease lease;

  Session(Client client, Lease lease) {
    this.client = client;
    this.lease = lease;
  }

  /** Waits for a lock through any outage. An interrupt gives up the place in the queue. */
  public Grant lock(String name) throws InterruptedException {
    return campaign(name, "");
  }

  /** As {@link #lock}, with a value that those who follow the {@link Range#election} see. */
  public Grant campaign(String name, String value) throws InterruptedException {
    return Loop.await(
        new Acquisition(client, lease, Text.key(name), "", Text.bytes(value)).untilGranted());
  }

  /** As {@link #lock}, with no thread waiting. Cancel the result to give up the place. */
  public CompletableFuture<Grant> lockAsync(String name) {
    return claimsOn(name, "").acquireAsync();
  }

  /** Takes a lock if nobody holds it. It fails as UNAVAILABLE after {@link Config#timeout}. */
  public Optional<Grant> tryLock(String name) throws InterruptedException {
    return tryLock(name, Duration.ZERO);
  }

  /**
   * As {@link #tryLock(String)}, but queues for so long. A free lock is taken however short that
   * is.
   */
  public Optional<Grant> tryLock(String name, Duration wait) throws InterruptedException {
    return claimsOn(name, "").tryAcquire(wait);
  }

  /**
   * A lock that any number may hold at once. The writer's is {@link #lock} of the same name. A
   * reader waits behind a waiting writer.
   */
  public SharedLock readLock(String name) {
    return claimsOn(name, "+shared");
  }

  /** A lock with at most so many holders. The cluster rejects a limit other than that in use. */
  public SharedLock semaphore(String name, int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("a limit must be at least 1, not " + limit);
    }
    return claimsOn(name, "+limit=" + limit);
  }

  /** Puts a key that is deleted when the session ends. Returns the revision of the write. */
  public long put(String key, String value) throws InterruptedException {
    var put = Ops.put(Text.key(key), Text.bytes(value), lease.id);
    var deletion = lease.unconfirmedDeletion(Text.key(key));
    if (deletion.isPresent()) {
      client.txn(TxnRequest.newBuilder().addSuccess(deletion.get()).build());
    }
    return client.txn(TxnRequest.newBuilder().addSuccess(put).build()).getHeader().getRevision();
  }

  public long leaseId() {
    return lease.id;
  }

  /** Whether the session is lost or closed, for good. */
  public boolean hasEnded() {
    return lease.life.hasEnded();
  }

  /**
   * Ends the session's grants and its renewals. Once every grant has been closed, it revokes the
   * lease, which deletes its keys. It returns after a TTL at most, and the client keeps trying.
   */
  @Override
  public void close() {
    client.loop.cleanUp(lease.ttl, lease::close);
  }

  private SharedLock claimsOn(String name, String suffix) {
    var checked = Text.key(name);
    return new SharedLock(() -> new Acquisition(client, lease, checked, suffix, ByteString.EMPTY));
  }
}
