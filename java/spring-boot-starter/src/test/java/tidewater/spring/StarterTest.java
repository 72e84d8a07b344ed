package tidewater.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.cloud.client.discovery.DiscoveryClient;
import org.springframework.cloud.client.discovery.ReactiveDiscoveryClient;
import org.springframework.context.ApplicationContextInitializer;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.integration.leader.Context;
import org.springframework.integration.leader.DefaultCandidate;
import org.springframework.integration.support.leader.LockRegistryLeaderInitiator;
import org.springframework.integration.support.locks.LockRegistry;
import tidewater.Client;
import tidewater.Config;
import tidewater.DevCluster;
import tidewater.Range;
import tidewater.Relay;
import tidewater.TidewaterException;

class StarterTest {
  @EnableAutoConfiguration
  static class Application {}

  private DevCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new DevCluster(1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void applicationIsDiscoveredWhileItRuns() throws Exception {
    try (var caller = start()) {
      var discovery = caller.getBean(DiscoveryClient.class);
      assertEquals(List.of(), urls(discovery));
      var api = start("tidewater.service=api", "tidewater.address=10.0.0.7:8080", "tidewater.id=a");
      until(() -> urls(discovery).equals(List.of("http://10.0.0.7:8080")));
      assertEquals("a", discovery.getInstances("api").get(0).getInstanceId());
      assertEquals(List.of("api"), discovery.getServices());
      api.close();

      caller.getBean(Client.class).put("/services/api/bad", "no address");
      caller.getBean(Client.class).put("/services/api/url", "https://api.test");
      until(() -> urls(discovery).equals(List.of("https://api.test:443")));
      cluster.close();
      assertEquals(1, urls(discovery).size());
    }
  }

  @Test
  void everyFormOfAddressIsDiscoveredAlsoReactively() throws Exception {
    try (var caller = start()) {
      var client = caller.getBean(Client.class);
      client.put("/services/api/a", "shop_api_1:8080");
      client.put("/services/api/b", "{\"Op\":0,\"Addr\":\"[::1]:81\",\"Metadata\":null}");
      client.put("/services/api/c", "{\"Addr");
      var found = caller.getBean(ReactiveDiscoveryClient.class).getInstances("api");
      assertEquals(List.of("http://shop_api_1:8080", "http://[::1]:81"),
          found.map(one -> one.getUri().toString()).collectList().block());
    }
  }

  @Test
  void applicationIsListedOnlyOnceItsRunnersHaveFinished() throws Exception {
    try (var observer = start()) {
      var client = observer.getBean(Client.class);
      ApplicationContextInitializer<ConfigurableApplicationContext> warmUp = context -> {
        ApplicationRunner runner = arguments -> {
          // A child's events reach its parent's listeners.
          builder("tidewater.enabled=false").parent(context).run().close();
          assertEquals(List.of(), client.services());
        };
        context.getBeanFactory().registerSingleton("warm", runner);
      };
      try (var api = builder("tidewater.service=api", "tidewater.address=10.0.0.7:8080")
               .initializers(warmUp)
               .run()) {
        assertEquals(List.of("api"), client.services());
        api.stop();
        until(() -> client.services().isEmpty());
        api.start();
        assertEquals(List.of("api"), client.services());
      }
    }
  }

  @Test
  void timedTryInAnOutageIsFalseWhateverTheClientsTimeout() throws Exception {
    try (var relay = new Relay(cluster.endpoints.get(0));
        var client =
            new Client(new Config(relay.endpoint()).fixedEndpoints().timeout(Duration.ofHours(1)));
        var registry = new TidewaterLockRegistry(client, Duration.ofHours(1))) {
      registry.obtain("warm").lock();
      registry.obtain("warm").unlock();
      var lock = registry.obtain("job");
      relay.cut();
      assertFalse(lock.tryLock(100, TimeUnit.MILLISECONDS));
      relay.heal();
      assertTrue(lock.tryLock(1, TimeUnit.HOURS));
      lock.unlock();
    }
  }

  @Test
  void locksAreReentrantAndExcludeThreadsAndApplications() throws Exception {
    try (var first = start(); var second = start()) {
      var registry = first.getBean(LockRegistry.class);
      var lock = registry.obtain("job/7");
      var theirs = second.getBean(LockRegistry.class).obtain("job/7");
      lock.lock();
      assertTrue(registry.obtain("job/7").tryLock());
      assertTrue(registry.obtain("job").tryLock());
      assertFalse(CompletableFuture.supplyAsync(lock::tryLock).get());
      lock.unlock();
      assertFalse(theirs.tryLock(50, TimeUnit.MILLISECONDS));
      lock.unlock();
      assertTrue(theirs.tryLock());
      assertThrows(IllegalMonitorStateException.class, lock::unlock);
    }
  }

  @Test
  void lostLockIsReportedAndCanBeTakenAgain() throws Exception {
    try (var relay = new Relay(cluster.endpoints.get(0)); var observer = start();
        var application = start("tidewater.ttl=3s", "tidewater.fixed-endpoints=true",
            "tidewater.endpoints=" + relay.endpoint())) {
      var lock = application.getBean(TidewaterLockRegistry.class).obtain("job");
      lock.lock();
      long token = lock.grant().token();
      relay.cut();
      until(() -> observer.getBean(Client.class).list(Range.election("/locks/job")).isEmpty());
      relay.heal();
      assertThrows(TidewaterException.class, lock::unlock);
      lock.lock();
      assertTrue(lock.grant().token() > token);
    }
  }

  @Test
  void lockOutlastsItsApplicationsShutdownUntilItIsUnlocked() throws Exception {
    try (var rival = start(); var relay = new Relay(cluster.endpoints.get(0));
        var timekeeper = new Client(new Config(relay.endpoint()).fixedEndpoints())) {
      var application = start("tidewater.ttl=5s");
      var client = application.getBean(Client.class);
      var registry = application.getBean(TidewaterLockRegistry.class);
      var lock = registry.obtain("job");
      var theirs = rival.getBean(LockRegistry.class).obtain("job");
      lock.lock();
      application.close();
      assertThrows(TidewaterException.class, registry.obtain("other")::lock);

      // A lease of the same TTL runs out meanwhile.
      timekeeper.session(Duration.ofSeconds(5)).put("hourglass", "");
      relay.cut();
      until(() -> rival.getBean(Client.class).get("hourglass").isEmpty());
      assertFalse(theirs.tryLock());
      lock.grant().put("result", "saved");
      lock.unlock();
      assertTrue(theirs.tryLock());
      theirs.unlock();
      assertThrows(TidewaterException.class, () -> until(() -> client.get("result").isEmpty()));
    }
  }

  @Test
  void shutdownFreesTheLockOfAThreadThatDied() throws Exception {
    try (var rival = start()) {
      var application = start("tidewater.ttl=1h");
      var holder = new Thread(application.getBean(LockRegistry.class).obtain("job")::lock);
      holder.start();
      holder.join();
      assertEquals(1, contenders(rival, "job"));
      application.close();
      assertEquals(0, contenders(rival, "job"));
    }
  }

  @Test
  void leaderThatIsCutOffIsToldBeforeItsLockPassesOn() throws Exception {
    try (var relay = new Relay(cluster.endpoints.get(0)); var observer = start();
        var application =
            start("tidewater.fixed-endpoints=true", "tidewater.endpoints=" + relay.endpoint())) {
      var revoked = new CompletableFuture<Void>();
      var candidate = new DefaultCandidate("a", "job") {
        @Override
        public void onRevoked(Context context) {
          revoked.complete(null);
        }
      };
      var election =
          new LockRegistryLeaderInitiator(application.getBean(LockRegistry.class), candidate);
      election.start();
      until(election.getContext()::isLeader);
      relay.cut();
      revoked.get();
      assertEquals(1, contenders(observer, "job"));
      election.stop();
      relay.heal();
    }
  }

  @Test
  void unlockInAnOutageReturnsBeforeTheLockPassesOn() throws Exception {
    try (var relay = new Relay(cluster.endpoints.get(0)); var observer = start();
        var application =
            start("tidewater.fixed-endpoints=true", "tidewater.endpoints=" + relay.endpoint())) {
      var lock = application.getBean(TidewaterLockRegistry.class).obtain("job");
      lock.lock();
      relay.cut();
      assertFalse(lock.grant().awaitEnd(Duration.ofSeconds(3)));
      lock.unlock();
      assertEquals(1, contenders(observer, "job"));
      relay.heal();
    }
  }

  @Test
  void halfOfASettingIsNamed() {
    var failure = assertThrows(RuntimeException.class, () -> start("tidewater.user=app"));
    assertTrue(
        NestedExceptionUtils.getRootCause(failure).getMessage().contains("tidewater.password"));
  }

  private ConfigurableApplicationContext start(String... properties) {
    return builder(properties).run();
  }

  private SpringApplicationBuilder builder(String... properties) {
    return new SpringApplicationBuilder(Application.class)
        .properties("tidewater.endpoints=" + cluster.endpoints.get(0))
        .properties(properties);
  }

  private static int contenders(ConfigurableApplicationContext observer, String key)
      throws InterruptedException {
    return observer.getBean(Client.class).list(Range.election("/locks/" + key)).size();
  }

  private static List<String> urls(DiscoveryClient discovery) {
    return discovery.getInstances("api").stream().map(one -> one.getUri().toString()).toList();
  }
}
