package tidewater;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tidewater.TidewaterException.Kind;
import tidewater.internal.Call;
import tidewater.internal.Feed;
import tidewater.internal.Follower;
import tidewater.internal.Lease;
import tidewater.internal.Loop;
import tidewater.internal.Methods;
import tidewater.internal.Mirror;
import tidewater.internal.Router;
import tidewater.wire.TxnRequest;
import tidewater.wire.TxnResponse;

/**
 * A connection to a cluster, for all of a program's threads. It has one thread of its own, however
 * many sessions, locks and views it keeps. Interrupt a thread to end its wait.
 */
public final class Client implements Keys, AutoCloseable {
  final Loop loop = new Loop();
  final Router router;
  final Feed feed;
  final long timeoutNanos;
  final long staleAfterNanos;

  /** Connects at the first call. */
  public Client(Config config) {
    router = new Router(loop, config.settings());
    feed = new Feed(router);
    timeoutNanos = config.timeout.toNanos();
    staleAfterNanos = config.staleAfter.toNanos();
  }

  /**
   * Starts an instance in two round trips: the session beside the views, and then the keys with the
   * elections. It waits through any outage. If it fails, it revokes what it began.
   */
  public Instance join(Plan plan) throws InterruptedException {
    plan.check();
    return Loop.await(loop.start((scope, joined) -> new Instance(this, scope, plan).join(joined)));
  }

  /** Opens a session, and waits through any outage. The TTL is rounded up to whole seconds. */
  public Session session(Duration ttl) throws InterruptedException {
    long seconds = Config.ttlSeconds(ttl);
    return Loop.await(
        loop.start((scope, opened) -> Lease.grant(router, feed, scope, seconds, lease -> {
          if (!opened.complete(new Session(this, lease))) {
            lease.revoke();
          }
        }, opened::completeExceptionally)));
  }

  /** Follows a range until the view is closed. It waits for the first list through any outage. */
  public View view(Range range) throws InterruptedException {
    var mirror = new Mirror(range.key(), range.end(), staleAfterNanos);
    return Loop.await(loop.start((scope, opened) -> {
      var view = new View(mirror, () -> scope.execute(scope::end));
      var listed = new Follower(router, feed, scope, List.of(mirror), staleAfterNanos).listed;
      listed.handle(
          (none, failure)
              -> failure == null ? opened.complete(view) : opened.completeExceptionally(failure));
    }));
  }

  @Override
  public TxnResponse txn(TxnRequest request) throws InterruptedException {
    boolean writes = writes(request);
    return Loop.await(loop.start((scope, result) -> {
      var call = new Call<>(router, scope, Methods.TXN, request);
      scope.after(timeoutNanos, scope::end);
      scope.onEnd(() -> {
        if (!result.isDone()) {
          result.completeExceptionally(gaveUp(writes && call.hasLooseCopy()));
        }
      });
      (writes ? call.atMostOnce() : call).start(answer -> {
        result.complete(answer.reply());
        scope.end();
      }, result::completeExceptionally);
    }));
  }

  /** Ends every grant and wait. Close instances and sessions first, or they are left to expire. */
  @Override
  public void close() {
    loop.close();
  }

  TidewaterException gaveUp(boolean mayBeApplied) {
    if (loop.root.hasEnded() && !mayBeApplied) {
      return Loop.closed();
    }
    return new TidewaterException(mayBeApplied ? Kind.OUTCOME_UNKNOWN : Kind.UNAVAILABLE,
        "no answer came in time; the last trouble: " + router.lastTrouble());
  }

  private static boolean writes(TxnRequest txn) {
    return Stream.concat(txn.getSuccessList().stream(), txn.getFailureList().stream())
        .anyMatch(op -> op.hasRequestTxn() ? writes(op.getRequestTxn()) : !op.hasRequestRange());
  }
}
