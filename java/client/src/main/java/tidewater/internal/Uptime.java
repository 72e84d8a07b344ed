package tidewater.internal;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;

/** The time since Linux booted, which counts a suspend. The JVM has no such clock. */
final class Uptime {
  private final byte[] line = new byte[64];
  /** Null on a system without it. It stays open, so that a lack of descriptors hides no suspend. */
  private RandomAccessFile file;

  Uptime(String path) {
    try {
      file = new RandomAccessFile(path, "r");
    } catch (IOException absent) {
      Loop.LOG.fine("a suspend of this machine will not count: " + absent.getMessage());
    }
  }

  /** In nanoseconds, rounded down to a hundredth of a second. For any thread. */
  synchronized OptionalLong read() {
    if (file == null) {
      return OptionalLong.empty();
    }
    try {
      file.seek(0);
      var text = new String(line, 0, Math.max(file.read(line), 0), StandardCharsets.US_ASCII);
      return OptionalLong.of((long) (Double.parseDouble(text.split(" ", 2)[0]) * Time.SECOND));
    } catch (IOException | NumberFormatException unreadable) {
      return OptionalLong.empty();
    }
  }
}
