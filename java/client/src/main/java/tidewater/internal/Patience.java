package tidewater.internal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The one budget for whatever a client does beyond its work, and the waits that are made of it.
 *
 * <p>Each probe, knock, failed dial or move doubles it, and only answers bring it down again. So
 * trouble makes a fleet quieter, and cannot feed itself.
 */
final class Patience {
  private static final long LEAST = 100 * Time.MILLISECOND;
  private static final long MOST = 3200 * Time.MILLISECOND;
  /** Up to this, advice to move is taken at once. */
  private static final long EAGER = 400 * Time.MILLISECOND;
  private static final long LONGEST_PACE = 800 * Time.MILLISECOND;
  private static final long LONGEST_ROUND_TRIP = 400 * Time.MILLISECOND;
  private static final int REFILLS_PER_LOAN = 10;
  private static final int HASTY_PER_LOAN = 8;
  private static final int REFILLS_PER_HASTY = 2;
  /** A dial that has shown no sign of life for this long has had the whole patience. */
  static final long LONGEST_SILENCE = 2 * MOST;

  /** From 1 to 1.25, so that clients that began to wait together do not act together. */
  private final double spread;
  /** The TTLs of the sessions that have gone unrenewed for half of theirs. */
  private final List<Long> lateTtls = new ArrayList<>();
  private long span = LEAST;
  private long refilledAt;
  private boolean wasServed;
  /** The refills until the next loan. */
  private int owed;
  /** How many more dials a late session may make without waiting for any sign from the last. */
  private int hasty;
  /** The quickest answer on the present path, or 0. */
  private long roundTrip;

  /** Takes a random number from 0 to 1. */
  Patience(double random, long now) {
    spread = 1 + random / 4;
    refilledAt = now;
  }

  void spend() {
    span = Math.min(2 * span, MOST);
  }

  /** At most once a second, since a move brings many answers and must not pay for itself. */
  void refill(long now) {
    wasServed = true;
    if (now - refilledAt >= Time.SECOND) {
      span = Math.max(span - span / 10, LEAST);
      refilledAt = now;
      owed = Math.max(owed - 1, 0);
    }
  }

  void noteRoundTrip(long taken) {
    roundTrip = Math.min(taken, roundTrip == 0 ? LONGEST_ROUND_TRIP : roundTrip);
  }

  void forgetRoundTrip() {
    roundTrip = 0;
  }

  /** Lends patience once. Waits that stayed short would feed the overload that made it late. */
  void beginHurry(long ttl) {
    span = Math.max(Math.min(span, ttl / (owed == 0 ? 32 : 4)), LEAST);
    hasty = owed == 0 ? HASTY_PER_LOAN : hasty;
    owed = owed == 0 ? REFILLS_PER_LOAN : owed;
    lateTtls.add(ttl);
  }

  void endHurry(long ttl) {
    lateTtls.remove(Long.valueOf(ttl));
  }

  boolean isHurried() {
    return !lateTtls.isEmpty();
  }

  /** Any search has one hasty dial. */
  void beginSearch() {
    hasty = Math.max(hasty, 1);
  }

  boolean allowsHaste() {
    return isHurried() && hasty > 0;
  }

  void spendHaste() {
    hasty--;
    owed += REFILLS_PER_HASTY;
  }

  /** Pays for a move from what is left of a late session's loan, if it can. */
  boolean borrowMove() {
    if (!isHurried() || hasty <= 1) {
      return false;
    }
    spendHaste();
    return true;
  }

  /** The time from one dial to a hasty one. */
  long stride() {
    return Math.max(Collections.min(lateTtls) / 32, LEAST) + 4 * roundTrip;
  }

  long span() {
    return span;
  }

  /** The wait for a sign of life. */
  long shortWait() {
    return shortWait(span);
  }

  /** The same for a probe or a knock that was sent with an earlier patience. */
  long shortWait(long earlier) {
    return Math.min(earlier, span) + 2 * roundTrip;
  }

  /** The same for a dial, which a late session soon passes over, whatever the patience. */
  long quickWait(long earlier) {
    return shortWait(Math.max(hurried(earlier), LEAST));
  }

  /** The least time between two dials that a node accepts. */
  long pace() {
    return hurried(Math.min(span, LONGEST_PACE));
  }

  /** The wait at a node that is known to be alive. */
  long longWait() {
    return spreadOut(10 * span);
  }

  long hurried(long wait) {
    return isHurried() ? Math.min(wait, Collections.min(lateTtls) / 16) : wait;
  }

  /** For a long wait that may keep a late session from a node that would renew it. */
  long hurriedLong(long wait) {
    return spreadOut(isHurried() ? Math.min(wait, Collections.min(lateTtls) / 4) : wait);
  }

  long spreadOut(long wait) {
    return (long) (wait * spread);
  }

  /** Whether to look for another node than a live one that does not serve. */
  boolean allowsMove(long sinceLastDial, boolean hasNoLeader) {
    if (hasNoLeader && isHurried()) {
      return span < MOST || sinceLastDial >= hurriedLong(10 * span);
    }
    // A client that has yet to be served may spend its whole budget.
    return span <= EAGER || !wasServed && span < MOST || sinceLastDial >= longWait();
  }
}
