package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewater.TidewaterException.Kind;

class KeysTest extends OneNode {
  @Test
  void conditionalPutsAndDeletes() throws Exception {
    assertTrue(client.putIf("k", 0, "1"));
    assertFalse(client.putIf("k", 0, "2"));
    long seen = client.get("k").orElseThrow().modRevision();
    assertTrue(client.putIf("k", seen, "3"));
    assertFalse(client.putIf("k", seen, "4"));
    assertEquals("3", client.get("k").orElseThrow().value());
    assertTrue(client.delete("k"));
    assertFalse(client.delete("k"));
  }

  @Test
  void unansweredWriteIsNotRepeated() throws Exception {
    long before = other.put("k", "");
    try (var hasty = new Client(new Config(relay.endpoint()).fixedEndpoints().timeout(SHORT))) {
      hasty.session(LONG);
      relay.holdReplies();
      assertFails(Kind.OUTCOME_UNKNOWN, () -> hasty.put("k", "once"));
    }
    until(() -> other.get("k").orElseThrow().value().equals("once"));
    assertEquals(before + 2, other.put("k", ""));
  }

  @Test
  void unsentCallsAreUnavailable() throws Exception {
    try (var hasty = new Client(
             new Config(relay.endpoint()).fixedEndpoints().timeout(Duration.ofMillis(300)))) {
      relay.cut();
      assertFails(Kind.UNAVAILABLE, () -> hasty.put("k", ""));
      relay.heal();
      var session = hasty.session(LONG);
      relay.cut();
      assertFails(Kind.UNAVAILABLE, () -> hasty.get("k"));
      assertFails(Kind.UNAVAILABLE, () -> session.tryLock("a"));
      assertFails(Kind.UNAVAILABLE, () -> hasty.trySession(LONG));
      assertFails(Kind.UNAVAILABLE, () -> hasty.tryView(Range.key("k")));
    }
    assertEquals(Optional.empty(), other.get("k"));
  }
}
