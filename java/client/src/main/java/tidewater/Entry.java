package tidewater;

import tidewater.internal.Text;
import tidewater.wire.KeyValue;

/** One version of one key. */
public record Entry(KeyValue stored) {
  public String key() {
    return Text.of(stored.getKey());
  }

  public String value() {
    return Text.of(stored.getValue());
  }

  public byte[] bytes() {
    return stored.getValue().toByteArray();
  }

  /** For a contender's key, this is its fencing token. */
  public long createRevision() {
    return stored.getCreateRevision();
  }

  /** The revision of the last change, for {@link Keys#putIf}. */
  public long modRevision() {
    return stored.getModRevision();
  }

  @Override
  public String toString() {
    return value();
  }
}
