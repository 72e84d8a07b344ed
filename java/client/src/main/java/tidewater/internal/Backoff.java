package tidewater.internal;

/** One run of failed attempts: when to try again, and when to move. */
final class Backoff {
  private static final long FIRST_PAUSE = 25 * Time.MILLISECOND;
  static final long LONGEST_PAUSE = 400 * Time.MILLISECOND;
  private static final long PATIENCE_WITH_LOAD = Time.SECOND;
  /** This outlasts an election, in which all nodes are alike. */
  private static final long PATIENCE_WITH_NO_LEADER = 2 * Time.SECOND;
  private static final long NEVER = Long.MAX_VALUE;

  private final Router router;
  private int failures;
  private Link refusedOn;
  private long refusedSince;

  Backoff(Router router) {
    this.router = router;
  }

  /** Acts on a failure that is not final, and returns the pause before the next attempt. */
  long after(Failure failure, Link link, String token, Scope work) {
    if (refusedOn != link) {
      refusedOn = link;
      refusedSince = Time.now();
    }
    boolean hasOthers = router.nodes.hasGivenOtherThan(link.node);
    switch (failure.meaning()) {
      case LOGIN_EXPIRED -> link.login.forget(token);
      case STOPPING -> router.leave(link, failure.toString());
      case NODE_FAILED -> adviseAfter(0, failure, work);
      case NO_LEADER ->
        adviseAfter(router.patience.hurried(PATIENCE_WITH_NO_LEADER), failure, work);
      case SLOW -> adviseAfter(hasOthers ? 0 : NEVER, failure, work);
      case OVERLOADED -> adviseAfter(hasOthers ? PATIENCE_WITH_LOAD : NEVER, failure, work);
      case LOGIN_REFUSED, TENANT_LIMITED, FINAL -> router.note(link, failure.toString());
    }
    long pause = Time.jitter(Time.doubled(FIRST_PAUSE, failures++, LONGEST_PAUSE));
    return Math.max(pause, failure.hint());
  }

  private void adviseAfter(long patience, Failure failure, Scope work) {
    router.note(refusedOn, failure.toString());
    if (Time.since(refusedSince) + failure.hint() >= patience) {
      router.advise(refusedOn, failure.toString(), work, failure.hasNoLeader());
    }
  }
}
