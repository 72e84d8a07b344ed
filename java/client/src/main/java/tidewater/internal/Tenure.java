package tidewater.internal;

import java.util.concurrent.CompletableFuture;

/** One unbroken hold of a claim. Its public methods are for any thread. */
public final class Tenure {
  public final Claim claim;
  public final CompletableFuture<Void> ended = new CompletableFuture<>();

  private final Scope scope;
  private final Roll.Vigil vigil;
  private Scope timer;

  Tenure(Claim claim, Sighting place) {
    this.claim = claim;
    scope = claim.life.child();
    scope.onEnd(() -> ended.complete(null));
    vigil = claim.lease.roll.keepOwn(scope, claim.key, place,
        kv -> claim.lease.owns(kv) && kv.getCreateRevision() == claim.token(), claim::withdraw);
    scope.afterFailures(this::endOnDoubt);
    endOnDoubt();
  }

  /** Reads the clock, so it is right even just after a pause. Once it is false, it stays so. */
  public boolean isHeld() {
    if (vigil.untilDoubt() <= 0) {
      end();
    }
    return !ended.isDone();
  }

  /** Ends the hold, and keeps the claim's place. */
  public void end() {
    if (ended.complete(null)) {
      scope.execute(scope::end);
    }
  }

  private void endOnDoubt() {
    if (isHeld()) {
      // Timers do not count a suspend.
      if (timer != null) {
        timer.end();
      }
      timer = scope.after(Math.min(vigil.untilDoubt(), Time.SECOND), this::endOnDoubt);
    }
  }
}
