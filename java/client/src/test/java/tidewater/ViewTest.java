package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import tidewater.internal.Origin;
import tidewater.wire.TxnRequest;

class ViewTest extends OneNode {
  @Test
  void keyWithoutALeaseIsNoLeader() throws Exception {
    other.put("e/previous", "nobody");
    assertTrue(client.view(Range.election("e")).snapshot().leader().isEmpty());
  }

  @Test
  void listenerHearsOfChangesAndOfStaleness() throws Exception {
    other.put("v/a", "1");
    var heard = new LinkedBlockingQueue<Snapshot>();
    client.view(Range.prefix("v/")).onChange(heard::add);
    var first = heard.take();
    other.put("v/b", "2");
    other.put("v0", "outside");
    other.delete("v/a");
    until(() -> heard.take().values().equals(List.of("2")));
    assertEquals(List.of("1"), first.values());

    relay.cut();
    until(() -> heard.take().isStale());
    relay.heal();
    until(() -> !heard.take().isStale());
  }

  @Test
  void slowOrFailingListenerHoldsUpNothingAndGetsTheLatest() throws Exception {
    var view = client.view(Range.key("k"));
    var mayGoOn = new CompletableFuture<Void>();
    var heard = new LinkedBlockingQueue<List<String>>();
    view.onChange(snapshot -> {
      heard.add(snapshot.values());
      mayGoOn.join();
      throw new IllegalStateException("the listener's own bug");
    });
    assertEquals(List.of(), heard.take());
    for (int number = 1; number <= 20; number++) {
      client.put("k", "" + number);
    }
    until(() -> view.snapshot().values().contains("20"));
    assertTrue(heard.isEmpty());
    mayGoOn.complete(null);
    assertEquals(List.of("20"), heard.take());
  }

  @Test
  void listenerThatThrowsAnErrorIsCalledAgain() throws Exception {
    var heard = new LinkedBlockingQueue<List<String>>();
    client.view(Range.key("k")).onChange(snapshot -> {
      heard.add(snapshot.values());
      throw new AssertionError("the listener's own bug");
    });
    assertEquals(List.of(), heard.take());
    client.put("k", "1");
    assertEquals(List.of("1"), heard.take());
  }

  @Test
  void changeWhoseDeliveryFailedComesAgain() throws Exception {
    var from = Origin.of(other.txn(TxnRequest.getDefaultInstance()).getHeader(), 0);
    var key = ByteString.copyFromUtf8("k");
    var failed = new CompletableFuture<Void>();
    var heard = new LinkedBlockingQueue<String>();
    client.loop.execute(
        () -> client.feed.watch(client.loop.root, key, ByteString.EMPTY, from, events -> {
          if (!events.isEmpty() && failed.complete(null)) {
            throw new OutOfMemoryError("planted");
          }
          events.forEach(event -> heard.add(event.getKv().getValue().toStringUtf8()));
        }, () -> heard.add("a gap")));
    other.put("k", "1");
    failed.get();
    other.put("k", "2");
    assertEquals("1", heard.take());
    assertEquals("2", heard.take());
  }

  @Test
  void electionShowsItsLeader() throws Exception {
    var view = client.view(Range.election("e"));
    var session = other.session(LONG);
    var first = session.campaign("e", "first");
    threads.submit(() -> session.campaign("e", "second"));
    until(() -> view.snapshot().entries().size() == 2);
    assertEquals(first.token(), view.snapshot().leader().orElseThrow().createRevision());
    first.close();
    until(() -> view.snapshot().leader().orElseThrow().value().equals("second"));
  }
}
