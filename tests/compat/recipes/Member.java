import io.etcd.jetcd.Client;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;

/** Uses the Java recipes. tests/go/compat/member_test.go has its settings and its answers. */
public class Member {
  static final Map<String, String> SETTINGS = System.getenv();
  static final AtomicInteger THROWN = new AtomicInteger();
  static volatile Grant grant;

  public static void main(String[] args) throws Exception {
    var settings = Client.builder();
    var tls = SETTINGS.get("TLS");
    if (tls != null) {
      settings = Store.withTls(tls + "/ca.pem", tls + "/cert.pem", tls + "/key.pem");
      var warned = new CountDownLatch(1);
      Store.LOG.setFilter(warning -> {
        warned.countDown();
        return true;
      });
      System.out.println("loaded");
      if (SETTINGS.containsKey("AFTER_WARNING")) {
        warned.await();
      }
    }
    if (SETTINGS.containsKey("PASSWORD")) {
      settings.user(Store.bytes("root")).password(Store.bytes(SETTINGS.get("PASSWORD")));
    }
    var store = new Store(settings, List.of(args[0].split(",")));
    var names = new Scanner(SETTINGS.getOrDefault("VIEWS", "")).tokens().toList();
    var views = names.isEmpty() ? null : new Views(store, names);
    var key = SETTINGS.get("KEY");
    if (key != null) {
      var session = new Session(store, 8, Map.of(key, "member", key + "2", "member"));
      if (SETTINGS.containsKey("ELECTION")) {
        var candidacy = new Candidacy(session, SETTINGS.get("ELECTION"), "");
        Store.repeat(() -> lead(candidacy));
      }
    }
    for (var questions = new Scanner(System.in); questions.hasNextLine(); questions.nextLine()) {
      long silence = views == null ? 0 : views.silence().toMillis();
      int keys = 0;
      for (var name : names) {
        keys += views.get(name).size();
      }
      var value =
          views == null ? "0" : views.get(names.get(0)).getOrDefault(names.get(0) + "x", "0");
      var last = grant;
      long token = last != null && last.isHeld() ? last.token : 0;
      System.out.println(token + " " + THROWN + " " + keys + " " + value + " " + silence);
    }
  }

  static void lead(Candidacy candidacy) {
    try {
      candidacy.lead(granted -> {
        for (grant = granted; granted.isHeld();) {
          Thread.sleep(20);
        }
      });
    } catch (Exception error) {
      THROWN.incrementAndGet();
    }
  }
}
