package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import tidewater.TidewaterException.Kind;
import tidewater.internal.Loop;

class SharingTest extends OneNode {
  /** One run of a partition's work, which throws the outcome unless that is null. */
  private record Stint(Partition partition, CompletableFuture<IOException> outcome) {
    long token() {
      return partition.grant().token();
    }
  }

  private final class Worker {
    final Instance instance = other.join(new Plan(LONG));
    final BlockingQueue<Stint> stints = new LinkedBlockingQueue<>();
    final Future<?> ended;

    Worker(int partitions) throws InterruptedException {
      ended = threads.submit(() -> {
        instance.assign(new Assignment("orders", partitions).gather(Duration.ZERO), this::work);
        return null;
      });
    }

    private void work(Partition partition) throws IOException {
      var stint = new Stint(partition, new CompletableFuture<>());
      stints.add(stint);
      if (stint.outcome.join() != null) {
        throw stint.outcome.join();
      }
    }
  }

  @Test
  void aWorkerThatRunsOutOfThreadsLeaves() throws Exception {
    var pool = (ThreadPoolExecutor) Loop.CALLBACKS;
    var usual = pool.getThreadFactory();
    var instance = client.join(new Plan(LONG));
    var orders = new Assignment("orders", pool.getPoolSize() + 8).gather(Duration.ZERO);
    pool.setThreadFactory(work -> {
      if (Arrays.toString(new Throwable().getStackTrace()).contains("Shift.start")) {
        throw new OutOfMemoryError("unable to create native thread");
      }
      return usual.newThread(work);
    });
    try {
      var ended = threads.submit(() -> {
        instance.assign(orders, partition -> until(partition::shouldStop));
        return null;
      });
      var thrown = assertThrows(ExecutionException.class, ended::get).getCause();
      assertEquals(OutOfMemoryError.class, thrown.getClass());
    } finally {
      pool.setThreadFactory(usual);
    }
    until(() -> other.list(Range.prefix("orders")).isEmpty());
  }

  @Test
  void aSemaphoreAdmitsItsLimitInOrder() throws Exception {
    var session = client.session(LONG);
    var pool = session.semaphore("pool", 2);
    var kept = pool.acquire();
    var last = pool.tryAcquire().orElseThrow();
    assertEquals(Optional.empty(), pool.tryAcquire());
    assertEquals(Optional.empty(), pool.tryAcquire(Duration.ofMillis(100)));
    assertFails(Kind.REJECTED, session.semaphore("pool", 3)::acquire);
    assertThrows(IllegalArgumentException.class, () -> session.semaphore("pool", 0));
    until(() -> contenders("pool") == 2);

    var waiters = new ArrayList<Future<Grant>>();
    while (waiters.size() < 20) {
      waiters.add(pool.acquireAsync());
      until(() -> contenders("pool") == waiters.size() + 2);
    }
    // The oldest waiter polls for the others.
    waiters.remove(0).cancel(false);
    for (var waiter : waiters) {
      assertFalse(waiter.isDone());
      last.close();
      assertTrue(waiter.get().token() > last.token());
      last = waiter.get();
    }
    kept.put("ledger", "still held");
    kept.close();
    assertFails(Kind.FENCED, () -> kept.put("ledger", "late"));
  }

  @Test
  void readersShareAndQueueBehindAWriter() throws Exception {
    var session = client.session(LONG);
    var table = session.readLock("table");
    var readers = List.of(table.acquire(), table.tryAcquire().orElseThrow());
    var writer = session.lockAsync("table");
    until(() -> contenders("table") == 3);
    assertEquals(Optional.empty(), table.tryAcquire());
    var late = table.acquireAsync();
    readers.get(1).tenure.end();
    assertEquals(readers.get(1).token(), readers.get(1).resume().token());
    for (var reader : readers) {
      assertFalse(writer.isDone());
      reader.close();
    }
    writer.get().put("jammed/key", "");
    assertFalse(late.isDone());
    writer.get().close();
    assertTrue(late.get().token() > writer.get().token());
    assertFails(Kind.PLAIN_KEY, session.readLock("jammed")::acquire);
  }

  @Test
  void aPartitionMovesOnlyAfterItsWorkHasReturned() throws Exception {
    var first = new Worker(2);
    var stints = new ArrayList<>(List.of(first.stints.take(), first.stints.take()));
    assertFails(Kind.REJECTED, new Worker(3).ended::get);
    var second = new Worker(2);
    until(() -> stints.stream().anyMatch(stint -> stint.partition.shouldStop()));
    var moving = stints.remove(stints.get(0).partition.shouldStop() ? 0 : 1);
    var kept = stints.get(0);
    long saved = moving.partition.grant().put("progress", "saved");
    moving.outcome.complete(null);
    var moved = second.stints.take();
    assertEquals(moving.partition.number(), moved.partition.number());
    assertTrue(moved.token() > saved);
    assertFalse(kept.partition.shouldStop());

    var left = threads.submit(first.instance::close);
    until(() -> contenders("orders") == 3);
    assertTrue(kept.partition.awaitStop(LONG));
    kept.partition.grant().put("progress", "saved");
    assertFalse(left.isDone());
    kept.outcome.complete(null);
    left.get();
    first.ended.get();

    var failure = new IOException("the work failed");
    second.stints.take().outcome.complete(failure);
    assertTrue(moved.partition.awaitStop(LONG));
    moved.outcome.complete(null);
    assertSame(failure, assertThrows(ExecutionException.class, second.ended::get).getCause());
    until(() -> contenders("orders") == 0);
  }

  @Test
  void aWorkerOutlastsADoubtAndTheLossOfItsKeysAndItsSession() throws Exception {
    var worker = new Worker(1);
    var doubted = worker.stints.take();
    doubted.partition.grant().tenure.end();
    doubted.outcome.complete(null);
    var last = worker.stints.take();
    assertEquals(doubted.token(), last.token());
    List<AutoCloseable> losses = List.of(()
                                             -> deleteKeyWith("orders/0/"),
        () -> deleteKeyWith("+partitions"), worker.instance.session());
    for (var loss : losses) {
      var losing = threads.submit(() -> {
        loss.close();
        return null;
      });
      assertTrue(last.partition.awaitStop(LONG));
      last.outcome.complete(null);
      losing.get();
      var next = worker.stints.take();
      assertTrue(next.token() > last.token());
      last = next;
    }
    other.close();
    last.outcome.complete(null);
    worker.ended.get();
  }

  @Test
  void aWorkerThatStopsAtAnyMomentLeavesNoKeyBehind() throws Exception {
    var instance = client.join(new Plan(LONG));
    for (int round = 0; round < 100; round++) {
      var assignment = new Assignment("brief/" + round, 4).gather(Duration.ZERO);
      var serving = threads.submit(() -> {
        instance.assign(assignment, partition -> partition.awaitStop(LONG));
        return null;
      });
      LockSupport.parkNanos(4000L * round * round);
      serving.cancel(true);
    }
    until(() -> contenders("brief") == 0);
  }

  private void deleteKeyWith(String part) throws InterruptedException {
    var keys = other.list(Range.election("orders")).stream().map(Entry::key);
    other.delete(keys.filter(key -> key.contains(part)).findFirst().orElseThrow());
  }
}
