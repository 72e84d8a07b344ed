package tidewater.internal;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import tidewater.Entry;
import tidewater.Snapshot;
import tidewater.wire.Event;
import tidewater.wire.KeyValue;
import tidewater.wire.RangeRequest;
import tidewater.wire.RequestOp;
import tidewater.wire.TxnRequest;

/** The local copy of one range. Its public members are for any thread. */
public final class Mirror {
  /** These run on the loop when the keys have changed, or the copy has become stale or current. */
  public final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  final ByteString key;
  final ByteString end;
  final boolean isPatient;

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
    this(key, end, staleAfter, false);
  }

  public Mirror(ByteString key, ByteString end, long staleAfter, boolean isPatient) {
    this.isPatient = isPatient;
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

  RequestOp readOfAll() {
    return Ops.get(range());
  }

  /** Reads the changed keys and the names of the others, in a transaction for one revision. */
  RequestOp readOfChanges() {
    long since = snapshot().revision();
    return Ops.nested(TxnRequest.newBuilder()
            .addSuccess(Ops.get(range().setMinModRevision(since + 1)))
            .addSuccess(Ops.get(range().setMaxModRevision(since).setKeysOnly(true)))
            .build());
  }

  /** The whole range, or null if the store's past is not this copy's, as after etcd's restore. */
  List<KeyValue> resumedWith(Batch.Result changes) {
    var known = snapshot();
    if (changes.from().revision() < known.revision()) {
      return null;
    }
    var reads = changes.response().getResponseTxn();
    var kvs = new ArrayList<>(Ops.keysIn(reads.getResponses(0)));
    for (var kept : Ops.keysIn(reads.getResponses(1))) {
      var entry = known.entries().get(Text.of(kept.getKey()));
      if (entry == null || entry.modRevision() != kept.getModRevision()) {
        return null;
      }
      kvs.add(entry.stored());
    }
    return kvs;
  }

  private RangeRequest.Builder range() {
    return RangeRequest.newBuilder().setKey(key).setRangeEnd(end);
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
