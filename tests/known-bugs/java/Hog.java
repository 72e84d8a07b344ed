package cases;

import java.time.Duration;
import tidewater.*;

/**
 * A service whose requests fill the heap, fail with OutOfMemoryError, and let go. URL ID REQUESTS
 * MOST_BLOCKS
 */
public class Hog {
  static volatile Object[] kept;

  public static void main(String[] args) throws Exception {
    var client = new Client(new Config(args[0]));
    var config = Range.prefix("/config/");
    var instance = client.join(
        new Plan(Duration.ofSeconds(4)).register("s", args[1], "10.0.0.1:80").follow(config));
    int requests = Integer.parseInt(args[2]), most = Integer.parseInt(args[3]);
    Thread.sleep(3000);
    for (int request = 0; request < requests; request++) {
      try {
        for (int n = 0; n < most; n++) {
          kept = new Object[] {kept, new byte[200]};
        }
        kept = null;
      } catch (OutOfMemoryError failed) {
        kept = null;
      }
      Thread.sleep(100);
    }
    System.out.println("> done");
    System.in.read();
    var view = instance.view(config).snapshot();
    System.out.println("> view " + view.entries().size() + " " + view.isStale() + " "
        + view.age().toMillis() + " " + instance.registration());
  }
}
