package tidewater;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

  private final Set<Object> postponements = ConcurrentHashMap.newKeySet();
  private volatile boolean shouldClose;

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
    return Loop.await(openSession(ttl));
  }

  /** As {@link #session}, but fails as UNAVAILABLE after {@link Config#timeout}. */
  public Session trySession(Duration ttl) throws InterruptedException {
    return awaitInTime(openSession(ttl));
  }

  /** Follows a range until the view is closed. It waits for the first list through any outage. */
  public View view(Range range) throws InterruptedException {
    return Loop.await(openView(range, false));
  }

  /** As {@link #view}, but changes may come up to 3 s late, together with a renewal's answer. */
  public View viewPatiently(Range range) throws InterruptedException {
    return Loop.await(openView(range, true));
  }

  /** As {@link #view}, but fails as UNAVAILABLE after {@link Config#timeout}. */
  public View tryView(Range range) throws InterruptedException {
    return awaitInTime(openView(range, false));
  }

  /** The names of the services that have an instance. It reads every instance's key. */
  public List<String> services() throws InterruptedException {
    return list(Range.prefix(Range.SERVICES))
        .stream()
        .map(entry -> entry.key().substring(Range.SERVICES.length()))
        .filter(rest -> rest.indexOf('/') > 0)
        .map(rest -> rest.substring(0, rest.indexOf('/')))
        .distinct()
        .toList();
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
    shouldClose = true;
    closeIfDue();
  }

  /**
   * Keeps {@link #close} from taking effect until the result has been run. It is for frameworks
   * that close the client before the work that holds its locks has ended.
   */
  public Runnable postponeClose() {
    var postponement = new Object();
    postponements.add(postponement);
    return () -> {
      postponements.remove(postponement);
      closeIfDue();
    };
  }

  private void closeIfDue() {
    if (shouldClose && postponements.isEmpty()) {
      loop.close();
    }
  }

  TidewaterException gaveUp(boolean mayBeApplied) {
    if (loop.root.hasEnded() && !mayBeApplied) {
      return Loop.closed();
    }
    return new TidewaterException(mayBeApplied ? Kind.OUTCOME_UNKNOWN : Kind.UNAVAILABLE,
        "no answer came in time; the last trouble: " + router.lastTrouble());
  }

  private CompletableFuture<Session> openSession(Duration ttl) {
    long seconds = Config.ttlSeconds(ttl);
    return loop.start((scope, opened) -> Lease.grant(router, feed, scope, seconds, lease -> {
      scope.end();
      if (!opened.complete(new Session(this, lease))) {
        lease.close();
      }
    }, opened::completeExceptionally));
  }

  private CompletableFuture<View> openView(Range range, boolean isPatient) {
    var mirror = new Mirror(range.key(), range.end(), staleAfterNanos, isPatient);
    return loop.start((scope, opened) -> {
      var view = new View(mirror, () -> scope.execute(scope::end));
      var listed = new Follower(router, feed, scope, List.of(mirror), staleAfterNanos).listed;
      listed.thenRun(() -> opened.complete(view));
      listed.handle((none, failure) -> failure != null && opened.completeExceptionally(failure));
    });
  }

  private <T> T awaitInTime(CompletableFuture<T> result) throws InterruptedException {
    loop.execute(() -> {
      var timer = loop.root.after(timeoutNanos, () -> result.completeExceptionally(gaveUp(false)));
      result.whenCompleteAsync((value, failure) -> timer.end(), timer);
    });
    return Loop.await(result);
  }

  private static boolean writes(TxnRequest txn) {
    return Stream.concat(txn.getSuccessList().stream(), txn.getFailureList().stream())
        .anyMatch(op -> op.hasRequestTxn() ? writes(op.getRequestTxn()) : !op.hasRequestRange());
  }
}
