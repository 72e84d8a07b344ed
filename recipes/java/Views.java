import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.KeyValue;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.watch.WatchEvent;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** Local copies of up to 128 ranges. A name that ends in a slash is a prefix, any other a key. */
public final class Views implements AutoCloseable {
  private static final Duration ROUND = Duration.ofSeconds(5);

  private final Store store;
  private final List<String> names;
  private final Map<String, Map<String, String>> views = new ConcurrentHashMap<>();
  private final Map<String, Long> revisions = new HashMap<>();
  private final CountDownLatch listed = new CountDownLatch(1);
  private final Thread follower;
  private volatile Store.Refused refusal;
  private volatile long currentAt = System.nanoTime();
  private long cluster;
  /** A revision that was read from the store, since a watch may be silent. */
  private Store.Answer<Long> goal;

  /** Lists in the background, so that a session can be opened meanwhile. */
  public Views(Store store, List<String> names) {
    // A long list must not hold up a session's renewals, or be cut off for them.
    this.store = store.twin();
    this.names = List.copyOf(names);
    follower = Store.repeat(this::follow);
  }

  /** The keys and values of a range. Waits for the first list. */
  public Map<String, String> get(String name) throws InterruptedException {
    listed.await();
    if (refusal != null) {
      throw refusal;
    }
    return Collections.unmodifiableMap(views.get(name));
  }

  /** The time since the views were known to be current. Over 15 s, they may be stale. */
  public Duration silence() {
    return Duration.ofNanos(System.nanoTime() - currentAt);
  }

  @Override
  public void close() {
    follower.interrupt();
    store.close();
  }

  private void list() throws InterruptedException {
    goal = null;
    var reads = new Op[names.size()];
    for (int place = 0; place < reads.length; place++) {
      var name = names.get(place);
      var options = GetOption.builder().isPrefix(name.endsWith("/")).build();
      reads[place] = Op.get(Store.bytes(name), options);
    }
    var answer = store.call(Store.USUAL, Duration.ofHours(1),
        client -> client.getKVClient().txn().Then(reads).commit());
    var header = answer.reply().getHeader();
    for (int place = 0; place < reads.length; place++) {
      var entries = new HashMap<String, String>();
      answer.reply().getGetResponses().get(place).getKvs().forEach(kv -> put(entries, kv));
      views.put(names.get(place), entries);
      revisions.put(names.get(place), header.getRevision());
    }
    cluster = header.getClusterId();
    goal = new Store.Answer<>(header.getRevision(), answer.sentAt());
  }

  /** One round. If the last missed its goal, history is compacted or the watch cannot bring it. */
  private void follow() throws InterruptedException {
    if (names.isEmpty() || !checkGoal() || !setGoal()) {
      try {
        list();
        refusal = null;
      } catch (Store.Refused refused) {
        refusal = refused;
        listed.countDown();
        throw refused;
      }
    }
    checkGoal();
    listed.countDown();
    var watches = new HashMap<String, WatchOption.Builder>();
    revisions.forEach((name, revision) -> {
      var options = WatchOption.builder().isPrefix(name.endsWith("/"));
      watches.put(name, options.withRevision(revision + 1));
    });
    long began = System.nanoTime();
    store.watch(watches, Store.QUIET,
        notices -> apply(notices) && !(checkGoal() && System.nanoTime() - began > ROUND.toNanos()));
  }

  /** Returns false if the cluster has started again from nothing. */
  private boolean setGoal() throws InterruptedException {
    var key = Store.bytes(names.get(0));
    var count = GetOption.builder().withCountOnly(true).build();
    var answer = store.call(Store.BRIEF, client -> client.getKVClient().get(key, count));
    var header = answer.reply().getHeader();
    if (header.getClusterId() != cluster
        || header.getRevision() < Collections.max(revisions.values())) {
      return false;
    }
    goal = new Store.Answer<>(header.getRevision(), answer.sentAt());
    return true;
  }

  private boolean checkGoal() {
    if (goal == null || revisions.values().stream().anyMatch(reached -> reached < goal.reply())) {
      return false;
    }
    currentAt = goal.sentAt();
    return true;
  }

  /** Copies a range once for all the notices. Returns false if they are another cluster's. */
  private boolean apply(List<Store.Notice> notices) {
    if (notices.stream().anyMatch(one -> one.response().getHeader().getClusterId() != cluster)) {
      return false;
    }
    var changed = new HashMap<String, Map<String, String>>();
    for (var notice : notices) {
      if (notice.response().isProgressNotify()) {
        revisions.merge(notice.name(), notice.response().getHeader().getRevision(), Math::max);
      }
      for (var event : notice.response().getEvents()) {
        var entries =
            changed.computeIfAbsent(notice.name(), name -> new HashMap<>(views.get(name)));
        var kv = event.getKeyValue();
        if (event.getEventType() == WatchEvent.EventType.DELETE) {
          entries.remove(keyOf(kv));
        } else {
          put(entries, kv);
        }
        revisions.put(notice.name(), kv.getModRevision());
      }
    }
    views.putAll(changed);
    return true;
  }

  /** A byte that is not UTF-8 becomes a lone surrogate, so that different keys stay apart. */
  private static String keyOf(KeyValue kv) {
    var bytes = ByteBuffer.wrap(kv.getKey().getBytes());
    var text = CharBuffer.allocate(bytes.remaining());
    var decoder = UTF_8.newDecoder();
    while (decoder.decode(bytes, text, true).isError()) {
      text.put((char) (0xdc00 + Byte.toUnsignedInt(bytes.get())));
    }
    return text.flip().toString();
  }

  private static void put(Map<String, String> entries, KeyValue kv) {
    entries.put(keyOf(kv), kv.getValue().toString(UTF_8));
  }
}
