package cases;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import tidewater.*;

/**
 * Holds locks, does other work as its input says, and counts the grants that end. Arguments:
 * ENDPOINTS CLIENTS LOCKS TTL [CA CERT KEY].
 */
public class Holders {
  public static void main(String[] args) throws Exception {
    var ttl = Duration.ofSeconds(Long.parseLong(args[3]));
    var config = new Config(args[0]);
    if (args.length > 4) {
      config.ca(Path.of(args[4])).certificate(Path.of(args[5]), Path.of(args[6]));
    }
    var grants = new ArrayList<Grant>();
    var clients = new ArrayList<Client>();
    var sessions = new ArrayList<Session>();
    for (int number = 0; number < Integer.parseInt(args[1]); number++) {
      clients.add(new Client(config));
      sessions.add(clients.get(number).session(ttl));
      var asked = new ArrayList<CompletableFuture<Grant>>();
      for (int lock = 0; lock < Integer.parseInt(args[2]); lock++) {
        asked.add(sessions.get(number).lockAsync(
            System.getProperty("under", "/held/") + number + "-" + lock));
      }
      asked.forEach(one -> grants.add(one.join()));
    }
    var client = clients.get(0);
    var session = sessions.get(0);
    var outcomes = new ConcurrentSkipListMap<String, Integer>();
    var views = new ArrayList<View>();
    var input = new BufferedReader(new InputStreamReader(System.in));
    System.out.println("> holding");
    for (String line; (line = input.readLine()) != null;) {
      var words = line.split(" ");
      for (int count = Integer.parseInt(words[1]), next = 0; next < count; next++) {
        int number = next;
        switch (words[0]) {
          case "readers", "waiters", "line", "permits" ->
            (switch (words[0]) {
              case "readers" -> session.readLock("/held/0-" + number).acquireAsync();
              case "waiters" -> session.lockAsync("/held/0-" + number);
              case "line" -> session.lockAsync("/line");
              default -> session.semaphore("/permits", 10).acquireAsync();
            })
                .thenAccept(Grant::close)
                .handle(
                    (none, failure) -> outcomes.merge(words[0] + " " + failure, 1, Integer::sum));
          case "views" -> views.add(client.view(Range.prefix(words[2].replace("#", "" + number))));
          case "look" ->
            System.out.println("> ended " + grants.stream().filter(one -> !one.isHeld()).count()
                + " stale " + views.stream().filter(one -> one.snapshot().isStale()).count()
                + " session lost " + session.hasEnded());
          case "release" -> grants.forEach(Grant::close);
          case "writers" ->
            new Thread(() -> {
              while (true) {
                try {
                  client.put("/data/" + number, new byte[Integer.parseInt(words[2])]);
                  outcomes.merge("put", 1, Integer::sum);
                } catch (InterruptedException | TidewaterException failure) {
                  outcomes.merge(failure.getMessage().replaceAll("[0-9]", ""), 1, Integer::sum);
                }
              }
            }).start();
          default -> {
            int ended = 0, lost = 0;
            for (var each = grants.listIterator(); each.hasNext();) {
              var grant = each.next();
              ended += grant.isHeld() ? 0 : 1;
              try {
                each.set(grant.resume());
              } catch (TidewaterException failure) {
                each.remove();
                lost++;
              }
            }
            long stale = views.stream().filter(one -> one.snapshot().isStale()).count();
            System.out.println(
                "> ended " + ended + " lost " + lost + " stale " + stale + " " + outcomes);
          }
        }
      }
    }
  }
}
