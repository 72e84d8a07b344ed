package tidewater.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Keeps a client connected to one node, and moves it when that node fails. */
public final class Router {
  /** A search for a node that is merely better is given up after so long. */
  private static final long ADVICE_LASTS = 3 * Time.SECOND;
  private static final long LEAST_STALL = 10 * Time.MILLISECOND;
  private static final long LONGEST_STALL = 3 * Time.SECOND;

  /** A reason to move, which may pass before another node has greeted. */
  private record Complaint(String cause, BooleanSupplier stands) {}

  public final Loop loop;
  /** Fires when the client has taken up a new link. */
  public final Signal moved = new Signal();

  final Settings settings;
  final Headers headers = new Headers();
  final Nodes nodes;
  final Patience patience = new Patience(Math.random(), Time.now());
  long dialledAt = Time.now() - 60 * Time.SECOND;
  /** The id of the cluster that last answered a call. */
  long cluster = Entrance.UNKNOWN;
  boolean hasLoggedIn;
  boolean hasRestarted;
  /** The waiters whose answers the node is putting off. Each takes a stream. */
  int longPolls;
  /** For their other questions. With those and the watches, they stay under 75 of 100 streams. */
  final Places askingForTurns = new Places(8);

  private final List<Complaint> complaints = new ArrayList<>();
  private Link current;
  private Learner learner;
  private final Signal hurried = new Signal();
  /** Null unless a search is on. */
  private Scope searching;
  private boolean hasSearched;
  private String lastTrouble = "none";
  private long warnedAt = Time.now() - Time.SECOND;

  /** May be called from any thread. */
  public Router(Loop loop, Settings settings) {
    this.loop = loop;
    this.settings = settings;
    nodes = new Nodes(loop, settings.endpoints());
    if (settings.tls() != null) {
      loop.execute(() -> settings.tls().keepCurrent(loop));
    }
  }

  /** Calls back at once if there is a link, and otherwise when there is one. */
  void withLink(Scope scope, Consumer<Link> onLink) {
    if (scope.hasEnded()) {
      return;
    }
    if (current != null) {
      onLink.accept(current);
    } else {
      moved.once(scope, () -> withLink(scope, onLink));
      beginSearch(untilPace());
    }
  }

  /** For a link that is of no more use. */
  void leave(Link link, String cause) {
    if (link == current && !loop.root.hasEnded()) {
      if (searching == null) {
        patience.spend();
      }
      drop(cause);
    }
  }

  /** Moves if another node greets while the complaint stands. A lone address is dialled again. */
  void seekOther(Link link, String cause, BooleanSupplier stands) {
    if (link == current) {
      complaints.add(new Complaint(cause, stands));
      if (searching == null) {
        nodes.putLast(link.node);
        beginSearch(0);
      }
    }
  }

  /** For a live node that does not serve. Advice that the budget does not cover is forgotten. */
  void advise(Link link, String cause, Scope work, boolean hasNoLeader) {
    if (link == current && searching == null
        && (patience.allowsMove(Time.since(dialledAt), hasNoLeader) || patience.borrowMove())) {
      patience.spend();
      lookFor(ADVICE_LASTS, link, cause, () -> !work.hasEnded());
    }
  }

  /** As {@link #seekOther}, for a time. */
  void lookFor(long time, Link link, String cause, BooleanSupplier stands) {
    var lasting = loop.root.after(time, this::endSearchUnlessNeeded);
    seekOther(link, cause, () -> !lasting.hasEnded() && stands.getAsBoolean());
  }

  /** Shortens the waits for a late session, until the scope ends. */
  void hurry(Scope late, long ttl) {
    patience.beginHurry(ttl);
    late.onEnd(() -> patience.endHurry(ttl));
    hurried.fire();
  }

  /** As {@link Scope#after}, for a wait that is made of the patience, and so shrinks in a hurry. */
  Scope afterPatience(Scope scope, LongSupplier wait, Runnable step) {
    var waiting = scope.child();
    keepWaiting(waiting, Time.now(), wait, step);
    return waiting;
  }

  long untilPace() {
    return patience.pace() - Time.since(dialledAt);
  }

  void closeUnlessCurrent(Link link) {
    if (link != current) {
      link.use.end();
    }
  }

  void endSearchUnlessNeeded() {
    if (searching != null && !needsOther()) {
      searching.end();
    }
  }

  /** Logs at most one trouble a second. */
  void note(Link link, String trouble) {
    lastTrouble = link.node + ": " + trouble;
    if (Time.since(warnedAt) >= Time.SECOND) {
      warnedAt = Time.now();
      Loop.LOG.warning(lastTrouble);
    }
  }

  public String lastTrouble() {
    return lastTrouble;
  }

  private void keepWaiting(Scope waiting, long since, LongSupplier wait, Runnable step) {
    long left = Math.max(wait.getAsLong() - Time.since(since), 0);
    long due = Time.now() + left;
    Runnable finish = () -> {
      waiting.end();
      step.run();
    };
    var timer = waiting.after(left, () -> {
      // A client that has overslept must not take its own stall for the node's silence.
      long stall = Math.min(Time.since(due), LONGEST_STALL);
      waiting.after(stall > LEAST_STALL ? stall : 0, finish);
    });
    hurried.once(timer, () -> {
      timer.end();
      keepWaiting(waiting, since, wait, step);
    });
  }

  private void drop(String cause) {
    var link = current;
    note(link, cause);
    current = null;
    link.use.end();
    nodes.putLast(link.node);
  }

  /** The connection may have lost replies, or its thread. */
  private void restart() {
    hasRestarted = true;
    if (searching != null) {
      searching.end();
      searching = null;
    }
    if (current != null) {
      drop("a step of the client failed");
    }
    nodes.forgetLookUps();
    beginSearch(0);
  }

  private void beginSearch(long delay) {
    if (!hasSearched) {
      loop.root.afterFailures(this::restart);
      hasSearched = true;
    }
    if (searching == null && !loop.root.hasEnded()) {
      searching = loop.root.child();
      searching.onEnd(() -> {
        searching = null;
        complaints.clear();
      });
      new Search(this, searching, this::needsOther, this::takeUp).dialAfter(delay);
    }
  }

  private boolean needsOther() {
    complaints.removeIf(complaint -> !complaint.stands.getAsBoolean());
    return current == null || !complaints.isEmpty();
  }

  private void takeUp(Link link) {
    if (!needsOther()) {
      searching.end();
      return;
    }
    if (current != null) {
      drop(complaints.get(0).cause);
    }
    current = link;
    searching.end();
    patience.forgetRoundTrip();
    link.entrance.begin();
    moved.fire();
    if (learner == null && !settings.areFixed()) {
      learner = new Learner(this);
      learner.begin();
    }
  }
}
