package tidewater.internal;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewater.Client;
import tidewater.Config;
import tidewater.DevCluster;

class SuspendTest {
  private static final Duration TTL = Duration.ofHours(1);

  /** In a suspend the uptime moves on, and System.nanoTime does not. */
  @Test
  void grantsEndWhenTheMachineWakes(@TempDir Path folder) throws Exception {
    var real = Time.uptime;
    long first = real.read().orElseThrow();
    until(() -> real.read().orElseThrow() > first);
    try (var cluster = new DevCluster(1);
        var client = new Client(new Config(cluster.endpoints.get(0)))) {
      var session = client.session(TTL);
      var asked = session.lock("asked");
      var awaited = session.lock("awaited");
      assertTrue(asked.isHeld());
      suspend(folder);
      assertFalse(asked.isHeld());
      assertTrue(awaited.awaitEnd(TTL));
    } finally {
      Time.uptime = real;
    }
  }

  @Test
  void aSnapshotsAgeCountsASuspend(@TempDir Path folder) throws Exception {
    var real = Time.uptime;
    var mirror = new Mirror(ByteString.EMPTY, ByteString.EMPTY, TTL.toNanos() / 2);
    mirror.confirm(Time.now());
    assertFalse(mirror.snapshot().isStale());
    try {
      suspend(folder);
      assertTrue(mirror.snapshot().isStale());
    } finally {
      Time.uptime = real;
    }
  }

  private static void suspend(Path folder) throws IOException {
    var later = TTL.plusNanos(Time.now()).toSeconds() + ".00 0.00\n";
    Time.uptime = new Uptime(Files.writeString(folder.resolve("uptime"), later).toString());
  }
}
