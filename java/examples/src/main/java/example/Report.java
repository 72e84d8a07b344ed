package example;

import java.nio.file.Path;
import java.time.Duration;
import tidewater.Client;
import tidewater.Config;

/**
 * Takes a lock, and makes a write to the store that only its holder can make.
 *
 * <p>Its arguments are NAME ENDPOINTS CA_FILE CERT_FILE KEY_FILE.
 */
public class Report {
  public static void main(String[] args) throws InterruptedException {
    var config = new Config(args[1]);
    config.ca(Path.of(args[2])).certificate(Path.of(args[3]), Path.of(args[4]));
    try (var client = new Client(config); var session = client.session(Duration.ofSeconds(10));
        var grant = session.lock(args[0])) {
      grant.put("report", Long.toString(grant.token()));
      System.out.println(grant.token());
    }
  }
}
