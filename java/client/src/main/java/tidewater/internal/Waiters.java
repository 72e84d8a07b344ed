package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A session's claims that await admission. Of those in one queue only the oldest polls, since none
 * is admitted before it. So a crowd of threads keeps one stream open, and not one each.
 */
final class Waiters {
  private final Map<ByteString, TreeMap<Long, Scope>> waitsByQueue = new HashMap<>();

  /** Counts a claim as waiting until the scope ends. */
  void add(ByteString queue, long token, Scope waiting) {
    var waits = waitsByQueue.computeIfAbsent(queue, none -> new TreeMap<>());
    waits.put(token, waiting);
    waiting.onEnd(() -> {
      waits.remove(token);
      if (waits.isEmpty()) {
        waitsByQueue.remove(queue);
      }
    });
  }

  /** Runs a step once no older claim waits. The scope must end with the claim's own wait. */
  void whenOldest(ByteString queue, long token, Scope scope, Runnable step) {
    var older = waitsByQueue.get(queue).lowerEntry(token);
    if (older == null) {
      step.run();
    } else {
      scope.onOutliving(
          older.getValue(), () -> scope.execute(() -> whenOldest(queue, token, scope, step)));
    }
  }
}
