import java.time.Duration;
import java.util.Scanner;
import tidewater.Client;
import tidewater.Config;
import tidewater.Plan;
import tidewater.Range;

/** Starts an instance for each line that it reads. scripts/bench-join.py describes the lines. */
public class Joiner {
  public static void main(String[] args) {
    var lines = new Scanner(System.in);
    System.out.println("started");
    while (lines.hasNextLine()) {
      var fields = lines.nextLine().split("\t");
      Believer.inBackground(() -> join(args[0], fields));
    }
  }

  static Void join(String endpoints, String[] fields) throws InterruptedException {
    long began = System.nanoTime();
    var plan = new Plan(Duration.ofSeconds(8)).election(fields[3], "");
    for (var key : fields[0].split(" ")) {
      plan = plan.key(key, fields[1]);
    }
    for (var name : fields[2].split(" ")) {
      plan = plan.follow(name.endsWith("/") ? Range.prefix(name) : Range.key(name));
    }
    new Client(new Config(endpoints)).join(plan);
    System.out.println(System.nanoTime() - began);
    return null;
  }
}
