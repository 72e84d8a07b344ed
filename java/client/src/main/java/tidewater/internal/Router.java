package tidewater.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Keeps a client connected to one node, and moves it when that node fails. */
public final class Router {
  private static final long SILENCE = 200 * Time.MILLISECOND;
  private static final long GREETING = 400 * Time.MILLISECOND;
  private static final long LONGEST_PATIENCE = 2 * Time.SECOND;
  private static final long LONGEST_DIAL = 20 * Time.SECOND;
  private static final long BETWEEN_REFUSED_DIALS = 180 * Time.MILLISECOND;
  private static final long SEARCH_COUNTS_FOR = 30 * Time.SECOND;

  /** A reason to move, which may pass before another node has greeted. */
  private record Complaint(String cause, BooleanSupplier stands) {}

  public final Loop loop;
  /** Fires when the client has taken up a new link. */
  public final Signal moved = new Signal();

  final Settings settings;
  final Headers headers = new Headers();
  final Nodes nodes;
  /** The id of the cluster that last answered a call. */
  long cluster = Entrance.UNKNOWN;
  boolean hasLoggedIn;
  boolean hasRestarted;
  /** The waiters whose answers the node is putting off. Each takes a stream. */
  int longPolls;

  private final List<Complaint> complaints = new ArrayList<>();
  private Link current;
  private Search search;
  private boolean hasSearched;
  private int recentSearches;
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
      beginSearch();
    }
  }

  void leave(Link link, String cause) {
    if (link == current && !loop.root.hasEnded()) {
      note(link, cause);
      current = null;
      link.use.end();
      nodes.putLast(link.node);
    }
  }

  /** Moves if another node greets while the complaint stands. A lone address is dialled again. */
  void seekOther(Link link, String cause, BooleanSupplier stands) {
    if (link != current) {
      return;
    }
    complaints.add(new Complaint(cause, stands));
    if (search == null) {
      recentSearches++;
      loop.root.after(SEARCH_COUNTS_FOR, () -> recentSearches--);
      nodes.putLast(link.node);
      beginSearch();
    }
  }

  /** Grows with each recent search, so a cluster that is slow all over gets few handshakes. */
  long patienceWithSilence() {
    return Time.doubled(SILENCE, recentSearches, LONGEST_PATIENCE);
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

  /** The connection may have lost replies, or its thread. */
  private void restart() {
    hasRestarted = true;
    if (search != null) {
      search.finish();
    }
    if (current != null) {
      leave(current, "a step of the client failed");
    }
    nodes.forgetLookUps();
    beginSearch();
  }

  private void beginSearch() {
    if (!hasSearched) {
      loop.root.afterFailures(this::restart);
      hasSearched = true;
    }
    if (search == null) {
      search = new Search();
      search.dialNext();
    }
  }

  /** Dials one node after another, without giving up the slow ones, until one greets. */
  private final class Search {
    private final Scope scope = loop.root.child();
    private Scope pause = scope.child();
    private int slowDials;
    private int failedDials;

    void dialNext() {
      if (!isNeeded()) {
        finish();
        return;
      }
      var node = nodes.next();
      if (node == null) {
        dialAfter(20 * Time.MILLISECOND);
        return;
      }
      var link = new Link(Router.this, node);
      var dial = scope.child();
      dial.onEnd(() -> {
        if (link != current) {
          link.use.end();
        }
      });
      dial.after(LONGEST_DIAL, dial::end);
      dialAfter(Time.doubled(GREETING, slowDials++, LONGEST_PATIENCE));
      link.dial(() -> greeted(link), cause -> {
        dial.end();
        note(link, cause);
        slowDials--;
        dialAfter(++failedDials < nodes.size() ? 0 : Time.jitter(BETWEEN_REFUSED_DIALS));
      });
    }

    private void dialAfter(long delay) {
      pause.end();
      pause = scope.after(delay, this::dialNext);
    }

    private void greeted(Link link) {
      if (!isNeeded()) {
        finish();
        return;
      }
      if (current != null) {
        leave(current, complaints.get(0).cause);
      }
      current = link;
      finish();
      link.entrance.begin();
      moved.fire();
    }

    private boolean isNeeded() {
      complaints.removeIf(complaint -> !complaint.stands.getAsBoolean());
      return current == null || !complaints.isEmpty();
    }

    private void finish() {
      search = null;
      complaints.clear();
      scope.end();
    }
  }
}
