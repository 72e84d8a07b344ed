import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.logging.LogManager;
import java.util.stream.Collectors;
import tidewater.Client;
import tidewater.Config;
import tidewater.Entry;
import tidewater.Grant;
import tidewater.Instance;
import tidewater.Plan;
import tidewater.Range;
import tidewater.Registration;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;

/**
 * The Java client's subject in tests/go/beliefs. It stands for election, registers
 * and follows both until SIGTERM, and prints its beliefs, one a line.
 */
public class Believer {
  // These match the test's own.
  static final String ELECTION = "settlement";
  static final String SERVICE = "workers";
  static final Duration TTL = Duration.ofSeconds(3);
  static final long STEP_MILLIS = 50;

  public static void main(String[] args) throws Exception {
    LogManager.getLogManager().reset();
    var name = args[0];
    var client = new Client(
        new Config(System.getenv("TIDEWATER_ENDPOINTS")).fixedEndpoints().staleAfter(TTL));
    var plan = new Plan(TTL).register(SERVICE, name, name).election(ELECTION, name);
    var instance = client.join(plan.follow(Range.service(SERVICE), Range.election(ELECTION)));
    Runtime.getRuntime().addShutdownHook(new Thread(instance::close));
    inBackground(() -> keepShowing(instance, name));
    instance.candidacy(ELECTION).lead(grant -> {
      var writer = inBackground(() -> keepWriting(grant));
      // The step itself cannot be called back.
      for (var began = now(); grant.isHeld(); began = now()) {
        Thread.sleep(STEP_MILLIS);
        report("Acted", Map.of("token", grant.token(), "began", began, "ended", now()));
      }
      writer.get();
    });
  }

  static FutureTask<Void> inBackground(Callable<Void> work) {
    var task = new FutureTask<>(work);
    var thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return task;
  }

  static Void keepWriting(Grant grant) throws InterruptedException {
    for (; grant.isHeld(); Thread.sleep(STEP_MILLIS)) {
      write(grant);
    }
    // As a step that was paused between asking and writing would.
    write(grant);
    return null;
  }

  static void write(Grant grant) throws InterruptedException {
    var sent = now();
    try {
      long revision = grant.put("ledger", "entry");
      report("Wrote", Map.of("token", grant.token(), "sent", sent, "revision", revision));
    } catch (TidewaterException failure) {
      if (failure.kind() == Kind.FENCED) {
        report("Wrote", Map.of("token", grant.token(), "sent", sent));
      } else if (failure.kind() != Kind.OUTCOME_UNKNOWN && failure.kind() != Kind.UNAVAILABLE) {
        throw failure;
      }
    }
  }

  static Void keepShowing(Instance instance, String name) throws InterruptedException {
    while (true) {
      // The time is taken first, so that a pause in between cannot make a view look worse.
      var at = now();
      show(Map.of("Instance", name), at, instance.registration() == Registration.LISTED,
          Map.of(name, name));

      var instances = instance.view(Range.service(SERVICE)).snapshot();
      var byId = instances.entries().values().stream().collect(
          Collectors.toMap(entry -> entry.key().replaceFirst(".*/", ""), Entry::value));
      show("Instances", at, !instances.isStale(), byId);

      var contenders = instance.view(Range.election(ELECTION)).snapshot();
      var leader = contenders.leader().map(key -> Map.of("(leader)", "" + key.createRevision()));
      show("Leader", at, !contenders.isStale(), leader.orElse(Map.of()));
      Thread.sleep(STEP_MILLIS);
    }
  }

  static void show(Object scope, Object at, boolean isSure, Map<String, String> facts) {
    report("Showed",
        isSure ? Map.of("scope", scope, "at", at, "facts", facts)
               : Map.of("scope", scope, "at", at));
  }

  /** On Linux this counts from boot, so all processes agree on it. */
  static Map<String, Long> now() {
    long nanos = System.nanoTime();
    return Map.of("secs", nanos / 1_000_000_000, "nanos", nanos % 1_000_000_000);
  }

  static void report(String kind, Map<String, Object> belief) {
    System.out.println(json(Map.of(kind, belief)));
  }

  /** The test's texts need no escapes. */
  static String json(Object value) {
    if (value instanceof Map<?, ?> map) {
      var fields =
          map.entrySet().stream().map(one -> json(one.getKey()) + ":" + json(one.getValue()));
      return fields.collect(Collectors.joining(",", "{", "}"));
    }
    return value instanceof String ? "\"" + value + "\"" : value.toString();
  }
}
