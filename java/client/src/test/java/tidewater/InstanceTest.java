package tidewater;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tidewater.TidewaterException.Kind;

class InstanceTest extends OneNode {
  private static final String KEY = "/services/api/host-7";

  private final Plan plan = new Plan(LONG).register("api", "host-7", "10.0.0.7:80");

  @Test
  void joinWritesOnceAndIsDiscovered() throws Exception {
    long before = other.put("config", "teal");
    var instance =
        client.join(plan.follow(Range.key("config")).election("e", "").election("f", ""));
    assertEquals(Registration.LISTED, instance.registration());
    assertEquals(List.of("teal"), instance.view(Range.key("config")).snapshot().values());
    assertTrue(cluster.run("discover", "api").contains("10.0.0.7:80"));
    assertEquals(before + 2, other.put("config", "red"));
    var token = new AtomicLong();
    instance.candidacy("e").lead(grant -> token.set(grant.token()));
    assertEquals(before + 1, token.get());
    until(() -> contenders("e") == 0);
  }

  @Test
  void largePlanIsSplit() throws Exception {
    for (int number = 0; number < 300; number++) {
      plan.key("k/" + number, "x".repeat(20_000)).follow(Range.key("k/" + number));
    }
    var instance = client.join(plan);
    assertEquals(300, other.list(Range.prefix("k/")).size());
    until(() -> instance.view(Range.key("k/299")).snapshot().entries().size() == 1);
  }

  @Test
  void failedJoinLeavesNothing() throws Exception {
    plan.key("huge", "x".repeat(3 << 20)).election("e", "");
    assertFails(Kind.REJECTED, () -> client.join(plan));
    until(() -> other.list(Range.prefix("")).isEmpty());
  }

  @Test
  void keyIsPutAgainButNotFoughtOver() throws Exception {
    other.put(KEY, "an earlier run's");
    var instance = client.join(plan);
    assertEquals("10.0.0.7:80", other.get(KEY).orElseThrow().value());
    other.delete(KEY);
    until(() -> other.get(KEY).isPresent());

    var newer = other.join(plan);
    until(() -> instance.registration() == Registration.REPLACED);
    assertEquals(newer.session().leaseId(), other.get(KEY).orElseThrow().stored().getLease());
    newer.close();
    until(() -> instance.registration() == Registration.LISTED);
  }

  @Test
  void lostSessionIsReplaced() throws Exception {
    var instance = client.join(new Plan(SHORT).key(KEY, "").election("e", ""));
    var tokens = new LinkedBlockingQueue<Long>();
    lead(instance, grant -> {
      tokens.add(grant.token());
      grant.awaitEnd(LONG);
    });
    long first = tokens.take();
    var lost = instance.session();
    relay.cut();
    until(() -> other.get(KEY).isEmpty());
    assertEquals(Registration.IN_DOUBT, instance.registration());
    relay.heal();
    until(() -> tokens.take() > first);
    assertTrue(lost.hasEnded());
    assertEquals(instance.session().leaseId(), other.get(KEY).orElseThrow().stored().getLease());
  }

  @Test
  void leaveDeregistersThenDrainsThenResigns() throws Exception {
    var instance = client.join(plan.election("e", ""));
    var granted = new CompletableFuture<Grant>();
    var leading = lead(instance, grant -> {
      granted.complete(grant);
      grant.awaitEnd(LONG);
      grant.put("last step", "is not fenced out");
    });
    var grant = granted.get();
    instance.leave(() -> {
      assertEquals(Optional.empty(), assertDoesNotThrow(() -> other.get(KEY)));
      assertEquals(Registration.UNLISTED, instance.registration());
      assertTrue(grant.isHeld());
      assertDoesNotThrow(() -> instance.session().tryLock("a")).orElseThrow().close();
    });
    leading.get();
    assertEquals(
        List.of("last step"), other.list(Range.prefix("")).stream().map(Entry::key).toList());
    assertFails(Kind.CLOSED, instance::session);
  }

  private Future<Void> lead(Instance instance, Candidacy.Work<Exception> work) {
    return threads.submit(() -> {
      instance.candidacy("e").lead(work);
      return null;
    });
  }
}
