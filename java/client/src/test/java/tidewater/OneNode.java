package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import tidewater.TidewaterException.Kind;

/** Gives each test a node, a client behind a relay, and another that is connected directly. */
abstract class OneNode {
  /** No renewal and no periodic read comes within a test, so only a watch can bring news. */
  static final Duration LONG = Duration.ofHours(1);
  static final Duration SHORT = Duration.ofSeconds(3);

  final ExecutorService threads = Executors.newCachedThreadPool();
  DevCluster cluster;
  Relay relay;
  Client client;
  Client other;

  @BeforeEach
  void start() throws IOException {
    cluster = new DevCluster(1);
    relay = new Relay(cluster.endpoints.get(0));
    client =
        new Client(new Config(relay.endpoint()).fixedEndpoints().staleAfter(SHORT).timeout(LONG));
    other = new Client(new Config(cluster.endpoints.get(0)).timeout(LONG));
  }

  @AfterEach
  void stop() throws IOException {
    threads.shutdownNow();
    client.close();
    other.close();
    relay.close();
    cluster.close();
  }

  int contenders(String name) throws InterruptedException {
    return other.list(Range.election(name)).size();
  }

  static void assertFails(Kind kind, Executable call) {
    var thrown = assertThrows(Throwable.class, call);
    var failure = thrown instanceof ExecutionException ? thrown.getCause() : thrown;
    assertEquals(
        kind, assertInstanceOf(TidewaterException.class, failure).kind(), failure::toString);
  }
}
