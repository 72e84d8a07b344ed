package tidewater;

import com.google.protobuf.ByteString;
import tidewater.internal.Text;

/** One key or, if the end is not empty, the keys from it up to but not including the end. */
public record Range(ByteString key, ByteString end) {
  static final String SERVICES = "/services/";

  /** The first of all keys. As an end, it means that there is none. */
  private static final ByteString ZERO = ByteString.copyFrom(new byte[1]);

  public Range {
    boolean isBounded = !end.isEmpty() && !end.equals(ZERO);
    if (key.isEmpty()
        || isBounded && ByteString.unsignedLexicographicalComparator().compare(key, end) >= 0) {
      throw new IllegalArgumentException("the range is empty");
    }
  }

  public static Range key(String key) {
    return new Range(Text.key(key), ByteString.EMPTY);
  }

  public static Range prefix(String prefix) {
    var key = Text.bytes(prefix);
    var end = key.toByteArray();
    for (int last = end.length - 1; last >= 0; last--) {
      if (++end[last] != 0) {
        return new Range(key, ByteString.copyFrom(end, 0, last + 1));
      }
    }
    return new Range(key.isEmpty() ? ZERO : key, ZERO);
  }

  /** The instances of a service, as {@link Plan#register} and "tidewater register" list them. */
  public static Range service(String name) {
    return prefix(servicePrefix(name));
  }

  /** Those who hold or wait for a lock or an election. See {@link Snapshot#leader}. */
  public static Range election(String name) {
    return prefix(name + "/");
  }

  static String servicePrefix(String name) {
    if (name.isEmpty() || name.contains("/")) {
      throw new IllegalArgumentException(
          "a service's name must not be empty or have a slash: " + name);
    }
    return SERVICES + name + "/";
  }

  @Override
  public String toString() {
    return end.isEmpty() ? Text.of(key) : "[" + Text.of(key) + ", " + Text.of(end) + ")";
  }
}
