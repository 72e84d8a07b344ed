package tidewater.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tidewater.TidewaterException;
import tidewater.wire.Event;
import tidewater.wire.RangeRequest;

/**
 * Keeps some mirrors current, and finds out how current they are.
 *
 * <p>A quiet watch looks the same whether nothing has changed or its node has fallen behind. So a
 * linearizable read sets a goal. Watches that reach its revision have every change from before it.
 */
public final class Follower {
  /** Completes with the first list, and fails if the cluster rejects that. */
  public final CompletableFuture<Void> listed = new CompletableFuture<>();

  private final Router router;
  private final Feed feed;
  private final List<Mirror> mirrors;
  private final long staleAfter;
  /** A little under half of the time until stale, so that one check may fail. */
  private final long checkEvery;
  private final Scope lifetime;
  /** Ends with that, or when the work begins afresh. */
  private Scope scope;
  private Scope ageing;

  public Follower(Router router, Feed feed, Scope scope, List<Mirror> mirrors, long staleAfter) {
    this.router = router;
    this.feed = feed;
    lifetime = scope;
    this.scope = scope.child();
    this.mirrors = mirrors;
    this.staleAfter = staleAfter;
    checkEvery = staleAfter / 5 * 2;
    ageing = scope.child();
    if (mirrors.isEmpty()) {
      listed.complete(null);
    } else {
      scope.afterFailures(() -> {
        this.scope.end();
        this.scope = scope.child();
        list();
      });
      list();
    }
  }

  private void list() {
    var reads = mirrors.stream().map(
        one -> Ops.get(RangeRequest.newBuilder().setKey(one.key).setRangeEnd(one.end)));
    new Batch(router, scope, reads.toList())
        .start(results -> new Watches().begin(results), this::rejected);
  }

  private void rejected(TidewaterException cause) {
    if (!listed.completeExceptionally(cause)) {
      scope.retry("read a view", cause, this::list);
    }
  }

  private void ageFrom(long currentAt) {
    ageing.end();
    ageing =
        lifetime.after(staleAfter - Time.since(currentAt), () -> mirrors.forEach(Mirror::checkAge));
  }

  /** The watches that go on from one list. */
  private final class Watches {
    private final Scope lasting = scope.child();
    private final List<Feed.Watch> watches = new ArrayList<>();
    private Origin goal;
    /** Null unless the goal has yet to be reached. */
    private Scope deadline;

    void begin(List<Batch.Result> results) {
      goal = results.get(0).from();
      for (int place = 0; place < results.size(); place++) {
        var mirror = mirrors.get(place);
        var from = new Origin(goal.cluster(), results.get(place).from().revision(), goal.sentAt());
        mirror.replace(Ops.keysIn(results.get(place).response()), from);
        watches.add(feed.watch(lasting, mirror.key, mirror.end, from,
            events -> hear(mirror, events), this::listAgain));
      }
      rest();
      listed.complete(null);
    }

    private void hear(Mirror mirror, List<Event> events) {
      if (!events.isEmpty()) {
        mirror.apply(events);
      }
      settle();
    }

    private void rest() {
      ageFrom(goal.sentAt());
      lasting.after(Time.jitter(checkEvery) - Time.since(goal.sentAt()), this::readGoal);
    }

    private void readGoal() {
      // The cheapest read that whoever may have the watch is allowed.
      var count = RangeRequest.newBuilder().setKey(mirrors.get(0).key).setCountOnly(true).build();
      new Call<>(router, lasting, Methods.RANGE, count)
          .start(answer
              -> pursue(Origin.of(answer.reply().getHeader(), answer.sentAt())),
              cause -> listAgain());
    }

    private void pursue(Origin read) {
      if (read.cluster() != goal.cluster() || read.revision() < goal.revision()) {
        abandonStream();
        return;
      }
      goal = read;
      deadline = lasting.after(checkEvery, this::checkDeadline);
      settle();
      if (deadline != null) {
        feed.askForProgress();
      }
    }

    private void checkDeadline() {
      if (feed.isCatchingUpWith(goal.revision())) {
        deadline = lasting.after(checkEvery, this::checkDeadline);
      } else {
        abandonStream();
      }
    }

    private void settle() {
      if (deadline != null && watches.stream().allMatch(one -> one.through() >= goal.revision())) {
        deadline.end();
        deadline = null;
        mirrors.forEach(mirror -> mirror.confirm(goal.sentAt()));
        rest();
      }
    }

    private void abandonStream() {
      listAgain();
      feed.reopenAfter(0);
    }

    private void listAgain() {
      lasting.end();
      // The pause keeps a proxy that leads to two clusters from causing a flood of lists.
      scope.after(Time.jitter(100 * Time.MILLISECOND), Follower.this::list);
    }
  }
}
