import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.ClientBuilder;
import io.etcd.jetcd.Watch;
import io.etcd.jetcd.common.exception.EtcdException;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.support.Errors;
import io.etcd.jetcd.watch.WatchResponse;
import io.grpc.Status;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.netty.handler.ssl.SslContext;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;

/**
 * Calls and watches on jetcd that use one node at a time, and leave it when it fails. Given every
 * endpoint, jetcd would go on sending a silent node its share. Interrupt a thread to end its wait.
 */
public final class Store implements AutoCloseable {
  static final Duration USUAL = Duration.ofSeconds(5);
  /** A watch that has been quiet for so long is opened again, since its node may be dead. */
  static final Duration QUIET = Duration.ofSeconds(6);
  /** The timeout of the read that follows. Together they leave a silent node within 10 s. */
  static final Duration BRIEF = Duration.ofMillis(2500);
  /** The longest pause between attempts, in milliseconds. */
  static final long PAUSE = 500;
  /** A connection that is left for its silence stays open for so many more milliseconds. */
  private static final long LINGER = 1000;
  static final Logger LOG = Logger.getLogger("tidewater");
  private static final Set<String> FINAL = Set.of("INVALID_ARGUMENT", "NOT_FOUND", "OUT_OF_RANGE",
      "PERMISSION_DENIED", "UNAUTHENTICATED", "FAILED_PRECONDITION");

  /** A refusal that repeating the call would not change. */
  public static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    Refused(Throwable cause) {
      super(cause);
    }

    boolean isLeaseGone() {
      return codeOf(getCause()).equals("NOT_FOUND");
    }

