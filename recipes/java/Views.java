import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.KeyValue;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.watch.WatchEvent;
import io.etcd.jetcd.watch.WatchResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** Local copies of up to 128 ranges. A name that ends in a slash is a prefix, any other a key. */
public final class Views implements AutoCloseable {
  private record View(Map<String, String> entries, long revision) {}

  private final Store store;
  private final List<String> names;
  private final Map<String, View> views = new ConcurrentHashMap<>();
  private final CountDownLatch listed = new CountDownLatch(1);
  private final Thread follower;
  private volatile Store.Refused refusal;
  private volatile long heardAt = System.nanoTime();
  private boolean mustList = true;

  /** Lists in the background, so that a session can be opened meanwhile. */
  public Views(Store store, List<String> names) {
    this.store = store;
    this.names = List.copyOf(names);
    follower = Store.repeat(this::follow);
  }

  /** The keys and values of a range. Waits for the first list. */
  public Map<String, String> get(String name) throws InterruptedException {
    listed.await();
    if (refusal != null) {
      throw refusal;
    }
    return views.get(name).entries;
  }

  /** The time since a node last spoke of these views. Over 15 s means that they may be stale. */
  public Duration silence() {
    return Duration.ofNanos(System.nanoTime() - heardAt);
  }

  @Override
  public void close() {
    follower.interrupt();
  }

  private void list() throws InterruptedException {
    var reads = new Op[names.size()];
    for (int place = 0; place < reads.length; place++) {
      var name = names.get(place);
      var options = GetOption.builder().isPrefix(name.endsWith("/")).build();
      reads[place] = Op.get(Store.bytes(name), options);
    }
    var answer = store.call(Store.USUAL, client -> client.getKVClient().txn().Then(reads).commit());
    long revision = answer.reply().getHeader().getRevision();
    for (int place = 0; place < reads.length; place++) {
      var entries = new HashMap<String, String>();
      answer.reply().getGetResponses().get(place).getKvs().forEach(kv -> put(entries, kv));
      views.put(names.get(place), new View(Map.copyOf(entries), revision));
    }
    heardAt = answer.sentAt();
  }

  private void follow() throws InterruptedException {
    if (mustList) {
      try {
        list();
        refusal = null;
      } catch (Store.Refused refused) {
        refusal = refused;
        listed.countDown();
        throw refused;
      }
      listed.countDown();
    }
    var watches = new HashMap<String, WatchOption.Builder>();
    views.forEach((name, view) -> {
      var options = WatchOption.builder().isPrefix(name.endsWith("/"));
      watches.put(name, options.withRevision(view.revision + 1));
    });
    mustList = store.watch(watches, Store.QUIET, this::apply) != Store.WatchEnd.BROKEN;
  }

  /** Returns false if the cluster has started again from nothing. */
  private boolean apply(String name, WatchResponse response) {
    var view = views.get(name);
    long revision = view.revision;
    if (response.getHeader().getRevision() < revision) {
      return false;
    }
    var entries = new HashMap<>(view.entries);
    for (var event : response.getEvents()) {
      var kv = event.getKeyValue();
      if (event.getEventType() == WatchEvent.EventType.DELETE) {
        entries.remove(kv.getKey().toString(UTF_8));
      } else {
        put(entries, kv);
      }
      revision = kv.getModRevision();
    }
    views.put(name, new View(Map.copyOf(entries), revision));
    heardAt = System.nanoTime();
    return true;
  }

  private static void put(Map<String, String> entries, KeyValue kv) {
    entries.put(kv.getKey().toString(UTF_8), kv.getValue().toString(UTF_8));
  }
}
