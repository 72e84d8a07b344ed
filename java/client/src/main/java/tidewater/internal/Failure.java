package tidewater.internal;

import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import java.util.Set;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;

/**
 * What a failed attempt says about its request and its node.
 *
 * @param hint how long the node wants to be left alone, or 0
 */
record Failure(Meaning meaning, Status status, long hint, boolean mayBeApplied) {
  enum Meaning {
    FINAL,
    LOGIN_EXPIRED,
    LOGIN_REFUSED,
    NO_LEADER,
    OVERLOADED,
    TENANT_LIMITED,
    STOPPING,
    SLOW,
    NODE_FAILED
  }

  private static final Metadata.Key<String> HINT = Headers.key("grpc-retry-pushback-ms");
  private static final Metadata.Key<String> LIMITED = Headers.key("tidewater-limited");
  private static final String NO_LEADER = "etcdserver: no leader";
  private static final Set<String> REFUSALS = Set.of("there is no connection available",
      "tidewater: this cluster is superseded by a restored one that the client has used",
      "etcdserver: rpc not supported for learner");
  private static final Set<String> EXPIRED_LOGINS = Set.of("etcdserver: invalid auth token",
      "etcdserver: revision of auth store is old", "etcdserver: user name is empty");
  private static final Set<Status.Code> BREAKS = Set.of(Status.Code.UNAVAILABLE,
      Status.Code.UNKNOWN, Status.Code.INTERNAL, Status.Code.CANCELLED,
      Status.Code.DEADLINE_EXCEEDED, Status.Code.ABORTED, Status.Code.DATA_LOSS);

  static Failure of(Status status, Metadata trailers, boolean canLogIn) {
    var text = Objects.toString(status.getDescription(), "");
    long hint = hintIn(trailers);
    boolean isBusy = text.equals("etcdserver: too many requests");
    if (text.equals(NO_LEADER)) {
      // A node that knows itself to be cut off says so with a hint, which is not about its load.
      var meaning = trailers.containsKey(HINT) ? Meaning.NODE_FAILED : Meaning.NO_LEADER;
      return new Failure(meaning, status, 0, false);
    }
    if (isBusy || REFUSALS.contains(text)) {
      if (trailers.containsKey(LIMITED)) {
        return new Failure(Meaning.TENANT_LIMITED, status, hint, false);
      }
      var meaning = isBusy || hint > 0 ? Meaning.OVERLOADED : Meaning.STOPPING;
      return new Failure(meaning, status, hint, false);
    }
    if (canLogIn && EXPIRED_LOGINS.contains(text)) {
      return new Failure(Meaning.LOGIN_EXPIRED, status, 0, false);
    }
    // gRPC gives some of HTTP/2's resets the code of a rejection.
    if (BREAKS.contains(status.getCode()) || text.contains("HTTP/2 error code: ")) {
      boolean isSlow = text.startsWith("tidewater: this node or its network is slow");
      return new Failure(isSlow ? Meaning.SLOW : Meaning.NODE_FAILED, status, 0, true);
    }
    boolean wasApplied = text.startsWith("tidewater: the request was applied");
    return new Failure(Meaning.FINAL, status, 0, wasApplied);
  }

  /** A watch is cancelled with a text, which may have the form that Go gives a status. */
  static Failure ofWatch(String reason, boolean canLogIn) {
    var text = reason.replaceFirst("^rpc error: code = \\w+ desc = ", "");
    var failure = of(Status.FAILED_PRECONDITION.withDescription(text), new Metadata(), canLogIn);
    // It has no room for a hint, so a refusal does not show that the node is stopping.
    boolean isRefusal = failure.meaning == Meaning.STOPPING;
    return isRefusal ? new Failure(Meaning.OVERLOADED, failure.status, 0, false) : failure;
  }

  private static long hintIn(Metadata trailers) {
    var millis = trailers.get(HINT);
    boolean isNumber = millis != null && millis.matches("[0-9]{1,9}");
    return isNumber ? Math.min(Long.parseLong(millis) * Time.MILLISECOND, 60 * Time.SECOND) : 0;
  }

  boolean hasNoLeader() {
    return NO_LEADER.equals(status.getDescription());
  }

  /** The failure of a login, as that of a call which waited for it. */
  Failure unsent(Meaning forTheCall) {
    return new Failure(forTheCall, status, hint, false);
  }

  TidewaterException toException() {
    if (mayBeApplied) {
      return new TidewaterException(Kind.OUTCOME_UNKNOWN, toString());
    }
    if ("etcdserver: requested lease not found".equals(status.getDescription())) {
      return new TidewaterException(Kind.SESSION_LOST, toString());
    }
    if (status.getCode() == Status.Code.UNIMPLEMENTED) {
      return new TidewaterException(
          Kind.REJECTED, "this call needs Tidewater 0.4 on every node: " + this);
    }
    if (status.getCode() == Status.Code.FAILED_PRECONDITION
        && toString().contains("has no lease")) {
      return new TidewaterException(Kind.PLAIN_KEY, toString());
    }
    boolean isFull = toString().equals("etcdserver: mvcc: database space exceeded")
        || toString().startsWith("tidewater: over the limit of ");
    return new TidewaterException(isFull ? Kind.OUT_OF_ROOM : Kind.REJECTED, toString());
  }

  @Override
  public String toString() {
    var text = Objects.toString(status.getDescription(), status.getCode().name());
    return status.getCause() == null ? text : text + ": " + status.getCause().getMessage();
  }
}
