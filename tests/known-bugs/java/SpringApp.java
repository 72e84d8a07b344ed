package cases;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.concurrent.TimeUnit;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cloud.client.discovery.DiscoveryClient;
import org.springframework.context.annotation.Bean;
import org.springframework.integration.support.locks.LockRegistry;

/** An application with the starter, which does what each line of its input says. */
@EnableAutoConfiguration
public class SpringApp {
  static final BufferedReader INPUT = new BufferedReader(new InputStreamReader(System.in));

  /** Spring Boot's place for work that must be done before the application takes traffic. */
  @Bean
  ApplicationRunner warmUp() {
    return arguments -> {
      if (arguments.containsOption("warm-up")) {
        System.out.println("> warming");
        INPUT.readLine();
      }
    };
  }

  public static void main(String[] args) throws Exception {
    if (java.util.List.of(args).contains("--warm-up-first")) {
      System.out.println("> warming");
      INPUT.readLine();
    }
    var context = SpringApplication.run(SpringApp.class, args);
    var lock = context.getBean(LockRegistry.class).obtain("job");
    System.out.println("> started");
    for (String line; (line = INPUT.readLine()) != null;) {
      long began = System.nanoTime();
      Object outcome;
      try {
        outcome = switch (line) {
          case "discover" ->
            context.getBean(DiscoveryClient.class)
                .getInstances("api")
                .stream()
                .map(one -> one.getHost() + ":" + one.getPort())
                .toList();
          case "try" -> lock.tryLock(100, TimeUnit.MILLISECONDS);
          default -> throw new IllegalArgumentException(line);
        };
        if (outcome.equals(true)) {
          lock.unlock();
        }
      } catch (RuntimeException failure) {
        outcome = failure;
      }
      System.out.println("> done " + (System.nanoTime() - began) / 1_000_000 + " " + outcome);
    }
  }
}
