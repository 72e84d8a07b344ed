package tidewater.internal;

import java.util.ArrayDeque;
import java.util.Queue;

/** Lets only so much work go on at a time, in the order of its arrival. */
final class Places {
  private final Queue<Runnable> line = new ArrayDeque<>();
  private int free;
  private boolean isAdmitting;

  Places(int count) {
    free = count;
  }

  /** Runs a step once there is a place, which is then taken until the scope ends. */
  void take(Scope work, Runnable step) {
    line.add(() -> {
      if (!work.hasEnded()) {
        free--;
        work.onEnd(() -> {
          free++;
          admit();
        });
        step.run();
      }
    });
    admit();
  }

  /** Work that ends at once would otherwise nest as deeply as the line is long. */
  private void admit() {
    if (!isAdmitting) {
      isAdmitting = true;
      try {
        while (free > 0 && !line.isEmpty()) {
          line.remove().run();
        }
      } finally {
        isAdmitting = false;
      }
    }
  }
}
