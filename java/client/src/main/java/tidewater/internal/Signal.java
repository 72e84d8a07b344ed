package tidewater.internal;

import java.util.LinkedHashMap;
import java.util.Map;

/** Something that work on the loop can wait for. */
public final class Signal {
  private final Map<Scope, Runnable> waiters = new LinkedHashMap<>();

  /** Runs the step at the next firing, unless the scope has ended. */
  public void once(Scope scope, Runnable step) {
    var wait = scope.child();
    waiters.put(wait, step);
    wait.onEnd(() -> waiters.remove(wait));
  }

  public void fire() {
    new LinkedHashMap<>(waiters).forEach((wait, step) -> {
      if (!wait.hasEnded()) {
        wait.end();
        step.run();
      }
    });
  }
}
