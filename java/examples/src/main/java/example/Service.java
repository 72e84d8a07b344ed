package example;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import tidewater.Client;
import tidewater.Config;
import tidewater.Grant;
import tidewater.Plan;
import tidewater.Range;
import tidewater.View;

/**
 * A service that registers, follows its peers, and writes to a ledger while it leads.
 *
 * <p>Its arguments are ID DATABASE ENDPOINTS CA_FILE CERT_FILE KEY_FILE.
 */
public class Service {
  static final String SCHEMA = "CREATE TABLE IF NOT EXISTS ledger (token INT, peers INT);"
      + "CREATE TABLE IF NOT EXISTS fences (name TEXT PRIMARY KEY, token INT)";
  static final String FENCE = "INSERT INTO fences VALUES ('ledger', ?) ON CONFLICT (name) "
      + "DO UPDATE SET token = excluded.token WHERE excluded.token >= fences.token";
  static final String ELECTION = "elections/ledger";
  static final Range PEERS = Range.service("ledger");

  public static void main(String[] args) throws InterruptedException, SQLException {
    var config = new Config(args[2]);
    config.ca(Path.of(args[3])).certificate(Path.of(args[4]), Path.of(args[5]));
    var plan = new Plan(Duration.ofSeconds(8));
    plan.register("ledger", args[0], "").follow(PEERS).election(ELECTION, args[0]);
    try (var db = DriverManager.getConnection("jdbc:sqlite:" + args[1] + "?busy_timeout=30000");
        var client = new Client(config); var instance = client.join(plan)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> {
        instance.leave(() -> System.out.println("draining"));
        System.out.println("stopped");
      }));
      db.createStatement().executeUpdate(SCHEMA);
      db.setAutoCommit(false);
      instance.candidacy(ELECTION).lead(grant -> keepLedger(db, instance.view(PEERS), grant));
    }
  }

  static void keepLedger(Connection db, View peers, Grant grant)
      throws InterruptedException, SQLException {
    System.out.println("leading " + grant.token());
    try (var fence = db.prepareStatement(FENCE);
        var entry = db.prepareStatement("INSERT INTO ledger VALUES (?, ?)")) {
      fence.setLong(1, grant.token());
      entry.setLong(1, grant.token());
      for (; grant.isHeld(); grant.awaitEnd(Duration.ofMillis(200))) {
        entry.setInt(2, peers.snapshot().entries().size());
        if (fence.executeUpdate() == 1) {
          entry.executeUpdate();
        }
        db.commit();
      }
    }
    System.out.println("not leading");
  }
}
