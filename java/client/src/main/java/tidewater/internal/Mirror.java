package tidewater.internal;

import com.google.protobuf.ByteString;
import java.time.Duration;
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
  private SortedEntries<Entry> entries = new SortedEntries<>();
  /** The changes that {@link #entries} lacks, with null for a deleted key. */
  private final SortedMap<String, Entry> edits = new TreeMap<>();
  /** Changes that are only partly in {@link #edits}, as after memory ran out. */
  private List<Event> unfinished = List.of();
  private long revision;
  private long currentAt;
  private boolean wasStale;

  public Mirror(ByteString key, ByteString end, long staleAfter) {
    this.key = key;
    this.end = end;
    this.staleAfter = staleAfter;
  }

  public synchronized Snapshot snapshot() {
    finishEdits();
    merge();
    Time.noteSuspends();
    long age = Time.since(currentAt);
    return new Snapshot(entries, revision, Duration.ofNanos(age), age >= staleAfter);
  }

  synchronized void replace(List<KeyValue> kvs, Origin from) {
    var listed = new TreeMap<String, Entry>();
    kvs.forEach(kv -> listed.put(Text.of(kv.getKey()), new Entry(kv)));
    entries = new SortedEntries<Entry>().with(listed);
    edits.clear();
    unfinished = List.of();
    revision = from.revision();
    currentAt = from.sentAt();
    announce();
  }

  synchronized void apply(List<Event> events) {
    finishEdits();
    unfinished = events;
    finishEdits();
    // A view that nobody reads must not gather deleted keys without end.
    if (edits.size() > entries.size() / 2) {
      merge();
    }
    announce();
  }

  private void finishEdits() {
    for (var event : unfinished) {
      var kv = event.getKv();
      // Older changes come again after a failure.
      if (kv.getModRevision() >= revision) {
        boolean isDeleted = event.getType() == Event.EventType.DELETE;
        edits.put(Text.of(kv.getKey()), isDeleted ? null : new Entry(kv));
        revision = kv.getModRevision();
      }
    }
    unfinished = List.of();
  }

  private void merge() {
    if (!edits.isEmpty()) {
      entries = entries.with(edits);
      edits.clear();
    }
  }

  synchronized void confirm(long moment) {
    wasStale |= isStale();
    currentAt = moment;
    checkAge();
  }

  synchronized void checkAge() {
    Time.noteSuspends();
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
