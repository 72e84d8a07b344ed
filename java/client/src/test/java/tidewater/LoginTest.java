package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidewater.DevCluster.until;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewater.TidewaterException.Kind;

class LoginTest extends OneNode {
  private final AtomicReference<String> password = new AtomicReference<>("first");
  @TempDir Path folder;
  private Client app;

  @BeforeEach
  void requireLogins() throws Exception {
    for (var name : new String[] {"root", "app"}) {
      cluster.run("user", "add", name, "--new-password-file", fileWith("first"));
      cluster.run("role", "add", name);
      cluster.run("user", "grant-role", name, name);
    }
    cluster.run("role", "grant-permission", "app", "readwrite", "app/", "--prefix");
    cluster.run("auth", "enable");
    app = new Client(new Config(relay.endpoint())
            .fixedEndpoints()
            .login("app", password::get)
            .staleAfter(LONG)
            .timeout(LONG));
  }

  @AfterEach
  void logOut() {
    app.close();
  }

  @Test
  void instanceNeedsOnlyItsOwnPrefix() throws Exception {
    var plan = new Plan(LONG).key("app/k", "").follow(Range.prefix("app/")).election("app/e", "");
    var instance = app.join(plan);
    instance.candidacy("app/e").lead(grant -> grant.put("app/ledger", "entry"));
    assertEquals("entry", app.get("app/ledger").orElseThrow().value());
    assertFails(Kind.REJECTED, () -> instance.session().lock("theirs"));
    assertFails(Kind.REJECTED, () -> app.join(plan.follow(Range.key("theirs"))));
    assertFails(Kind.REJECTED, () -> other.get("app/k"));
  }

  @Test
  void watchesOutlastAChangeOfPassword() throws Exception {
    var before = app.view(Range.key("app/k"));
    cluster.run("user", "passwd", "app", "--new-password-file", fileWith("second"), "--user",
        "root", "--password-file", fileWith("first"));
    password.set("second");
    var after = app.view(Range.key("app/k"));
    app.put("app/k", "new");
    until(()
              -> before.snapshot().values().contains("new")
            && after.snapshot().values().contains("new"));
  }

  @Test
  void callsOutlastAPasswordThatComesLate() throws Exception {
    var next = new AtomicReference<>("first");
    try (var late = new Client(new Config(relay.endpoint())
                 .fixedEndpoints()
                 .login("app", () -> password.getAndSet(next.get()))
                 .timeout(LONG))) {
      late.put("app/k", "old");
      cluster.run("user", "passwd", "app", "--new-password-file", fileWith("second"), "--user",
          "root", "--password-file", fileWith("first"));
      next.set("second");
      assertEquals("old", late.get("app/k").orElseThrow().value());
    }
  }

  private String fileWith(String text) throws IOException {
    return Files.writeString(folder.resolve(text), text).toString();
  }
}
