package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tidewater.wire.Event;
import tidewater.wire.KeyValue;

/**
 * The keys that a session holds or waits behind. Each has a watch. A watch may be silent, so all
 * are also read once in each TTL, and at the start of each {@link Run}.
 */
final class Roll {
  /** Spares the many locks that are released sooner a watch, which starts from the past. */
  private static final long WATCH_OWN_KEY_AFTER = 50 * Time.MILLISECOND;

  /** A wait for one key to be no longer as expected. */
  final class Vigil {
    private final Scope scope;
    private final ByteString key;
    private final Predicate<KeyValue> expected;
    private final Runnable onChange;
    private volatile Sighting last;
    private boolean needsWatch;

    private Vigil(Scope scope, ByteString key, Predicate<KeyValue> expected, Runnable onChange) {
      this.scope = scope;
      this.key = key;
      this.expected = expected;
      this.onChange = onChange;
    }

    /** May be called from any thread. */
    long untilDoubt() {
      return scope.hasEnded() ? 0 : last.untilDoubt();
    }

    private void watch() {
      needsWatch = false;
      feed.watch(scope, key, ByteString.EMPTY, last.from(), this::hear, () -> {
        needsWatch = true;
        call();
      });
    }

    private void hear(List<Event> events) {
      // A deletion's key has no lease and no revision of creation, like one that a read missed.
      events.forEach(event -> check(event.getKv()));
    }

    private void see(Sighting sighting) {
      check(Ops.keyIn(sighting.response()));
      if (!scope.hasEnded()) {
        last = sighting;
        if (needsWatch) {
          watch();
        }
      }
    }

    private void check(KeyValue kv) {
      if (!scope.hasEnded() && !expected.test(kv)) {
        scope.end();
        onChange.run();
      }
    }
  }

  private final Lease lease;
  private final Feed feed;
  private final Set<Vigil> vigils = new LinkedHashSet<>();
  private Scope calling;
  /** Null during a call. */
  private Scope rest;
  private boolean callsAgain;

  Roll(Lease lease, Feed feed) {
    this.lease = lease;
    this.feed = feed;
    calling = lease.life.child();
    rest = calling.after(Time.jitter(lease.ttl), this::call);
  }

  void restart() {
    calling.end();
    calling = lease.life.child();
    rest = null;
    read();
  }

  Vigil keep(
      Scope scope, ByteString key, Sighting from, Predicate<KeyValue> expected, Runnable onChange) {
    return keep(new Vigil(scope.child(), key, expected, onChange), from, 0);
  }

  Vigil keepOwn(
      Scope scope, ByteString key, Sighting from, Predicate<KeyValue> expected, Runnable onChange) {
    return keep(new Vigil(scope.child(), key, expected, onChange), from, WATCH_OWN_KEY_AFTER);
  }

  private Vigil keep(Vigil vigil, Sighting from, long watchAfter) {
    vigil.last = from;
    vigils.add(vigil);
    vigil.scope.onEnd(() -> vigils.remove(vigil));
    vigil.scope.after(watchAfter, vigil::watch);
    if (from.run() != lease.run()) {
      call();
    }
    return vigil;
  }

  void call() {
    if (rest == null) {
      callsAgain = true;
    } else {
      rest.end();
      rest = null;
      read();
    }
  }

  private void read() {
    callsAgain = false;
    var called = List.copyOf(vigils);
    lease.transact(calling, called.stream().map(vigil -> Ops.get(vigil.key)).toList(),
        sightings
        -> finish(called, sightings),
        cause -> calling.retry("read the session's keys", cause, this::read));
  }

  private void finish(List<Vigil> called, List<Sighting> sightings) {
    for (int place = 0; place < called.size(); place++) {
      called.get(place).see(sightings.get(place));
    }
    rest = calling.after(callsAgain ? 0 : Time.jitter(lease.ttl), this::call);
  }
}
