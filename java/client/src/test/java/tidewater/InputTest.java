package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidewater.internal.Text;

class InputTest {
  private final Random random = new Random(1);

  @Test
  void anyBytesSurviveAsText() {
    for (int round = 0; round < 100_000; round++) {
      var bytes = new byte[random.nextInt(10)];
      random.nextBytes(bytes);
      var key = ByteString.copyFromUtf8("\ud83d\udc80").concat(ByteString.copyFrom(bytes));
      assertEquals(key, Text.bytes(Text.of(key)));
    }
  }

  @Test
  void anyEndpointIsUsableOrRefused() {
    var parts = List.of("http://", "a", "127.0.0.1", "[::1]", ":2379", ":99999", ":", "/", ",", "[",
        "_", "-", ".", " ");
    int usable = 0;
    for (int round = 0; round < 50_000; round++) {
      var text = String.join(
          "", random.ints(random.nextInt(5), 0, parts.size()).mapToObj(parts::get).toList());
      try {
        for (var node : new Config(text).settings().endpoints()) {
          assertTrue(node.getHost() != null && node.getPort() == 2379, text);
          usable++;
        }
      } catch (IllegalArgumentException refusal) {
        assertTrue(refusal.getMessage().contains("endpoint"), refusal::toString);
      }
    }
    assertTrue(usable > 0);
  }

  @Test
  void badArgumentsAreRefused() {
    var refusal = IllegalArgumentException.class;
    var ttl = Duration.ofSeconds(8);
    assertThrows(refusal, () -> new Client(new Config("https://127.0.0.1:1,http://127.0.0.1:2")));
    assertThrows(refusal, () -> new Plan(Duration.ofMillis(999)));
    assertThrows(refusal, () -> new Plan(ttl).key("", ""));
    assertThrows(refusal, () -> new Plan(ttl).key("\ud800", ""));
    assertThrows(refusal, () -> new Plan(ttl).register("a/b", "id", ""));
    assertThrows(refusal, () -> new Plan(ttl).election("e", "").key("e/k", "").check());
  }

  @Test
  void prefixEndsAfterItsLastKey() {
    assertEquals("b", Text.of(Range.prefix("a\udcff").end()));
    assertEquals("\0", Text.of(Range.prefix("\udcff").end()));
  }
}
