import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import tidewater.Client;
import tidewater.Config;
import tidewater.Entry;
import tidewater.Instance;
import tidewater.Plan;
import tidewater.Range;
import tidewater.TidewaterException;

/** Writes, views and takes a lock. tests/go/internal/witness describes and checks its reports. */
public class Witness {
  static final int RANGES = 16, WRITERS = 4, STEPS_IN_A_HOLD = 25;
  static final long STEP_MILLIS = 40, VIEW_INTERVAL_MILLIS = 250;
  static final Duration TTL = Duration.ofSeconds(3);

  public static void main(String[] args) throws InterruptedException {
    var config =
        new Config(args[1]).fixedEndpoints().staleAfter(TTL).timeout(TTL).ca(Path.of(args[2]));
    var client = new Client(config.certificate(Path.of(args[3]), Path.of(args[4])));
    IntStream.range(0, WRITERS)
        .forEach(n -> Believer.inBackground(() -> write(client, args[0] + "-" + n)));
    var ranges = IntStream.range(0, RANGES).mapToObj(index -> Range.prefix(prefix(index)));
    var instance = client.join(new Plan(TTL).follow(ranges.toArray(Range[] ::new)));
    Believer.inBackground(() -> view(instance));
    for (;; Thread.sleep(STEP_MILLIS)) {
      try (var grant = instance.session().lock("lock")) {
        for (int step = 0; step < STEPS_IN_A_HOLD; step++, Thread.sleep(STEP_MILLIS)) {
          long before = System.nanoTime();
          if (grant.isHeld()) {
            report("held", Map.of("Revision", grant.token(), "Before", before));
          }
        }
      } catch (TidewaterException failure) {
        System.err.println(failure);
      }
    }
  }

  static String prefix(int index) {
    return "data/" + index + "/";
  }

  static Void write(Client client, String writer) throws InterruptedException {
    for (int n = 0;; n++, Thread.sleep(STEP_MILLIS)) {
      var value = writer + "-" + n;
      long revision;
      try {
        revision = client.put(prefix(n % RANGES) + writer, value);
      } catch (TidewaterException failure) {
        revision = failure.kind() == TidewaterException.Kind.OUTCOME_UNKNOWN ? -1 : 0;
      }
      report("wrote", Map.of("Range", n % RANGES, "Value", value, "Revision", revision));
    }
  }

  static Void view(Instance instance) throws InterruptedException {
    for (;; Thread.sleep(VIEW_INTERVAL_MILLIS)) {
      for (int index = 0; index < RANGES; index++) {
        long before = System.nanoTime();
        var shown = instance.view(Range.prefix(prefix(index))).snapshot();
        var revisions = shown.entries().values().stream().map(Entry::modRevision).toList();
        report("showed",
            Map.of("Range", index, "Before", before, "Revision", shown.revision(), "ModRevisions",
                revisions, "Age", shown.age().toNanos(), "IsFresh", !shown.isStale()));
      }
    }
  }

  static void report(String kind, Map<String, Object> fields) {
    var report = new HashMap<>(fields);
    report.putAll(Map.of("Kind", kind, "After", System.nanoTime()));
    System.out.println(Believer.json(report));
  }
}
