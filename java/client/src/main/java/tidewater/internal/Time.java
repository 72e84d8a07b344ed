package tidewater.internal;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The clock, and spans in nanoseconds, for any thread. */
public final class Time {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1000 * MILLISECOND;

  static volatile Uptime uptime = new Uptime("/proc/uptime");

  /** How far the uptime is known to be ahead of System.nanoTime, which stops in a suspend. */
  private static final AtomicLong LEAD =
      new AtomicLong(uptime.read().orElse(0) - System.nanoTime());

  private Time() {}

  /** It counts the suspends that have been noted. */
  static long now() {
    return System.nanoTime() + LEAD.get();
  }

  /** A delay between the two readings only understates the lead, so the greatest is the truest. */
  static void noteSuspends() {
    uptime.read().ifPresent(up -> LEAD.accumulateAndGet(up - System.nanoTime(), Math::max));
  }

  public static long since(long moment) {
    return now() - moment;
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
