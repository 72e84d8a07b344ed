package tidewater;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** An instance's calls of lead and assign that have yet to return. For any thread. */
final class Duties {
  private final Set<Duty> running = ConcurrentHashMap.newKeySet();

  /** Counts a call that is made on this thread. */
  Duty begin() {
    var duty = new Duty();
    duty.threads.add(Thread.currentThread());
    running.add(duty);
    return duty;
  }

  /** Completes when those that are running now have ended. */
  CompletableFuture<Void> ended() {
    return CompletableFuture.allOf(
        running.stream().map(duty -> duty.ended).toArray(CompletableFuture<?>[] ::new));
  }

  /** Runs a wait for the duties. A duty cannot wait for itself, so it does that at its end. */
  void await(Runnable wait) {
    running.stream()
        .filter(duty -> duty.threads.contains(Thread.currentThread()))
        .findAny()
        .ifPresentOrElse(own -> own.putOff = wait, wait);
  }

  final class Duty {
    /** The caller's thread, and those that are doing its work. */
    final Set<Thread> threads = ConcurrentHashMap.newKeySet();

    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile Runnable putOff;

    void end() {
      running.remove(this);
      ended.complete(null);
      if (putOff != null) {
        await(putOff);
      }
    }
  }
}
