package tidewater;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * A range as it was at one revision. It never changes.
 *
 * @param age when it was taken, it had every change that was committed more than so long before
 * @param isStale whether the age had reached {@link Config#staleAfter}
 */
public record
    Snapshot(SortedMap<String, Entry> entries, long revision, Duration age, boolean isStale) {
  public Optional<String> value(String key) {
    return Optional.ofNullable(entries.get(key)).map(Entry::value);
  }

  /** In the order of their keys. For a {@link Range#service}, these are its addresses. */
  public List<String> values() {
    return entries.values().stream().map(Entry::value).toList();
  }

  /** For a {@link Range#election}, the key that holds it. A key without a lease never does. */
  public Optional<Entry> leader() {
    return entries.values()
        .stream()
        .min(Comparator.comparingLong(Entry::createRevision))
        .filter(oldest -> oldest.stored().getLease() != 0);
  }
}
