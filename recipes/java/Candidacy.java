import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.kv.TxnResponse;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.WatchOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * A place in the line for a lock or an election, with the keys that Tidewater and etcd's Go client
 * use. It lasts until the session closes. Have one for a name and session.
 */
public final class Candidacy {
  public interface Work {
    /** Must return once the grant has ended, and throw if the thread is interrupted. */
    void run(Grant grant) throws Exception;
  }

  private final Session session;
  private final String name;
  private final String value;
  private volatile Grant first;
  private volatile Store.Refused refusal;
  private String keyInLine;

  public Candidacy(Session session, String name, String value) {
    this.session = session;
    this.name = name;
    this.value = value;
    session.repeat(this::stand);
  }

  /** The lock has a lease of its own, so no late copy of a request can take it again. */
  public static void withLock(Store store, String name, long ttlSeconds, Work work)
      throws Exception {
    try (var session = new Session(store, ttlSeconds, Map.of())) {
      work.run(new Candidacy(session, name, "").await());
    }
  }

  /** Waits for the grant through any outage, until the thread is interrupted. */
  public Grant await() throws InterruptedException {
    while (true) {
      Thread.sleep(20);
      var grant = first;
      if (grant != null && grant.isHeld()) {
        return grant;
      }
      var refused = refusal;
      if (refused != null) {
        throw refused;
      }
    }
  }

  /** Calls the work for each tenure, until it throws or the thread is interrupted. */
  public void lead(Work work) throws Exception {
    while (true) {
      work.run(await());
    }
  }

  private void stand() throws InterruptedException {
    var lease = session.lease;
    var key = name + "/" + Long.toHexString(lease.id);
    var answer = look(lease, key);
    var line = answer.reply().getGetResponses().get(0).getKvs();
    var keys = line.stream().map(kv -> kv.getKey().toString(UTF_8)).toList();
    int place = keys.indexOf(key);
    keyInLine = place < 0 ? null : key;
    if (place < 0) {
      end();
      return;
    }
    long token = line.get(place).getCreateRevision();
    var plain = line.stream().limit(place + 1).filter(kv -> kv.getLease() == 0).findFirst();
    refusal = plain.map(kv -> blockedBy(kv.getKey().toString(UTF_8))).orElse(null);
    if (place > 0 || plain.isPresent() || !lease.isSafe()) {
      end();
    } else if (first != null && first.token == token && first.isHeld()) {
      first.seenAt = answer.sentAt();
    } else {
      end();
      first = new Grant(key, token, lease, answer.sentAt());
    }
    // The first in line watches its own key, and looks again often, to resume after doubt.
    var awaited = keys.get(Math.max(place - 1, 0));
    var deletion = WatchOption.builder().withRevision(answer.reply().getHeader().getRevision() + 1);
    var quiet = place > 0 ? Store.QUIET : Duration.ofSeconds(1);
    if (session.store.watch(Map.of(awaited, deletion.withNoPut(true)), quiet,
            notices -> notices.stream().allMatch(one -> one.response().getEvents().isEmpty()))) {
      end();
    }
  }

  /** Reads the line. Only one who is not in it writes, since a write may be held back. */
  private Store.Answer<TxnResponse> look(Session.Lease lease, String key)
      throws InterruptedException {
    var byAge = GetOption.builder().isPrefix(true);
    byAge.withSortField(GetOption.SortTarget.CREATE).withSortOrder(GetOption.SortOrder.ASCEND);
    var look = Op.get(Store.bytes(name + "/"), byAge.build());
    var absent = new Cmp(Store.bytes(key), Cmp.Op.EQUAL, CmpTarget.createRevision(0));
    boolean enters = !key.equals(keyInLine);
    if (enters) {
      end();
    }
    var timeout = Collections.min(List.of(Store.BRIEF, lease.ttl.dividedBy(2)));
    try {
      return session.store.call(timeout, client -> {
        var txn = client.getKVClient().txn();
        // Safe to repeat: the key is put only if it is absent.
        return enters ? txn.If(absent).Then(lease.put(key, value), look).Else(look).commit()
                      : txn.Then(look).commit();
      });
    } catch (Store.Refused refused) {
      end();
      refusal = refused.isLeaseGone() ? null : refused;
      throw refused;
    }
  }

  private static Store.Refused blockedBy(String key) {
    var text = key + " has no lease, and blocks the line until it is deleted";
    return new Store.Refused(new IllegalStateException(text));
  }

  private void end() {
    if (first != null) {
      first.end();
    }
  }
}
