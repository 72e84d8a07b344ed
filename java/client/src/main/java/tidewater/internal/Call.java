package tidewater.internal;

import io.grpc.MethodDescriptor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tidewater.TidewaterException;

/**
 * A request that is sent until it is answered, it is rejected, or its scope ends.
 *
 * <p>An attempt that is late at a live node stays there, since a repeat would multiply the load. It
 * is repeated when the client moves, and the first answer from either counts. Only a proxy, which
 * may have lost it, soon gets a repeat on the same link. One whose long reply is arriving is not
 * late.
 */
public final class Call<Q, R> {
  /** A proxy need not show itself. */
  private static final long PATIENCE_WITHOUT_PROXY = 30 * Time.SECOND;

  /** A reply, and when and where its request was sent. */
  public record Answer<R>(R reply, long sentAt, Link link) {}

  private final Router router;
  private final Scope scope;
  private final MethodDescriptor<Q, R> method;
  private final Q request;
  private final Backoff backoff;
  private Attempt newest;
  private int lateAttempts;
  private LongSupplier patience =
      () -> Time.doubled(5 * Time.SECOND, lateAttempts, 600 * Time.SECOND);
  private boolean mayRepeat = true;
  private Places places;
  private long owedAfter;
  /** The attempts that were sent, and neither answered nor refused. */
  private int unanswered;
  private Consumer<Answer<R>> onAnswer;
  private Consumer<TidewaterException> onFailure;

  public Call(Router router, Scope scope, MethodDescriptor<Q, R> method, Q request) {
    this.router = router;
    this.scope = scope.child();
    this.method = method;
    this.request = request;
    backoff = new Backoff(router);
  }

  /** Sets how long an attempt may take behind a proxy. */
  public Call<Q, R> patience(LongSupplier patience) {
    this.patience = patience;
    return this;
  }

  /** Lets the node put off its answer for so long, before its silence counts. */
  Call<Q, R> longPoll(long wait) {
    owedAfter = wait;
    return this;
  }

  /** Has it wait for one of these places, and keep that until it ends. */
  Call<Q, R> within(Places places) {
    this.places = places;
    return this;
  }

  /** Sends the request again only after a refusal, for a write that must not be applied twice. */
  public Call<Q, R> atMostOnce() {
    mayRepeat = false;
    return this;
  }

  /** Whether a copy of the request, other than an answered one, may be applied now or later. */
  public boolean hasLooseCopy() {
    return unanswered > 0;
  }

  /** The link on which the newest attempt waits, or null. */
  Link waitsOn() {
    return newest == null || newest.turn.hasEnded() ? null : newest.link;
  }

  public void start(Consumer<Answer<R>> onAnswer, Consumer<TidewaterException> onFailure) {
    this.onAnswer = onAnswer;
    this.onFailure = onFailure;
    if (places != null) {
      places.take(scope, this::attempt);
    } else {
      attempt();
    }
  }

  private void attempt() {
    router.withLink(scope, link -> {
      newest = new Attempt(link);
      newest.begin();
    });
  }

  private final class Attempt {
    private final Link link;
    /** Lasts while this is the newest attempt. */
    private final Scope turn = scope.child();
    private final Scope flight = scope.child();
    private final Download download = new Download();
    private String token = "";
    private boolean isInFlight;

    Attempt(Link link) {
      this.link = link;
    }

    void begin() {
      turn.onOutliving(link.use, () -> download.whenIdle(turn, () -> {
        if (mayRepeat || !isInFlight) {
          turn.end();
          scope.after(0, Call.this::attempt);
        }
      }));
      if (mayRepeat) {
        long wait = Math.max(patience.getAsLong(), link.isProxied ? 0 : PATIENCE_WITHOUT_PROXY);
        turn.after(owedAfter + wait, () -> download.whenIdle(turn, this::repeat));
      }
      // A renewal harms no other cluster, and must not wait behind a question that may be refused.
      if (method == Methods.RENEW || method == Methods.CLUSTER) {
        logIn();
      } else {
        link.entrance.whenOpen(turn, this::logIn);
      }
    }

    private void repeat() {
      lateAttempts++;
      turn.end();
      // Lost attempts must not use up the link's streams.
      flight.after(Link.LINGER, () -> download.whenIdle(flight, flight::end));
      attempt();
    }

    private void logIn() {
      link.login.withToken(turn, this::send, this::failed);
    }

    private void send(String token) {
      this.token = token;
      isInFlight = true;
      unanswered++;
      long sentAt = Time.now();
      Consumer<R> answered = reply -> {
        var answer = new Answer<>(reply, sentAt, link);
        if (method == Methods.CLUSTER || Methods.clusterOf(reply) == router.cluster) {
          accept(answer);
        } else {
          link.entrance.whenOpen(scope, () -> accept(answer));
        }
      };
      link.send(flight, method, request, token, owedAfter, download, answered, this::failed);
    }

    private void accept(Answer<R> answer) {
      long cluster = Methods.clusterOf(answer.reply);
      if (cluster != Entrance.UNKNOWN
          && (!link.use.hasEnded() || router.cluster == Entrance.UNKNOWN)) {
        router.cluster = cluster;
      }
      unanswered--;
      scope.end();
      onAnswer.accept(answer);
    }

    private void failed(Failure failure) {
      flight.end();
      if (isInFlight && !failure.mayBeApplied()) {
        unanswered--;
      }
      if (failure.meaning() == Failure.Meaning.FINAL || failure.mayBeApplied() && !mayRepeat) {
        scope.end();
        onFailure.accept(failure.toException());
      } else if (!turn.hasEnded()) {
        turn.end();
        long wait = backoff.after(failure, link, token, scope);
        var pause = method == Methods.RENEW
            ? router.afterPatience(scope, () -> router.patience.hurried(wait), Call.this::attempt)
            : scope.after(wait, Call.this::attempt);
        if (failure.meaning() == Failure.Meaning.OVERLOADED) {
          // A hint binds only the node that gave it.
          router.moved.once(pause, () -> router.withLink(pause, next -> {
            if (!next.node.equals(link.node)) {
              pause.end();
              scope.after(Time.jitter(Backoff.LONGEST_PAUSE), Call.this::attempt);
            }
          }));
        }
      }
    }
  }
}
