import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import tidewater.Client;
import tidewater.Config;
import tidewater.Grant;
import tidewater.Plan;
import tidewater.Range;
import tidewater.Session;
import tidewater.View;

/** The Java client's timer. scripts/bench-calls.py has the protocol. */
public class Timer {
  private static final Duration TTL = Duration.ofSeconds(30);
  private static View view;

  public static void main(String[] args) throws InterruptedException {
    try (var client = new Client(new Config(args[0])); var session = client.session(TTL)) {
      var input = new Scanner(System.in);
      while (input.hasNext()) {
        System.out.println(answer(client, session, input.next(), input.next(), input.nextInt()));
      }
    }
  }

  private static long answer(Client client, Session session, String verb, String key, int number)
      throws InterruptedException {
    switch (verb) {
      case "put":
        client.put(key, "v".repeat(number));
        return 0;
      case "get":
        return client.get(key).orElseThrow().value().length();
      case "lock":
        try (var grant = session.lock(key)) {
          return grant.token();
        }
      case "permit":
        try (var grant = session.semaphore(key, number).acquire()) {
          return grant.token();
        }
      case "hold":
        var grants = new LinkedHashMap<Long, Grant>();
        for (int n = 0; n < number; n++) {
          var grant = session.lock(key + n);
          grants.put(grant.token(), grant);
        }
        grants.values().forEach(Grant::close);
        return grants.size();
      case "join":
        var plan = new Plan(TTL);
        for (int n = 0; n < number; n++) {
          plan = plan.register(key, Integer.toString(n), "127.0.0.1:80");
        }
        client.join(plan);
        return 0;
      case "view":
        view = client.view(Range.prefix(key));
        return view.snapshot().entries().size();
      case "follow":
        var reached = new CountDownLatch(1);
        view.onChange(snapshot -> {
          if (snapshot.entries().size() == number) {
            reached.countDown();
          }
        });
        reached.await();
        view.close();
        return number;
      default:
        throw new IllegalArgumentException(verb);
    }
  }
}
