package tidewater.internal;

/** Tells whether a stream is bringing much data. To begin again would then only lose time. */
final class Download {
  /** More than a short reply has, and less than the narrowest link brings in {@link #STALL}. */
  private static final long STEP_BYTES = 16 << 10;
  private static final long STALL = 2 * Time.SECOND;

  private long bytes;
  private long advancedAt = Time.now() - STALL;

  /** May be called from any thread. */
  synchronized void count(long more) {
    bytes += more;
    if (bytes >= STEP_BYTES) {
      bytes = 0;
      advancedAt = Time.now();
    }
  }

  /** Runs a step at once, or when the data has stopped coming. */
  void whenIdle(Scope scope, Runnable step) {
    long left = untilStalled();
    if (left > 0) {
      scope.after(left, () -> whenIdle(scope, step));
    } else {
      step.run();
    }
  }

  boolean isActive() {
    return untilStalled() > 0;
  }

  private synchronized long untilStalled() {
    return STALL - Time.since(advancedAt);
  }
}
