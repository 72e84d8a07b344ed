import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.PutOption;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.support.Observers;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** jetcd across a leader kill. See tests/go/compat/programs_test.go for the protocol. */
public class WithJetcd {
  public static void main(String[] args) {
    var client = Client.builder().endpoints(Arrays.copyOfRange(args, 1, args.length)).build();
    try {
      if (args[0].equals("catch-up")) {
        catchUp(client);
      } else {
        acrossKill(client);
      }
      System.exit(0);
    } catch (Throwable failure) {
      failure.printStackTrace();
      System.exit(1);
    }
  }

  static ByteSequence bytes(String text) {
    return ByteSequence.from(text, UTF_8);
  }

  static PutOption leased(long lease) {
    return PutOption.builder().withLeaseId(lease).build();
  }

  static void exercise(Client client, String prefix) throws Exception {
    var kv = client.getKVClient();
    var key = bytes(prefix + "key");
    kv.put(key, bytes("one")).get();
    for (boolean expected : new boolean[] {true, false}) {
      var swap = kv.txn()
                     .If(new Cmp(key, Cmp.Op.EQUAL, CmpTarget.value(bytes("one"))))
                     .Then(Op.put(key, bytes("two"), PutOption.DEFAULT));
      assert swap.commit().get().isSucceeded() == expected;
    }
    assert kv.get(key).get().getKvs().get(0).getValue().equals(bytes("two"));

    long first = client.getLeaseClient().grant(30).get().getID();
    long second = client.getLeaseClient().grant(30).get().getID();
    var held = client.getLockClient().lock(bytes(prefix + "lock"), first).get();
    var waiting = client.getLockClient().lock(bytes(prefix + "lock"), second);
    Thread.sleep(200);
    assert !waiting.isDone();
    client.getLockClient().unlock(held.getKey()).get();
    waiting.get();

    var election = client.getElectionClient();
    var name = bytes(prefix + "election");
    var leader = election.campaign(name, first, bytes("first")).get().getLeader();
    election.proclaim(leader, bytes("proclaimed")).get();
    assert election.leader(name).get().getKv().getValue().equals(bytes("proclaimed"));
    election.resign(leader).get();

    kv.put(key, bytes("leased"), leased(first)).get();
    client.getLeaseClient().revoke(first).get();
    assert kv.get(key).get().getCount() == 0;
    assert client.getClusterClient().listMember().get().getMembers().size() == 5;
  }

  static void acrossKill(Client client) throws Exception {
    exercise(client, "before/");
    long lease = client.getLeaseClient().grant(10).get().getID();
    var renewals = new Semaphore(0);
    client.getLeaseClient().keepAlive(lease, Observers.observer(reply -> renewals.release()));
    var put = client.getKVClient().put(bytes("session"), bytes("alive"), leased(lease)).get();
    var signal = new CompletableFuture<ByteSequence>();
    var next = WatchOption.builder().withRevision(put.getHeader().getRevision() + 1).build();
    client.getWatchClient().watch(bytes("signal"), next,
        response
        -> response.getEvents().forEach(event -> signal.complete(event.getKeyValue().getValue())));

    System.out.println("kill the leader");
    System.in.read();

    assert signal.get().equals(bytes("killed"));
    renewals.drainPermits();
    renewals.acquire();
    assert client.getKVClient().get(bytes("session")).get().getCount() == 1;
    exercise(client, "after/");
  }

  static void catchUp(Client client) throws Exception {
    var history = WatchOption.builder().isPrefix(true).withRevision(2).build();
    client.getWatchClient().watch(bytes("history/"), history,
        response
        -> response.getEvents().forEach(
            event -> System.out.println(event.getKeyValue().getModRevision())));
    System.in.read();
  }
}
