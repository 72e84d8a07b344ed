package tidewater.internal;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;

/** The one thread that owns a client's state. It never blocks, and runs none of the user's code. */
public final class Loop implements Executor {
  public static final Logger LOG = Logger.getLogger("tidewater");
  /** Runs the user's callbacks, so that a slow one holds up no renewal. */
  public static final Executor CALLBACKS =
      Executors.newCachedThreadPool(daemons("tidewater-callback"));

  /**
   * The executor orders its queue by subtracting times. With a delay near Long.MAX_VALUE that
   * overflows, and a step that is due sorts behind the timer. This is over 70 years.
   */
  private static final long LONGEST_DELAY = Long.MAX_VALUE / 4;

  /** Ends when the client is closed. */
  public final Scope root = new Scope(this);

  final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, this::newThread, new ThreadPoolExecutor.DiscardPolicy());
  final Recovery recovery = new Recovery(thread);

  private final Set<CompletableFuture<?>> awaited = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile boolean isClosed;

  public Loop() {
    thread.setRemoveOnCancelPolicy(true);
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** May be called from any thread. */
  @Override
  public void execute(Runnable step) {
    schedule(0, step);
  }

  Future<?> schedule(long delay, Runnable step) {
    return thread.schedule(() -> {
      try {
        step.run();
      } catch (RuntimeException | Error bug) {
        recovery.noteFailure();
        LOG.log(Level.SEVERE, "a step of the client failed", bug);
      }
    }, Math.min(delay, LONGEST_DELAY), TimeUnit.NANOSECONDS);
  }

  /**
   * Starts work from any thread. Its scope ends if the result fails or is cancelled. After a
   * success the scope lives on, and belongs to what the work made.
   */
  public <T> CompletableFuture<T> start(BiConsumer<Scope, CompletableFuture<T>> work) {
    var result = new CompletableFuture<T>();
    awaited.add(result);
    result.whenComplete((value, failure) -> awaited.remove(result));
    if (isClosed) {
      result.completeExceptionally(closed());
    }
    execute(() -> {
      if (!result.isDone()) {
        var scope = root.child();
        result.exceptionally(failure -> {
          execute(scope::end);
          return null;
        });
        var beginning = scope.child();
        beginning.afterFailures(() -> result.completeExceptionally(broken()));
        work.accept(scope, result);
        beginning.end();
      }
    });
    return result;
  }

  /**
   * Waits on the user's thread. An interrupt cancels the work. If the result came first, it is
   * returned and the interrupt is kept, so that no lock or session is left without an owner.
   */
  public static <T> T await(CompletableFuture<T> result) throws InterruptedException {
    try {
      return result.get();
    } catch (OutOfMemoryError noRoomToWait) {
      // Unlike a cancellation this takes no memory. A lock that is granted later is then released.
      if (result.complete(null)) {
        throw noRoomToWait;
      }
      return result.join();
    } catch (InterruptedException interrupt) {
      if (result.cancel(false) || result.isCompletedExceptionally()) {
        throw interrupt;
      }
      Thread.currentThread().interrupt();
      return result.join();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof TidewaterException known) {
        // A copy has the caller's stack.
        throw new TidewaterException(known.kind(), known.getMessage());
      }
      throw new IllegalStateException(failure.getCause());
    }
  }

  /** Waits on the user's thread, through interrupts, for cleaning up that goes on regardless. */
  public void cleanUp(long limit, Supplier<CompletableFuture<Void>> step) {
    CompletableFuture<Void> cleaned = start((scope, result) -> {
      scope.end();
      step.get().thenAccept(result::complete);
    });
    cleaned.exceptionally(closed -> null)
        .completeOnTimeout(null, Math.min(limit, LONGEST_DELAY), TimeUnit.NANOSECONDS)
        .join();
  }

  /** Ends all work, and waits for that on the user's thread. */
  public void close() {
    isClosed = true;
    execute(() -> {
      root.end();
      awaited.forEach(result -> result.completeExceptionally(closed()));
      stopped.complete(null);
      thread.shutdown();
    });
    stopped.join();
  }

  public static TidewaterException closed() {
    return new TidewaterException(Kind.CLOSED, "the client is closed");
  }

  private static IllegalStateException broken() {
    return new IllegalStateException("the client failed as it began the call");
  }

  private Thread newThread(Runnable worker) {
    return daemons("tidewater-client").newThread(() -> {
      try {
        worker.run();
      } catch (OutOfMemoryError betweenSteps) {
        recovery.replaceThread();
      }
    });
  }

  private static ThreadFactory daemons(String name) {
    return step -> {
      var thread = new Thread(step, name);
      thread.setDaemon(true);
      return thread;
    };
  }
}
