package tidewater.internal;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import tidewater.Entry;
import tidewater.Snapshot;
import tidewater.wire.Event;
import tidewater.wire.KeyValue;

/** The local copy of one range. Its public members are for any thread. */
public final class Mirror {
  /** These run on the loop when the keys have changed, or the copy has become stale or current. */
  public final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  final ByteString key;
  final ByteString end;

  private final long staleAfter;
  private SortedMap<String, Entry> entries = new TreeMap<>();
  /** Set once a snapshot has the map, so that only the next change pays for a copy. */
  private boolean isShared;
  private long revision;
  private long currentAt;
  private boolean wasStale;

  public Mirror(ByteString key, ByteString end, long staleAfter) {
    this.key = key;
    this.end = end;
    this.staleAfter = staleAfter;
  }

  public synchronized Snapshot snapshot() {
    isShared = true;
    long age = Time.since(currentAt);
    return new Snapshot(Collections.unmodifiableSortedMap(entries), revision, Duration.ofNanos(age),
        age >= staleAfter);
  }

  synchronized void replace(List<KeyValue> kvs, Origin from) {
    entries = new TreeMap<>();
    isShared = false;
    kvs.forEach(kv -> entries.put(Text.of(kv.getKey()), new Entry(kv)));
    revision = from.revision();
    currentAt = from.sentAt();
    announce();
  }

  synchronized void apply(List<Event> events) {
    if (isShared) {
      entries = new TreeMap<>(entries);
      isShared = false;
    }
    for (var event : events) {
      var name = Text.of(event.getKv().getKey());
      if (event.getType() == Event.EventType.DELETE) {
        entries.remove(name);
      } else {
        entries.put(name, new Entry(event.getKv()));
      }
      revision = event.getKv().getModRevision();
    }
    announce();
  }

  synchronized void confirm(long moment) {
    wasStale |= isStale();
    currentAt = moment;
    checkAge();
  }

  synchronized void checkAge() {
    if (wasStale != isStale()) {
      announce();
    }
  }

  private boolean isStale() {
    return Time.since(currentAt) >= staleAfter;
  }

  private void announce() {
    wasStale = isStale();
    listeners.forEach(Runnable::run);
  }
}
