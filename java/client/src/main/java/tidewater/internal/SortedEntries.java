package tidewater.internal;

import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;

/**
 * A sorted map that never changes. It is one list, so an edited copy shares the entries and costs
 * a copy of their references, where a tree would need a new node for each key.
 */
final class SortedEntries<V> extends AbstractMap<String, V> implements SortedMap<String, V> {
  private final List<Map.Entry<String, V>> list;

  SortedEntries() {
    this(List.of());
  }

  private SortedEntries(List<Map.Entry<String, V>> list) {
    this.list = list;
  }

  /** A copy with the edits made. A null value deletes its key. */
  SortedEntries<V> with(SortedMap<String, V> edits) {
    var merged = new ArrayList<Map.Entry<String, V>>(size() + edits.size());
    int copied = 0;
    for (var edit : edits.entrySet()) {
      int found = search(edit.getKey());
      merged.addAll(list.subList(copied, found < 0 ? ~found : found));
      copied = found < 0 ? ~found : found + 1;
      if (edit.getValue() != null) {
        merged.add(Map.entry(edit.getKey(), edit.getValue()));
      }
    }
    merged.addAll(list.subList(copied, size()));
    return new SortedEntries<>(merged);
  }

  /** The key's place, or the complement of the place that it would take. */
  private int search(String key) {
    var sought = new SimpleImmutableEntry<String, V>(key, null);
    return Collections.binarySearch(list, sought, Map.Entry.comparingByKey());
  }

  private int countBelow(String key) {
    int found = search(key);
    return found < 0 ? ~found : found;
  }

  @Override
  public V get(Object key) {
    int found = search((String) key);
    return found < 0 ? null : list.get(found).getValue();
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public Set<Map.Entry<String, V>> entrySet() {
    return new Ordered<>(entry -> entry);
  }

  @Override
  public Set<String> keySet() {
    return new Ordered<>(Map.Entry::getKey) {
      @Override
      public boolean contains(Object key) {
        return containsKey(key);
      }
    };
  }

  @Override
  public Collection<V> values() {
    return new AbstractList<>() {
      @Override
      public V get(int place) {
        return list.get(place).getValue();
      }

      @Override
      public int size() {
        return list.size();
      }
    };
  }

  @Override
  public Comparator<String> comparator() {
    return null;
  }

  @Override
  public SortedMap<String, V> subMap(String from, String to) {
    if (from.compareTo(to) > 0) {
      throw new IllegalArgumentException("the range ends before it starts");
    }
    return tailMap(from).headMap(to);
  }

  @Override
  public SortedMap<String, V> headMap(String to) {
    return new SortedEntries<>(list.subList(0, countBelow(to)));
  }

  @Override
  public SortedMap<String, V> tailMap(String from) {
    return new SortedEntries<>(list.subList(countBelow(from), size()));
  }

  @Override
  public String firstKey() {
    return list.iterator().next().getKey();
  }

  @Override
  public String lastKey() {
    return list.listIterator(size()).previous().getKey();
  }

  /** One part of each entry, as a set whose streams keep the order even when they are parallel. */
  private class Ordered<T> extends AbstractSet<T> {
    private final Function<Map.Entry<String, V>, T> part;

    Ordered(Function<Map.Entry<String, V>, T> part) {
      this.part = part;
    }

    @Override
    public Spliterator<T> spliterator() {
      return list.stream().map(part).spliterator();
    }

    @Override
    public Iterator<T> iterator() {
      return Spliterators.iterator(spliterator());
    }

    @Override
    public int size() {
      return list.size();
    }
  }
}
