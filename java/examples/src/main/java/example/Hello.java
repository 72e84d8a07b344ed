package example;

import java.time.Duration;
import tidewater.Client;
import tidewater.Config;
import tidewater.Plan;
import tidewater.Range;

/** The example of docs/java.md. Its argument is the endpoints. */
public class Hello {
  public static void main(String[] args) throws InterruptedException {
    var peers = Range.service("payments");
    var plan = new Plan(Duration.ofSeconds(8))
                   .register("payments", "host-7", "10.0.0.7:8080")
                   .follow(peers)
                   .election("/election/payments", "host-7");
    try (var client = new Client(new Config(args[0])); var instance = client.join(plan)) {
      instance.view(peers).onChange(snapshot -> System.out.println("peers " + snapshot.values()));
      instance.candidacy("/election/payments").lead(grant -> {
        for (int batch = 1; batch <= 3 && grant.isHeld(); batch++) {
          grant.put("/settled", "batch " + batch); // Applied only while this instance leads.
          System.out.println("settled " + batch + " with token " + grant.token());
          grant.awaitEnd(Duration.ofSeconds(1));
        }
      });
    }
  }
}
