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
  private Scope haste;
  /** A learnt node that has answered a knock and is dialled next, or null. */
  private Nodes.Node fallback;

  /** It goes on until its scope ends, and ends that once it is not needed. */
  Search(Router router, Scope scope, BooleanSupplier isNeeded, Consumer<Link> onGreeting) {
    this.router = router;
    this.scope = scope;
    this.isNeeded = isNeeded;
    this.onGreeting = onGreeting;
    patience = router.patience;
    pause = scope.child();
    haste = scope.child();
    patience.beginSearch();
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
    var node = fallback == null ? router.nodes.next() : fallback;
    if (node == null) {
      dialAfter(20 * Time.MILLISECOND);
      return;
    }
    if (inLine != null && node.equals(inLine.link.node)) {
      node = router.nodes.next();
    }
    if (dials.size() == 2) {
      replaceable().open.end();
    }
    if (fallback == null) {
      knockOnFallback();
    }
    fallback = null;
    new Dial(node).begin();
    hastenLater();
  }

  /** The given address may be a proxy's, with the learnt nodes behind a firewall. None waits. */
  private void knockOnFallback() {
    var node = router.nodes.nextFallback();
    if (node != null) {
      Loop.CALLBACKS.execute(() -> {
        if (answersKnock(node)) {
          scope.execute(() -> fallback = fallback == null ? node : fallback);
        }
      });
    }
  }

  /**
   * One dial at a time is left to a node for the whole patience. So a late session that hurries
   * past nodes which are only starved still hears from one, and then waits there.
   */
  private Dial replaceable() {
    var older = dials.get(0);
    boolean isGivenUp = older != inLine && Time.since(older.began) >= Patience.LONGEST_SILENCE;
    return isGivenUp ? older : dials.get(1);
  }

  /**
   * This does not go by knocks. Behind a balancer one reaches another node than the dial did, and a
   * node that is cut off answers it and never greets.
   */
  private void hastenLater() {
    haste.end();
    haste = router.afterPatience(
        scope, () -> patience.allowsHaste() ? patience.stride() : LONGEST_DIAL, () -> {
          if (patience.allowsHaste() && !dials.isEmpty()) {
            patience.spendHaste();
            dialNext();
          }
        });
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
    private final long began = Time.now();

    Dial(Nodes.Node node) {
      link = new Link(router, node);
    }

    void begin() {
      router.dialledAt = Time.now();
      dials.add(this);
      open.onEnd(() -> {
        dials.remove(this);
        inLine = inLine == this ? null : inLine;
        router.closeUnlessCurrent(link);
      });
      open.after(LONGEST_DIAL, () -> fail("the node has not greeted"));
      pause.end();
      pause = open.child();
      router.afterPatience(open, this::waitForGreeting, this::doubt);
      link.dial(() -> {
        boolean hasWaited = inLine == this;
        onGreeting.accept(link);
        if (hasWaited) {
          link.lookForRoomAfter(FIRST_LOOK_AFTER_GREETING);
        }
      }, this::fail);
    }

    /** A late session gives a full node time to greet, since its own may never do so. */
    private long waitForGreeting() {
      return inLine != null && patience.isHurried() ? patience.hurriedLong(FIRST_LOOK)
                                                    : patience.quickWait(patience.span());
    }

    private void doubt() {
      long grace = patience.span();
      patience.spend();
      if (inLine != null) {
        open.end();
        lookLater();
        return;
      }
      if (this == dials.get(dials.size() - 1)) {
        pause = router.afterPatience(open, () -> patience.quickWait(grace), Search.this::dialNext);
      }
      Loop.CALLBACKS.execute(() -> {
        long knocked = Time.now();
        if (answersKnock(link.node)) {
          long taken = Time.since(knocked);
          open.execute(() -> provedAlive(taken));
        } else {
          open.execute(this::rebuffed);
        }
      });
    }

    /** A node that knows of room elsewhere resets the knock. */
    private void rebuffed() {
      if (this == dials.get(dials.size() - 1) && inLine == null) {
        dialAfter(0);
      }
    }

    private void provedAlive(long knockTook) {
      patience.noteRoundTrip(knockTook / 2);
      if (inLine == null) {
        inLine = this;
        inLineSince = Time.now();
        List.copyOf(dials)
            .stream()
            .filter(one -> one != this && (one.began < began || !patience.isHurried()))
            .forEach(one -> one.open.end());
      }
      lookLater();
    }

    private void fail(String cause) {
      open.end();
      router.note(link, cause);
      boolean isPortClosed = cause.contains("Connection refused");
      if (!isPortClosed) {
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
