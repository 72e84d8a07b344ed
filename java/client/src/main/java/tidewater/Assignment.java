package tidewater;

import com.google.protobuf.ByteString;
import java.time.Duration;
import tidewater.internal.Text;
import tidewater.internal.Worker;

/** A set of partitions that workers share. See {@link Instance#assign}. */
public final class Assignment {
  private static final int MAX_PARTITIONS = 4096;
  private static final Duration LONGEST_GATHER = Duration.ofHours(1);

  private final ByteString name;
  private final int partitions;
  private ByteString value = ByteString.EMPTY;
  private Duration gather = Duration.ofSeconds(2);

  /** The cluster rejects a number of partitions other than the one that is in use. */
  public Assignment(String name, int partitions) {
    if (partitions < 1 || partitions > MAX_PARTITIONS) {
      throw new IllegalArgumentException(
          "there must be from 1 to " + MAX_PARTITIONS + " partitions, not " + partitions);
    }
    this.name = Text.key(name);
    this.partitions = partitions;
  }

  /** The value of each partition's key while this worker owns it, such as its address. */
  public Assignment value(String value) {
    this.value = Text.bytes(value);
    return this;
  }

  /**
   * How long the first worker waits for others, so that it does not take every partition only to
   * hand most of them on. By default 2 s.
   */
  public Assignment gather(Duration gather) {
    if (gather.isNegative() || gather.compareTo(LONGEST_GATHER) > 0) {
      throw new IllegalArgumentException("the time to gather must be from 0 to 1 h, not " + gather);
    }
    this.gather = gather;
    return this;
  }

  Worker.Terms terms() {
    return new Worker.Terms(name, partitions, value, gather.toNanos());
  }
}