    void throwUnlessLeaseGone() {
      if (!isLeaseGone()) {
        throw this;
      }
    }
  }

  /** A reply, and the {@link System#nanoTime} at which its request was sent. */
  public record Answer<T>(T reply, long sentAt) {}

  interface Step {
    void run() throws InterruptedException;
  }

  record Notice(String name, WatchResponse response, Throwable error) {}

  /**
   * Netty's PEM reader, which only subclasses may call. Unlike gRPC's, it skips blocks of other
   * kinds, and refuses a file that has none of the right kind.
   */
  private abstract static class Pem extends SslContext {
    static void load(AdvancedTlsX509TrustManager trust, String ca)
        throws IOException, GeneralSecurityException {
      trust.updateTrustCredentials(toX509Certificates(new File(ca)));
    }

    static void load(AdvancedTlsX509KeyManager identity, String cert, String key)
        throws IOException, GeneralSecurityException {
      var chain = toX509Certificates(new File(cert));
      var secret = toPrivateKey(new File(key), null);
      if (!isPair(secret, chain[0].getPublicKey())) {
        throw new KeyException("the key is not the certificate's");
      }
      identity.updateIdentityCredentials(chain, secret);
    }

    private static boolean isPair(PrivateKey secret, PublicKey known)
        throws GeneralSecurityException {
      var kind = known.getAlgorithm();
      var schemes = Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");
      var signature = Signature.getInstance(schemes.getOrDefault(kind, kind));
      signature.initSign(secret);
      var signed = signature.sign();
      signature.initVerify(known);
      return signature.verify(signed);
    }
  }

  private final ClientBuilder settings;
  private final NewestGeneration generation;
  private final List<URI> nodes = new ArrayList<>();
  private long turn = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
  private Client current;

  /** The settings hold TLS and the login, and no endpoints. */
  public Store(ClientBuilder settings, List<String> endpoints) {
    this(settings, endpoints, new NewestGeneration());
  }

  private Store(ClientBuilder settings, List<String> endpoints, NewestGeneration generation) {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("no endpoints");
    }
    this.settings = settings;
    this.generation = generation;
    endpoints.forEach(endpoint -> nodes.add(URI.create(endpoint)));
    Collections.shuffle(nodes);
  }

  /** The same nodes and settings, on a connection of its own. */
  Store twin() {
    return new Store(settings, nodes.stream().map(URI::toString).toList(), generation);
  }

  /**
   * Settings for mutual TLS, from PEM files. The key must be in PKCS #8. A node closes a connection
   * whose certificate has expired, so the files are read again every second.
   */
  public static ClientBuilder withTls(String ca, String cert, String key) throws SSLException {
    var identity = new AdvancedTlsX509KeyManager();
    AdvancedTlsX509TrustManager trust;
    try {
      trust = AdvancedTlsX509TrustManager.newBuilder().build();
    } catch (GeneralSecurityException error) {
      throw new SSLException(error);
    }
    // A failure leaves what was loaded last.
    Runnable load = () -> {
      try {
        Pem.load(identity, cert, key);
        Pem.load(trust, ca);
      } catch (IOException | GeneralSecurityException error) {
        throw new IllegalArgumentException("cannot load " + List.of(ca, cert, key) + ": " + error);
      }
    };
    load.run();
    repeat(() -> {
      Thread.sleep(1000);
      load.run();
    });
    return Client.builder().sslContext(tls -> tls.trustManager(trust).keyManager(identity));
  }

  public static ByteSequence bytes(String text) {
    return ByteSequence.from(text, UTF_8);
  }

  /** Repeats a call until it is answered, so it must be safe to apply twice. */
  public <T> Answer<T> call(Duration timeout, Function<Client, CompletableFuture<T>> call)
      throws InterruptedException {
    return call(timeout, Duration.ofSeconds(30), call);
  }

  /**
   * The link may be slow, so each timeout in a row makes the next longer, up to the longest. A late
   * answer counts while its connection lingers.
   */
  <T> Answer<T> call(Duration timeout, Duration longest,
      Function<Client, CompletableFuture<T>> call) throws InterruptedException {
    long began = System.nanoTime();
    long shortest = timeout.toMillis();
    long patience = shortest;
    var first = new CompletableFuture<Answer<T>>();
    while (true) {
      Client tried;
      CompletableFuture<T> reply;
      long sentAt;
      synchronized (this) {
        tried = client();
        sentAt = System.nanoTime();
        reply = call.apply(tried);
      }
      var answered = reply.thenAccept(answer -> first.complete(new Answer<>(answer, sentAt)));
      try {
        CompletableFuture.anyOf(first, answered).get(patience, MILLISECONDS);
        return first.join();
      } catch (ExecutionException failure) {
        var cause = failure.getCause();
        // A token that has ended is no refusal: the next client logs in again.
        if (FINAL.contains(codeOf(cause)) && !Errors.isInvalidTokenError(cause)) {
          throw new Refused(cause);
        }
        if (leave(tried, cause)) {
          patience = shortest;
        }
      } catch (TimeoutException silence) {
        leave(tried, silence);
        patience = Math.max(shortest, Math.min(patience * 3 / 2, longest.toMillis()));
      } finally {
        if (!reply.isDone()) {
          afterLingering(() -> reply.cancel(true));
        }
      }
      // A call with a short timeout is in a hurry, for a while.
      boolean hurries = System.nanoTime() - began < 5 * timeout.toNanos();
      pause(hurries ? Math.min(shortest / 4, PAUSE) : PAUSE);
    }
  }

  /** An attempt beside those of {@link #call}, on a connection of its own. */
  <T> CompletableFuture<T> tryOnce(Duration timeout, Function<Client, CompletableFuture<T>> call)
      throws InterruptedException {
    var twin = twin();
    var reply = call.apply(twin.client()).orTimeout(timeout.toMillis(), MILLISECONDS);
    reply.whenCompleteAsync((answer, failure) -> twin.close());
    return reply;
  }

  /**
   * Hands the reader all the responses that have come, again and again. Each watch gets a progress
   * notice once it has caught up. Returns true when the reader returns false, and false when a
   * watch fails or all go quiet. Follow it with a call, which leaves a silent node.
   */
  boolean watch(Map<String, WatchOption.Builder> watches, Duration quiet,
      Predicate<List<Notice>> reader) throws InterruptedException {
    var notices = new LinkedBlockingQueue<Notice>();
    var open = new HashMap<String, Watch.Watcher>();
    synchronized (this) {
      var client = client().getWatchClient();
      for (var name : watches.keySet()) {
        Consumer<Throwable> fail = error -> notices.add(new Notice(name, null, error));
        Consumer<WatchResponse> pass = response -> notices.add(new Notice(name, response, null));
        var listener = Watch.listener(pass, fail, () -> fail.accept(new EOFException()));
        var options = watches.get(name).withCreateNotify(true).build();
        open.put(name, client.watch(bytes(name), options, listener));
      }
    }
    try {
      for (Notice next; (next = notices.poll(quiet.toMillis(), MILLISECONDS)) != null;) {
        var batch = new ArrayList<>(List.of(next));
        notices.drainTo(batch);
        for (var notice : batch) {
          if (notice.error != null) {
            LOG.warning("watch on " + notice.name + ": " + notice.error);
            pause(PAUSE);
            return false;
          }
          if (notice.response.isCreatedNotify()) {
            open.get(notice.name).requestProgress();
          }
        }
        if (!reader.test(batch)) {
          return true;
        }
      }
      return false;
    } finally {
      open.values().forEach(watcher -> watcher.close());
    }
  }

  /** Runs a step again and again on a thread of its own, until that is interrupted. */
  static Thread repeat(Step step) {
    var thread = new Thread(() -> {
      try {
        while (true) {
          try {
            step.run();
          } catch (RuntimeException error) {
            LOG.warning(error.toString());
            pause(PAUSE);
          }
        }
      } catch (InterruptedException stop) {
        Thread.currentThread().interrupt();
      }
    });
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  @Override
  public synchronized void close() {
    if (current != null) {
      current.close();
      current = null;
    }
  }

  private Client client() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    if (current == null) {
      var builder = settings.copy().endpoints(address()).authority(node().getAuthority());
      // The copy shares its list of interceptors with the settings.
      if (settings.interceptors() != null) {
        builder.interceptors(settings.interceptors());
      }
      builder.interceptor(generation);
      // However long an answer may take, a machine that is down gets 3 s.
      builder.connectTimeout(Duration.ofSeconds(3)).maxInboundMessageSize(Integer.MAX_VALUE);
      current = builder.waitForReady(false).retryMaxAttempts(0).build();
    }
    return current;
  }

  /**
   * Returns false if another thread has left already. A client that was kept would wait up to two
   * minutes before it dialled again.
   */
  private synchronized boolean leave(Client tried, Throwable cause) {
    if (tried != current) {
      return false;
    }
    LOG.warning(node() + ": " + cause);
    if (cause instanceof TimeoutException) {
      afterLingering(tried::close);
      current = null;
    }
    close();
    turn++;
    return true;
  }

  private static void afterLingering(Runnable step) {
    CompletableFuture.delayedExecutor(LINGER, MILLISECONDS).execute(step);
  }

  private URI node() {
    return nodes.get((int) (turn % nodes.size()));
  }

  /** One of the nodes that the name stands for. Left to itself, jetcd always takes the first. */
  private URI address() {
    var node = node();
    try {
      var found = InetAddress.getAllByName(node.getHost());
      // The other family has the same nodes, and may be out of reach.
      var addresses = Arrays.stream(found)
                          .filter(found[0].getClass()::isInstance)
                          .map(InetAddress::getHostAddress)
                          .sorted()
                          .toList();
      var address = addresses.get((int) (turn / nodes.size() % addresses.size()));
      return addresses.size() == 1
          ? node
          : new URI(node.getScheme(), null, address, node.getPort(), null, null, null);
    } catch (UnknownHostException | URISyntaxException unresolved) {
      return node;
    }
  }

  static void pause(long longest) throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextLong(longest / 5, longest + 1));
  }

  private static String codeOf(Throwable error) {
    var status = Status.fromThrowable(error);
    // jetcd gives this code to every failure of a login, even to a broken connection.
    if (status.getCode() == Status.Code.UNAUTHENTICATED && status.getCause() != null) {
      return codeOf(status.getCause());
    }
    return error instanceof EtcdException etcd ? etcd.getErrorCode().name()
                                               : status.getCode().name();
  }
}
