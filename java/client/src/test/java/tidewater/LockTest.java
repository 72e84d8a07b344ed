package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import tidewater.TidewaterException.Kind;

class LockTest extends OneNode {
  @Test
  void waitersWinInOrderWithRisingTokens() throws Exception {
    var session = client.session(LONG);
    var holder = other.session(LONG).lock("a");
    var waiters = new ArrayList<Future<Grant>>();
    while (waiters.size() < 5) {
      waiters.add(session.lockAsync("a"));
      until(() -> contenders("a") == waiters.size() + 1);
    }
    while (!waiters.isEmpty()) {
      assertTrue(waiters.stream().noneMatch(Future::isDone));
      holder.close();
      assertFalse(holder.isHeld());
      var next = waiters.remove(0).get();
      assertTrue(next.token() > holder.token());
      holder = next;
    }
  }

  @Test
  void tryLockLeavesNoKeyBehind() throws Exception {
    var session = client.session(LONG);
    var holder = session.tryLock("a").orElseThrow();
    assertEquals(Optional.empty(), session.tryLock("a"));
    long began = System.nanoTime();
    assertEquals(Optional.empty(), session.tryLock("a", Duration.ofMillis(300)));
    assertTrue(System.nanoTime() - began >= 300_000_000);
    assertEquals(1, contenders("a"));

    var waiter = threads.submit(() -> session.tryLock("a", Duration.ofSeconds(Long.MAX_VALUE)));
    until(() -> contenders("a") == 2);
    holder.close();
    assertTrue(waiter.get().orElseThrow().isHeld());
  }

  @Test
  void givingUpAtAnyMomentLeavesNoKeyBehind() throws Exception {
    var session = client.session(LONG);
    var holder = session.lock("a");
    var interrupted = threads.submit(() -> session.lock("a"));
    until(() -> contenders("a") == 2);
    interrupted.cancel(true);
    until(() -> contenders("a") == 1);
    holder.close();
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      var waiter = session.lockAsync("a");
      Thread.sleep(random.nextInt(4));
      if (!waiter.cancel(false)) {
        waiter.get().close();
      }
    }
    session.lock("a").close();
    until(() -> contenders("a") == 0);
  }

  @Test
  void locksAndWaitersCostNoThread() throws Exception {
    var session = client.session(LONG);
    int before = Thread.activeCount();
    var waiters = new ArrayList<Future<Grant>>();
    var holders = new ArrayList<Grant>();
    for (int number = 0; number < 500; number++) {
      holders.add(session.lock("many/" + number));
      waiters.add(session.lockAsync("many/" + number));
    }
    until(() -> contenders("many") == 1000);
    assertTrue(Thread.activeCount() < before + 25);
    for (int number = 0; number < holders.size(); number++) {
      holders.get(number).close();
      assertTrue(waiters.get(number).get().isHeld());
    }
  }

  @Test
  void deposedHolderIsToldAndFenced() throws Exception {
    var grant = client.session(LONG).lock("a");
    var told = new CountDownLatch(1);
    grant.onEnd(told::countDown);
    grant.put("ledger", "first");
    other.delete(other.list(Range.election("a")).get(0).key());
    told.await();
    assertFalse(grant.isHeld());
    assertFails(Kind.FENCED, () -> grant.put("ledger", "second"));
    assertFails(Kind.FENCED, grant::resume);
    assertEquals("first", other.get("ledger").orElseThrow().value());
  }

  @Test
  void waiterWhoseKeyIsDeletedQueuesAgain() throws Exception {
    var holder = other.session(LONG).lock("a");
    var waiter = client.session(LONG).lockAsync("a");
    until(() -> contenders("a") == 2);
    for (var entry : other.list(Range.election("a"))) {
      if (entry.createRevision() != holder.token()) {
        other.delete(entry.key());
      }
    }
    holder.close();
    long token = waiter.get().token();
    assertEquals(token, other.list(Range.election("a")).get(0).createRevision());
  }

  @Test
  void holderThatIsCutOffStopsBeforeTheNextBegins() throws Exception {
    var session = client.session(SHORT);
    var grant = session.lock("a");
    relay.cut();
    other.session(LONG).lock("a");
    assertFalse(grant.isHeld());
    relay.heal();
    assertFails(Kind.FENCED, grant::resume);
    assertFails(Kind.SESSION_LOST, () -> session.lock("b"));
    assertTrue(session.hasEnded());
  }

  @Test
  void lostReplyMakesOneKey() throws Exception {
    var session = client.session(LONG);
    relay.holdReplies();
    var grant = session.lock("a");
    var keys = other.list(Range.election("a"));
    assertEquals(List.of(grant.token()), keys.stream().map(Entry::createRevision).toList());
  }

  @Test
  void requestThatLandsAfterTheReleaseIsUndone() throws Exception {
    var session = client.session(LONG);
    relay.holdRequests();
    session.lock("a").close();
    var queue = other.view(Range.election("a"));
    long released = queue.snapshot().revision();
    relay.heal();
    until(() -> queue.snapshot().revision() == released + 2);
    assertEquals(0, contenders("a"));
  }

  @Test
  void refusedTryPutsNoKeyThatAnotherCouldTakeForAHolders() throws Exception {
    long token = other.session(LONG).tryLock("a").orElseThrow().token();
    assertEquals(Optional.empty(), client.session(LONG).tryLock("a"));
    assertEquals(token + 1, other.put("next", ""));
  }

  @Test
  void tryWithShortWaitIsRefusedOnlyBesideOneThatWins() throws Exception {
    record Try(long began, long ended, boolean hasWon) {}
    var session = client.session(LONG);
    Callable<Try> poll = () -> {
      long began = System.nanoTime();
      var grant = session.tryLock("a", Duration.ofNanos(1));
      grant.ifPresent(Grant::close);
      return new Try(began, System.nanoTime(), grant.isPresent());
    };
    var tries = new ArrayList<Try>();
    var pollers = Executors.newFixedThreadPool(16);
    for (var outcome : pollers.invokeAll(Collections.nCopies(400, poll))) {
      tries.add(outcome.get());
    }
    pollers.shutdown();
    for (var each : tries) {
      assertTrue(tries.stream().anyMatch(
          it -> it.hasWon && it.began <= each.ended && each.began <= it.ended));
    }
  }

  @Test
  void closingEndsGrantsAndWaits() throws Exception {
    other.session(LONG).lock("taken");
    var session = client.session(LONG);
    var grant = session.lock("a");
    var waiter = session.lockAsync("taken");
    session.put("ephemeral", "");
    var closing = threads.submit(session::close);
    assertTrue(grant.awaitEnd(LONG));
    assertFails(Kind.SESSION_LOST, waiter::get);
    until(() -> contenders("taken") == 1);
    assertEquals(1, contenders("a"));
    grant.close();
    closing.get();
    assertEquals(Optional.empty(), other.get("ephemeral"));

    var second = client.session(LONG);
    var held = second.lock("a");
    var waiting = second.lockAsync("taken");
    client.close();
    assertFalse(held.isHeld());
    assertFails(Kind.CLOSED, waiting::get);
    assertFails(Kind.CLOSED, () -> client.get("a"));
    held.close();
    second.close();
  }

  @Test
  void keyWithoutALeaseIsReported() throws Exception {
    other.put("a/note", "");
    assertFails(Kind.PLAIN_KEY, () -> client.session(LONG).lock("a"));
    until(() -> contenders("a") == 1);
  }
}
