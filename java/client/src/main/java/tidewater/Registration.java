package tidewater;

/** Whether those who follow an instance's keys see them, from the best case to the worst. */
public enum Registration {
  /** Every key is there. */
  LISTED,
  /** The session has not been renewed in time, or the keys not read, so they may be gone. */
  IN_DOUBT,
  /** A key or the session is gone. Unless it has left, the instance is registering again. */
  UNLISTED,
  /** Another process has put one of the keys. The instance takes it back when that one leaves. */
  REPLACED
}
