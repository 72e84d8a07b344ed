package tidewater.internal;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import tidewater.wire.Event;
import tidewater.wire.WatchCancelRequest;
import tidewater.wire.WatchCreateRequest;
import tidewater.wire.WatchProgressRequest;
import tidewater.wire.WatchRequest;
import tidewater.wire.WatchResponse;

/** All of a client's watches, on one stream. After a break, each resumes where it had got to. */
public final class Feed {
  /** The id of a progress notice that speaks for the whole stream. */
  private static final long ALL_WATCHES = -1;

  /** A watch on one range. */
  public static final class Watch {
    private WatchCreateRequest.Builder request;
    private Scope scope;
    private Consumer<List<Event>> onEvents;
    private Runnable onGap;
    private long cluster;
    private long through;
    private boolean isRefused;

    private Watch() {}

    private void giveUp() {
      scope.end();
      onGap.run();
    }

    /** Every change up to this revision has been delivered. */
    public long through() {
      return through;
    }
  }

  private final Router router;
  /** A second feed, whose changes may wait for the answer to a renewal. Null in that one. */
  private final Feed patient;
  private final Download download = new Download();
  private final Map<Long, Watch> watches = new LinkedHashMap<>();
  private final Queue<Watch> creations = new ArrayDeque<>();
  private long lastId;
  private long lastEventRevision;
  private Backoff backoff;
  /** Null until the first watch, and after a break that left none. */
  private Scope streaming;
  /** Null until the stream is open. */
  private ClientCall<WatchRequest, WatchResponse> stream;
  private Consumer<Failure> onBreak;
  /** A notice speaks only for the watches that came before its request. Null if none is awaited. */
  private List<Watch> awaitingProgress;
  private boolean asksAgain;

  public Feed(Router router) {
    this(router, new Feed(router, null));
  }

  private Feed(Router router, Feed patient) {
    this.router = router;
    this.patient = patient;
    backoff = new Backoff(router);
  }

  Feed of(Mirror mirror) {
    return mirror.isPatient ? patient : this;
  }

  /**
   * Delivers the changes after a read, and an empty list for mere progress. The watch ends with
   * onGap if it cannot go on, as when history is compacted or the cluster is another. Changes on
   * which onEvents throws are delivered again.
   */
  public Watch watch(Scope scope, ByteString key, ByteString end, Origin from,
      Consumer<List<Event>> onEvents, Runnable onGap) {
    if (lastId == 0) {
      router.loop.root.afterFailures(() -> reopenAfter(0));
    }
    long id = ++lastId;
    var watch = new Watch();
    watch.request = WatchCreateRequest.newBuilder().setWatchId(id).setKey(key).setRangeEnd(end);
    watch.scope = scope.child();
    watch.onEvents = onEvents;
    watch.onGap = onGap;
    watch.cluster = from.cluster();
    watch.through = from.revision();
    watches.put(id, watch);
    if (streaming == null) {
      reopenAfter(0);
    } else if (stream != null) {
      create(watch);
    }
    watch.scope.onEnd(() -> {
      watches.remove(id);
      send(WatchRequest.newBuilder().setCancelRequest(
          WatchCancelRequest.newBuilder().setWatchId(id)));
    });
    return watch;
  }

  /** Whether the stream is busy bringing changes from before a revision. */
  boolean isCatchingUpWith(long revision) {
    return download.isActive() && lastEventRevision < revision;
  }

  public void askForProgress() {
    asksAgain = stream == null || awaitingProgress != null;
    if (!asksAgain) {
      awaitingProgress = List.copyOf(watches.values());
      send(WatchRequest.newBuilder().setProgressRequest(WatchProgressRequest.getDefaultInstance()));
    }
  }

  /** Gives up the stream, which has failed or fallen behind, and opens another. */
  public void reopenAfter(long pause) {
    if (streaming != null) {
      streaming.end();
    }
    asksAgain |= awaitingProgress != null;
    awaitingProgress = null;
    stream = null;
    streaming = watches.isEmpty() ? null : router.loop.root.child();
    if (streaming != null) {
      streaming.after(pause, () -> router.withLink(streaming, this::logIn));
    }
  }

  private void logIn(Link link) {
    streaming.onOutliving(link.use, () -> reopenAfter(0));
    link.entrance.whenOpen(streaming, () -> {
      link.login.withToken(streaming, token -> open(link, token), cause -> failed(cause, link, ""));
    });
  }

  private void open(Link link, String token) {
    onBreak = cause -> failed(cause, link, token);
    var headers = router.headers.forCall(token);
    if (patient == null) {
      headers.put(Headers.PATIENT, "1");
    }
    stream = link.open(streaming, Methods.WATCH, headers, download, this::receive, onBreak);
    creations.clear();
    watches.values().forEach(this::create);
    if (asksAgain) {
      askForProgress();
    }
  }

  private void failed(Failure failure, Link link, String token) {
    streaming.end();
    reopenAfter(backoff.after(failure, link, token, link.use));
  }

  private void create(Watch watch) {
    creations.add(watch);
    send(WatchRequest.newBuilder().setCreateRequest(
        watch.request.setStartRevision(watch.through + 1)));
  }

  private void send(WatchRequest.Builder request) {
    if (stream != null && !streaming.hasEnded()) {
      stream.sendMessage(request.build());
    }
  }

  private void receive(WatchResponse response) {
    // A refusal names no watch, but creations are answered in order.
    var watch = response.getCreated() ? creations.poll() : watches.get(response.getWatchId());
    if (watch != null && response.getCanceled() && response.getCompactRevision() == 0) {
      refused(watch, Failure.ofWatch(response.getCancelReason(), router.settings.user() != null));
    } else if (watch != null) {
      deliver(watch, response);
    } else if (response.getWatchId() == ALL_WATCHES && awaitingProgress != null) {
      backoff = new Backoff(router);
      var covered = awaitingProgress;
      awaitingProgress = null;
      covered.forEach(one -> deliver(one, response));
      if (asksAgain) {
        askForProgress();
      }
    }
  }

  private void refused(Watch watch, Failure failure) {
    if (failure.meaning() != Failure.Meaning.FINAL) {
      onBreak.accept(failure);
    } else {
      watches.remove(watch.request.getWatchId());
      watch.isRefused = true;
      watch.scope.retry(
          "watch " + Text.of(watch.request.getKey()), failure.toException(), watch::giveUp);
    }
  }

  private void deliver(Watch watch, WatchResponse response) {
    if (watch.scope.hasEnded() || watch.isRefused) {
      return;
    }
    var events = response.getEventsList();
    if (response.getCanceled() || response.getHeader().getClusterId() != watch.cluster) {
      watch.giveUp();
    } else if (!events.isEmpty()) {
      long before = watch.through;
      lastEventRevision = watch.through = events.get(events.size() - 1).getKv().getModRevision();
      try {
        watch.onEvents.accept(events);
      } catch (RuntimeException | Error failure) {
        // Memory may be short, so this takes none. gRPC ends the stream, and the watch resumes.
        watch.through = before;
        throw failure;
      }
    } else if (!response.getCreated()) {
      watch.through = Math.max(watch.through, response.getHeader().getRevision());
      watch.onEvents.accept(events);
    }
  }
}
