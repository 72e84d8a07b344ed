package tidewater.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tidewater.TidewaterException;
import tidewater.wire.Event;
import tidewater.wire.KeyValue;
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
  /** Those that the mirrors use. */
  private final List<Feed> feeds;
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
    feeds = mirrors.stream().map(feed::of).distinct().toList();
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
    new Batch(router, scope, mirrors.stream().map(Mirror::readOfAll).toList()).start(results -> {
      new Watches().begin(
          results, results.stream().map(one -> Ops.keysIn(one.response())).toList());
    }, this::rejected);
  }

  /** Lists without the values that the mirrors have, if that cluster's history goes on. */
  private void resume(long cluster) {
    new Batch(router, scope, mirrors.stream().map(Mirror::readOfChanges).toList())
        .start(results -> {
          var lists = new ArrayList<List<KeyValue>>();
          for (var result : results) {
            boolean isSame = result.from().cluster() == cluster;
            lists.add(isSame ? mirrors.get(lists.size()).resumedWith(result) : null);
          }
          if (lists.contains(null)) {
            list();
          } else {
            new Watches().begin(results, lists);
          }
        }, cause -> list());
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

    void begin(List<Batch.Result> results, List<List<KeyValue>> lists) {
      goal = results.get(0).from();
      for (int place = 0; place < results.size(); place++) {
        var mirror = mirrors.get(place);
        var from = new Origin(goal.cluster(), results.get(place).from().revision(), goal.sentAt());
        mirror.replace(lists.get(place), from);
        watches.add(feed.of(mirror).watch(lasting, mirror.key, mirror.end, from,
            events -> hear(mirror, events), () -> listAgain(true)));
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
              cause -> listAgain(true));
    }

    private void pursue(Origin read) {
      if (read.cluster() != goal.cluster() || read.revision() < goal.revision()) {
        abandonStreams(false);
        return;
      }
      goal = read;
      deadline = lasting.after(checkEvery, this::checkDeadline);
      settle();
      if (deadline != null) {
        feeds.forEach(Feed::askForProgress);
      }
    }

    private void checkDeadline() {
      if (feeds.stream().anyMatch(one -> one.isCatchingUpWith(goal.revision()))) {
        deadline = lasting.after(checkEvery, this::checkDeadline);
      } else {
        abandonStreams(true);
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

    private void abandonStreams(boolean mayResume) {
      listAgain(mayResume);
      feeds.forEach(one -> one.reopenAfter(0));
    }

    private void listAgain(boolean mayResume) {
      lasting.end();
      // The pause keeps a proxy that leads to two clusters from causing a flood of lists.
      scope.after(Time.jitter(100 * Time.MILLISECOND),
          mayResume ? () -> resume(goal.cluster()) : Follower.this::list);
    }
  }
}
