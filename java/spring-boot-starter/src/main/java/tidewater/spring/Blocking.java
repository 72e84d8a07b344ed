package tidewater.spring;

/** A call of the client, for those of Spring's interfaces that allow no checked exception. */
@FunctionalInterface
interface Blocking<T> {
  T call() throws InterruptedException;

  static <T> T unchecked(Blocking<T> work) {
    try {
      return work.call();
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for Tidewater", interrupt);
    }
  }

  /** Starts again after an interrupt, and keeps it for the caller. */
  static <T> T uninterruptibly(Blocking<T> work) {
    boolean wasInterrupted = Thread.interrupted();
    try {
      while (true) {
        try {
          return work.call();
        } catch (InterruptedException interrupt) {
          wasInterrupted = true;
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
