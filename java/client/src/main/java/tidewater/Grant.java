package tidewater;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidewater.internal.Claim;
import tidewater.internal.Loop;
import tidewater.internal.Ops;
import tidewater.internal.Scope;
import tidewater.internal.Tenure;
import tidewater.wire.TxnRequest;
import tidewater.wire.TxnResponse;

/**
 * One unbroken hold on a lock or a leadership. Once it has ended, even by doubt, it never comes
 * back.
 *
 * <p>Its reads and writes are applied only if the lock is still held when they commit, and
 * otherwise fail as FENCED.
 */
public final class Grant implements Keys, AutoCloseable {
  final Tenure tenure;

  private final Client client;
  private final CountDownLatch ended = new CountDownLatch(1);

  Grant(Client client, Tenure tenure) {
    this.client = client;
    this.tenure = tenure;
    tenure.ended.thenRun(ended::countDown);
  }

  /** The fencing token, which rises from holder to holder. Send it with every write elsewhere. */
  public long token() {
    return tenure.claim.token();
  }

  /** Ask before each step of work. It reads the clock, so it is right even just after a pause. */
  public boolean isHeld() {
    return tenure.isHeld();
  }

  /** Sleeps for so long, or until the grant ends. Returns whether it has ended. */
  public boolean awaitEnd(Duration longest) throws InterruptedException {
    return ended.await(TimeUnit.NANOSECONDS.convert(longest), TimeUnit.NANOSECONDS) || !isHeld();
  }

  /** Calls the listener once, on a background thread, when the grant has ended. */
  public void onEnd(Runnable listener) {
    tenure.ended.thenRun(() -> Loop.CALLBACKS.execute(listener));
  }

  /**
   * Waits out a doubt. If the cluster then shows that nobody else has had the lock, it returns a
   * grant with the same token. If not, it fails as FENCED.
   */
  public Grant resume() throws InterruptedException {
    return isHeld() ? this
                    : Loop.await(client.loop.start(
                          (scope, result) -> await(client, tenure.claim, scope, result)));
  }

  /** Runs on the loop. A grant that comes after the result was cancelled is ended. */
  static void await(Client client, Claim claim, Scope scope, CompletableFuture<Grant> result) {
    claim.await(scope, client.loop.root, tenure -> {
      if (!result.complete(new Grant(client, tenure))) {
        tenure.end();
      }
      scope.end();
    }, result::completeExceptionally);
  }

  @Override
  public TxnResponse txn(TxnRequest request) throws InterruptedException {
    var fenced = Ops.when(tenure.claim.fence(), List.of(Ops.nested(request)));
    var reply = client.txn(fenced.getRequestTxn());
    if (!reply.getSucceeded()) {
      tenure.end();
      throw Claim.fenced();
    }
    return reply.getResponses(0).getResponseTxn().toBuilder().setHeader(reply.getHeader()).build();
  }

  /**
   * Ends the grant and passes the lock on. Call it for a grant that has ended too. In an outage it
   * returns before the lease can expire, and the client keeps trying.
   */
  @Override
  public void close() {
    tenure.end();
    client.loop.cleanUp(tenure.claim.lease.untilDoubt(), tenure.claim::withdraw);
  }
}
