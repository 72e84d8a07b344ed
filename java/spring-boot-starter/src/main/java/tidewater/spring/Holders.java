package tidewater.spring;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewater.Grant;

/** The threads that have locked one of a registry's locks, and not unlocked it. */
final class Holders {
  /** Nothing tells of a thread's death. */
  private static final long POLL_MILLIS = 100;

  private final Map<Grant, Thread> threads = new HashMap<>();
  private boolean isClosed;

  /** Counts the calling thread as the grant's holder, unless this is closed. */
  synchronized boolean add(Grant grant) {
    if (!isClosed) {
      threads.put(grant, Thread.currentThread());
    }
    return !isClosed;
  }

  synchronized void remove(Grant grant) {
    threads.remove(grant);
    notifyAll();
  }

  /** Takes no more holders. Returns whether it was open. */
  synchronized boolean close() {
    boolean wasOpen = !isClosed;
    isClosed = true;
    return wasOpen;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  /** Returns whether every holder has unlocked or died within the limit. */
  synchronized boolean awaitNoneAlive(Duration limit) throws InterruptedException {
    long began = System.nanoTime();
    while (threads.values().stream().anyMatch(Thread::isAlive)) {
      if (limit.minusNanos(System.nanoTime() - began).isNegative()) {
        return false;
      }
      wait(POLL_MILLIS);
    }
    return true;
  }

  synchronized List<Grant> grants() {
    return List.copyOf(threads.keySet());
  }
}
