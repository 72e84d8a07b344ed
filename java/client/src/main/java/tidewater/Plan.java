package tidewater;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tidewater.internal.Text;

/** What an instance does when it joins. {@link Client#join} copies it. Build it on one thread. */
public final class Plan {
  final long ttlSeconds;
  final Map<ByteString, ByteString> keys = new LinkedHashMap<>();
  final Set<Range> ranges = new LinkedHashSet<>();
  final Set<Range> patient = new LinkedHashSet<>();
  final Map<ByteString, ByteString> elections = new LinkedHashMap<>();

  /** The TTL is how long a dead instance keeps its keys. It is rounded up to whole seconds. */
  public Plan(Duration ttl) {
    ttlSeconds = Config.ttlSeconds(ttl);
  }

  /** Keeps a key for as long as the instance lives. */
  public Plan key(String key, String value) {
    keys.put(Text.key(key), Text.bytes(value));
    return this;
  }

  /** Lists the instance in a {@link Range#service}, where "tidewater discover" finds it too. */
  public Plan register(String service, String id, String address) {
    if (id.isEmpty()) {
      throw new IllegalArgumentException("an instance needs an id");
    }
    return key(Range.servicePrefix(service) + id, address);
  }

  /** Keeps a view of each range. See {@link Instance#view}. */
  public Plan follow(Range... ranges) {
    this.ranges.addAll(List.of(ranges));
    return this;
  }

  /** As {@link #follow}, but changes may come up to 3 s late, together with a renewal's answer. */
  public Plan followPatiently(Range... ranges) {
    patient.addAll(List.of(ranges));
    return follow(ranges);
  }

  /** Enters an election, with a value for its followers. Call {@link Candidacy#lead} for each. */
  public Plan election(String name, String value) {
    elections.put(Text.key(name), Text.bytes(value));
    return this;
  }

  /** A key under an election's name would count as a contender that never leaves. */
  void check() {
    for (var name : elections.keySet()) {
      var queue = name.concat(Text.bytes("/"));
      if (Stream.concat(keys.keySet().stream(), elections.keySet().stream())
              .anyMatch(key -> key.startsWith(queue))) {
        throw new IllegalArgumentException(
            "the plan has a key or an election under " + Text.of(queue));
      }
    }
  }
}
