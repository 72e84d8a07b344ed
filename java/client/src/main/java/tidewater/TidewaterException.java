package tidewater;

/** A call that failed. Its kind says whether it may have been applied. */
public final class TidewaterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Only after {@link #OUTCOME_UNKNOWN} may the call have changed anything. */
  public enum Kind {
    /** The write may be applied, now or later. Read to find out, or repeat it under a condition. */
    OUTCOME_UNKNOWN,
    /** No node took the call in time. Try again later. */
    UNAVAILABLE,
    /** The cluster rejected the call, as for a wrong password or a missing permission. */
    REJECTED,
    /** The store is full, or a tenant is at its limit. */
    OUT_OF_ROOM,
    /** The session has ended. Open a new one. */
    SESSION_LOST,
    /** The lock has ended, for good. */
    FENCED,
    /** A key without a lease blocks the lock's queue. Delete the key that the message names. */
    PLAIN_KEY,
    /** The client or the instance has been closed. */
    CLOSED
  }

  private final Kind kind;

  public TidewaterException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
