package cases;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import tidewater.*;

/**
 * An instance that does what each line of its input says. Arguments: ENDPOINTS ID TTL
 * [PASSWORD_FILE].
 */
public class Member {
  interface Step {
    void run() throws Exception;
  }

  static void background(String name, Step step) {
    new Thread(() -> {
      try {
        step.run();
        System.out.println("> ended " + name + " returned");
      } catch (Throwable failure) {
        System.out.println("> ended " + name + " threw " + failure);
      }
    }).start();
  }

  public static void main(String[] args) throws Exception {
    var config = new Config(args[0]);
    if (args.length > 3) {
      config.login("root", () -> {
        try {
          return Files.readString(Path.of(args[3]));
        } catch (java.io.IOException failure) {
          throw new java.io.UncheckedIOException(failure);
        }
      });
    }
    var client = new Client(config);
    var instance = client.join(new Plan(Duration.ofSeconds(Long.parseLong(args[2])))
            .register("pay", args[1], args[1] + ":1")
            .election("/election", args[1]));
    var working = new AtomicInteger();
    var input = new BufferedReader(new InputStreamReader(System.in));
    System.out.println("> joined");
    for (String line; (line = input.readLine()) != null;) {
      var words = line.split(" ");
      switch (words[0]) {
        case "lead" ->
          background("lead", () -> instance.candidacy("/election").lead(grant -> {
            System.out.println("> leading " + args[1]);
            grant.awaitEnd(Duration.ofDays(1));
          }));
        case "assign" ->
          background("assign",
              ()
                  -> instance.assign(
                      new Assignment("/orders", Integer.parseInt(words[1])).value(args[1]),
                      partition -> {
                        working.incrementAndGet();
                        partition.awaitStop(Duration.ofDays(1));
                        working.decrementAndGet();
                      }));
        case "count" -> System.out.println("> working " + working + " " + instance.registration());
        case "leave" ->
          background("leave", () -> instance.leave(() -> {
            // The last request in the drain takes its account's lock, as every request does.
            try {
              System.out.println("> draining");
              Thread.sleep(Long.parseLong(words[1]));
              instance.session()
                  .tryLock("/locks/account", Duration.ofSeconds(1))
                  .ifPresent(Grant::close);
            } catch (InterruptedException | TidewaterException failure) {
              System.out.println("> refused " + failure);
            }
          }));
        default -> throw new IllegalArgumentException(line);
      }
    }
  }
}
