package tidewater.internal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tidewater.Entry;
import tidewater.wire.Event;
import tidewater.wire.KeyValue;

class MirrorTest {
  private final Random random = new Random(1);

  @Test
  void snapshotsAnswerAsATreeDoesAndNeverChange() {
    var mirror = new Mirror(ByteString.EMPTY, ByteString.EMPTY, Long.MAX_VALUE);
    var model = new TreeMap<String, Entry>();
    for (int revision = 1; revision < 2000; revision++) {
      var earlier = mirror.snapshot().entries();
      var earlierModel = new TreeMap<>(model);
      for (int changes = random.nextInt(20); changes > 0; changes--) {
        var key = anyKey();
        var kv = KeyValue.newBuilder().setKey(Text.key(key)).setModRevision(revision).build();
        var event = Event.newBuilder().setKv(kv);
        model.put(key, new Entry(kv));
        if (random.nextInt(3) == 0) {
          event.setType(Event.EventType.DELETE);
          model.remove(key);
        }
        mirror.apply(List.of(event.build()));
      }
      if (random.nextInt(20) == 0) {
        model.headMap(anyKey()).clear();
        var listed = model.values().stream().map(Entry::stored).toList();
        mirror.replace(listed, new Origin(1, revision, 0));
      }
      var latest = mirror.snapshot().entries();
      var key = anyKey();
      assertAlike(earlierModel, earlier);
      assertAlike(model, latest);
      assertAlike(model.headMap(key), latest.headMap(key));
      assertAlike(model.tailMap(key), latest.tailMap(key));
      assertAlike(model.subMap(key, key + "5"), latest.subMap(key, key + "5"));
    }
  }

  @Test
  void failureHalfWayLeavesOneRevisionsKeys() {
    var mirror = new Mirror(ByteString.EMPTY, ByteString.EMPTY, Long.MAX_VALUE);
    var events = List.of(put("a", 2), put("a", 3), put("b", 3));
    assertThrows(OutOfMemoryError.class, () -> mirror.apply(failingOnce(events)));
    var whole = mirror.snapshot();
    assertEquals(List.of("a", "b"), List.copyOf(whole.entries().keySet()));

    mirror.apply(events.subList(0, 1));
    var kvs = List.of(put("c", 4).getKv(), put("d", 4).getKv());
    assertThrows(
        OutOfMemoryError.class, () -> mirror.replace(failingOnce(kvs), new Origin(1, 4, 0)));
    assertEquals(whole.entries(), mirror.snapshot().entries());
    assertEquals(3, mirror.snapshot().revision());
  }

  private static Event put(String key, long revision) {
    var kv = KeyValue.newBuilder().setKey(Text.key(key)).setModRevision(revision);
    return Event.newBuilder().setKv(kv).build();
  }

  /** A list whose last item cannot be had at the first try. */
  private static <T> List<T> failingOnce(List<T> items) {
    return new AbstractList<>() {
      private boolean hasFailed;

      @Override
      public T get(int place) {
        if (place == size() - 1 && !hasFailed) {
          hasFailed = true;
          throw new OutOfMemoryError("planted");
        }
        return items.get(place);
      }

      @Override
      public int size() {
        return items.size();
      }
    };
  }

  private String anyKey() {
    return Integer.toString(random.nextInt(40));
  }

  private void assertAlike(SortedMap<String, Entry> model, SortedMap<String, Entry> map) {
    var key = anyKey();
    assertEquals(model, map);
    assertEquals(model.get(key), map.get(key));
    assertEquals(model.containsKey(key), map.keySet().contains(key));
    assertEquals(List.copyOf(model.entrySet()), List.copyOf(map.entrySet()));
    assertEquals(List.copyOf(model.keySet()), map.keySet().stream().toList());
    assertEquals(List.copyOf(model.values()), List.copyOf(map.values()));
    if (model.isEmpty()) {
      assertThrows(NoSuchElementException.class, map::firstKey);
      assertThrows(NoSuchElementException.class, map::lastKey);
    } else {
      assertEquals(model.firstKey(), map.firstKey());
      assertEquals(model.lastKey(), map.lastKey());
      assertThrows(UnsupportedOperationException.class, map::clear);
    }
  }
}
