package tidewater.internal;

import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tidewater.wire.AuthenticateRequest;

/** A link's token. Its calls share one attempt to log in, since each costs the node a slow hash. */
final class Login {
  private static final String NOT_ENABLED = "etcdserver: authentication is not enabled";

  private final Link link;
  private final Router router;
  private final Settings settings;
  private final Signal finished = new Signal();
  private boolean isInProgress;
  /** At most one of these two is set. */
  private String token;
  private Failure failure;

  Login(Link link, Router router) {
    this.link = link;
    this.router = router;
    settings = router.settings;
    token = settings.user() == null ? "" : null;
  }

  void withToken(Scope scope, Consumer<String> onToken, Consumer<Failure> onFailure) {
    if (token != null) {
      onToken.accept(token);
    } else if (failure != null) {
      onFailure.accept(failure);
    } else {
      finished.once(scope, () -> withToken(scope, onToken, onFailure));
      if (!isInProgress) {
        begin();
      }
    }
  }

  void forget(String expired) {
    if (expired.equals(token)) {
      token = null;
    }
  }

  private void begin() {
    isInProgress = true;
    var request = AuthenticateRequest.newBuilder().setName(settings.user());
    CompletableFuture
        .supplyAsync(() -> request.setPassword(settings.password().get()).build(), Loop.CALLBACKS)
        .whenCompleteAsync(this::send, link.use);
  }

  private void send(AuthenticateRequest request, Throwable noPassword) {
    if (noPassword == null) {
      link.send(link.use, Methods.LOG_IN, request, "", 0, new Download(),
          reply -> finish(reply.getToken()), this::fail);
    } else {
      var status = Status.UNAUTHENTICATED.withDescription("cannot get the password");
      fail(Failure.of(status.withCause(noPassword), new Metadata(), false));
    }
  }

  private void fail(Failure cause) {
    if (cause.toString().equals(NOT_ENABLED)) {
      finish("");
      return;
    }
    boolean isRejected = cause.meaning() == Failure.Meaning.FINAL;
    // The password may have been changed, and the new one be on its way.
    failure = cause.unsent(
        isRejected && router.hasLoggedIn ? Failure.Meaning.LOGIN_REFUSED : cause.meaning());
    link.use.after(isRejected ? Time.SECOND : 0, () -> failure = null);
    if (isRejected) {
      link.entrance.meet(Entrance.UNKNOWN);
    }
    finish(null);
  }

  private void finish(String granted) {
    token = granted;
    router.hasLoggedIn |= granted != null;
    isInProgress = false;
    finished.fire();
  }
}
