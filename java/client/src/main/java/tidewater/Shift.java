package tidewater;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import tidewater.TidewaterException.Kind;
import tidewater.internal.Loop;
import tidewater.internal.Registrar;
import tidewater.internal.Scope;
import tidewater.internal.Worker;

/** One call of {@link Instance#assign}: its claims, one after another, and the work's threads. */
final class Shift<E extends Exception> {
  private final Client client;
  private final Worker.Terms terms;
  private final Partition.Work<E> work;
  /** What the first work to end by itself threw, or null if it returned. */
  private final CompletableFuture<Throwable> quit = new CompletableFuture<>();

  Shift(Client client, Worker.Terms terms, Partition.Work<E> work) {
    this.client = client;
    this.terms = terms;
    this.work = work;
  }

  /** Serves until the scope ends or some work ends by itself, and returns when all work has. */
  @SuppressWarnings("unchecked") // The work can throw only what this method may.
  void run(Registrar registrar, Scope standing) throws E, InterruptedException {
    while (!quit.isDone() && !standing.hasEnded()) {
      try {
        serveOneClaim(registrar, standing);
      } catch (TidewaterException failure) {
        if (failure.kind() == Kind.CLOSED) {
          break;
        }
        if (failure.kind() != Kind.OUT_OF_ROOM) {
          throw failure;
        }
        Loop.LOG.warning("cannot join the workers: " + failure.getMessage());
        Thread.sleep(Candidacy.OUT_OF_ROOM_PAUSE_MILLIS);
      }
    }
    var thrown = quit.getNow(null);
    if (thrown instanceof Error error) {
      throw error;
    }
    if (thrown != null) {
      throw (E) thrown;
    }
  }

  private void serveOneClaim(Registrar registrar, Scope standing) throws InterruptedException {
    // Its parties are this thread and each run of work. Once all have left, none can join.
    var running = new Phaser(1);
    try {
      Loop.await(client.loop.start((scope, served) -> {
        scope.endingWith(standing).onEnd(() -> served.complete(null));
        Worker.Runner runner = (number, tenure, wanted)
            -> start(new Partition(number, new Grant(client, tenure), wanted), running, scope);
        registrar.withLease(scope,
            lease
            -> new Worker(lease, terms, scope, runner, served::completeExceptionally).start());
      }));
    } finally {
      running.awaitAdvance(running.arriveAndDeregister());
    }
  }

  private CompletableFuture<Void> start(Partition partition, Phaser running, Scope serving) {
    if (running.register() < 0) {
      serving.end();
      return CompletableFuture.completedFuture(null);
    }
    Runnable finish = () -> {
      partition.grant().tenure.end();
      if (quit.isDone()) {
        serving.execute(serving::end);
      }
      running.arriveAndDeregister();
    };
    try {
      return CompletableFuture.runAsync(() -> {
        perform(partition);
        finish.run();
      }, Loop.CALLBACKS);
    } catch (OutOfMemoryError noThread) {
      // Other workers can have the partitions only once this one has left.
      quit.complete(noThread);
      finish.run();
      return CompletableFuture.completedFuture(null);
    }
  }

  private void perform(Partition partition) {
    try {
      work.run(partition);
      if (!partition.shouldStop()) {
        quit.complete(null);
      }
    } catch (Throwable thrown) {
      if (!(thrown instanceof TidewaterException && partition.shouldStop())) {
        quit.complete(thrown);
      }
    }
  }
}
