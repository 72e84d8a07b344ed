import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A service that registers, follows its peers, and writes to a ledger while it leads.
 *
 * <p>java Service ID DATABASE ENDPOINTS CA_FILE CERT_FILE KEY_FILE
 */
public class Service {
  static final String FENCE = "INSERT INTO fences VALUES ('ledger', ?) ON CONFLICT (name) "
      + "DO UPDATE SET token = excluded.token WHERE excluded.token >= fences.token";

  public static void main(String[] args) throws Exception {
    var tls = Store.withTls(args[3], args[4], args[5]);
    var main = Thread.currentThread();
    var left = new CompletableFuture<Void>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      main.interrupt();
      left.join();
    }));
    try (var store = new Store(tls, List.of(args[2].split(",")));
        var db = DriverManager.getConnection("jdbc:sqlite:" + args[1] + "?busy_timeout=30000");
        var views = new Views(store, List.of("/services/ledger/"));
        var session = new Session(store, 8, Map.of("/services/ledger/" + args[0], ""))) {
      db.createStatement().executeUpdate("CREATE TABLE IF NOT EXISTS ledger (token INT, peers INT);"
          + "CREATE TABLE IF NOT EXISTS fences (name TEXT PRIMARY KEY, token INT)");
      db.setAutoCommit(false);
      var fence = db.prepareStatement(FENCE);
      var entry = db.prepareStatement("INSERT INTO ledger VALUES (?, ?)");
      new Candidacy(session, "elections/ledger", args[0]).lead(grant -> {
        System.out.println("leading " + grant.token);
        fence.setLong(1, grant.token);
        entry.setLong(1, grant.token);
        for (; grant.isHeld(); Thread.sleep(200)) {
          entry.setInt(2, views.get("/services/ledger/").size());
          if (fence.executeUpdate() == 1) {
            entry.executeUpdate();
          }
          db.commit();
        }
        System.out.println("not leading");
      });
    } catch (InterruptedException shutdown) {
      System.out.println("stopped");
    } finally {
      left.complete(null);
    }
  }
}
