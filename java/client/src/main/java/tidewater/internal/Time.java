package tidewater.internal;

import java.util.concurrent.ThreadLocalRandom;

/** Spans in nanoseconds, for any thread. */
public final class Time {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1000 * MILLISECOND;

  private Time() {}

  public static long since(long moment) {
    return System.nanoTime() - moment;
  }

  static int millis(long span) {
    return Math.toIntExact(span / MILLISECOND);
  }

  /** From three quarters of the span to all of it, so that a fleet does not act in step. */
  public static long jitter(long span) {
    return span - ThreadLocalRandom.current().nextLong(span / 4 + 1);
  }

  /** The first span, doubled so many times, up to the longest. */
  public static long doubled(long first, int times, long longest) {
    return Math.min(first << Math.min(times, 10), longest);
  }
}
