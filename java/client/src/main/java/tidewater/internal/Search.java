package tidewater.internal;

import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Finds a node that greets the client, with at most two dials at a time.
 *
 * <p>A node greets when it has room, so one that does not is knocked on. If it is alive, the client
 * waits in its line, and only looks elsewhere each time that its wait has doubled.
 */
final class Search {
  private static final long LONGEST_DIAL = 60 * Time.SECOND;
  private static final long LONGEST_KNOCK = 5 * Time.SECOND;
  private static final long BETWEEN_REFUSED_DIALS = 160 * Time.MILLISECOND;
  private static final long FIRST_LOOK = 2 * Time.SECOND;
  private static final long FIRST_LOOK_AFTER_GREETING = 8 * Time.SECOND;
  private static final int MOST_QUICK_DIALS = 2;

  private final Router router;
  private final Patience patience;
  private final Scope scope;
  private final BooleanSupplier isNeeded;
  private final Consumer<Link> onGreeting;
  /** The older comes first. */
  private final List<Dial> dials = new ArrayList<>();
  /** The dial in whose live node's line the client waits, or null. */
  private Dial inLine;
  private long inLineSince;
  private Scope pause;
  private int refusals;
  /** Each closed port adds one. If all were quick, starved nodes would be dialled without rest. */
  private int quickDials = 1;

  /** It goes on until its scope ends, and ends that once it is not needed. */
  Search(Router router, Scope scope, BooleanSupplier isNeeded, Consumer<Link> onGreeting) {
    this.router = router;
    this.scope = scope;
    this.isNeeded = isNeeded;
    this.onGreeting = onGreeting;
    patience = router.patience;
    pause = scope.child();
  }

  void dialAfter(long delay) {
    pause.end();
    pause = scope.after(delay, this::dialNext);
  }

  private void dialNext() {
    if (!isNeeded.getAsBoolean()) {
      scope.end();
      return;
    }
    var node = router.nodes.next();
    if (node == null) {
      dialAfter(20 * Time.MILLISECOND);
      return;
    }
    if (!dials.isEmpty() && node.equals(dials.get(0).link.node)) {
      node = router.nodes.next();
    }
    if (dials.size() == 2) {
      dials.get(1).open.end();
    }
    new Dial(node).begin();
  }

  private void lookLater() {
    long waited = Time.since(inLineSince);
    pause.end();
    pause = router.afterPatience(
        scope, () -> Math.max(waited, patience.hurriedLong(FIRST_LOOK)), this::dialNext);
  }

  private final class Dial {
    private final Link link;
    private final Scope open = scope.child();
    private final boolean isQuick = quickDials > 0;

    Dial(Nodes.Node node) {
      link = new Link(router, node);
    }

    void begin() {
      router.dialledAt = Time.now();
      quickDials -= isQuick ? 1 : 0;
      dials.add(this);
      open.onEnd(() -> {
        dials.remove(this);
        inLine = inLine == this ? null : inLine;
        router.closeUnlessCurrent(link);
      });
      open.after(LONGEST_DIAL, () -> fail("the node has not greeted"));
      pause.end();
      pause = router.afterPatience(open, () -> waitForLife(patience.span()), this::doubt);
      link.dial(() -> {
        boolean hasWaited = inLine == this;
        onGreeting.accept(link);
        if (hasWaited) {
          link.lookForRoomAfter(FIRST_LOOK_AFTER_GREETING);
        }
      }, this::fail);
    }

    private long waitForLife(long span) {
      return isQuick ? patience.quickWait(span) : patience.shortWait(span);
    }

    private void doubt() {
      long grace = patience.span();
      patience.spend();
      if (inLine != null && !patience.isHurried()) {
        open.end();
        lookLater();
        return;
      }
      pause = router.afterPatience(open, () -> waitForLife(grace), Search.this::dialNext);
      Loop.CALLBACKS.execute(() -> {
        long began = Time.now();
        if (answersKnock(link.node)) {
          long taken = Time.since(began);
          open.execute(() -> provedAlive(taken));
        }
      });
    }

    private void provedAlive(long knockTook) {
      patience.noteRoundTrip(knockTook / 2);
      if (inLine == null) {
        inLine = this;
        inLineSince = Time.now();
        List.copyOf(dials).stream().filter(one -> one != this).forEach(one -> one.open.end());
      }
      lookLater();
    }

    private void fail(String cause) {
      open.end();
      router.note(link, cause);
      boolean isPortClosed = cause.contains("Connection refused");
      if (isPortClosed) {
        quickDials = Math.min(quickDials + (isQuick ? 2 : 1), MOST_QUICK_DIALS);
      } else {
        patience.spend();
      }
      if (isPortClosed && ++refusals < router.nodes.size()) {
        dialAfter(0);
      } else if (inLine != null) {
        lookLater();
      } else {
        dialAfter(isPortClosed ? patience.spreadOut(BETWEEN_REFUSED_DIALS) : router.untilPace());
      }
    }
  }

  /** A running server closes a half-closed connection at once. A kernel alone does not. */
  private static boolean answersKnock(Nodes.Node node) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(node.address(), Time.millis(LONGEST_KNOCK));
      socket.setSoTimeout(Time.millis(LONGEST_KNOCK));
      socket.shutdownOutput();
      socket.getInputStream().read();
      return true;
    } catch (IOException unanswered) {
      return false;
    }
  }
}
