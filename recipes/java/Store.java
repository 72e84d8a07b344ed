import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.ClientBuilder;
import io.etcd.jetcd.Watch;
import io.etcd.jetcd.common.exception.CompactedException;
import io.etcd.jetcd.common.exception.EtcdException;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.watch.WatchResponse;
import io.grpc.Status;
import java.io.EOFException;
import java.io.File;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;

/**
 * Calls and watches on jetcd that use one node at a time, and leave it when it fails. Given every
 * endpoint, jetcd would go on sending a silent node its share. Interrupt a thread to end its wait.
 */
public final class Store implements AutoCloseable {
  static final Duration USUAL = Duration.ofSeconds(5);
  /** A watch that has been quiet for so long is opened again, since its node may be dead. */
  static final Duration QUIET = Duration.ofSeconds(10);
  private static final Logger LOG = Logger.getLogger("tidewater");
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
  }

  /** A reply, and the {@link System#nanoTime} at which its request was sent. */
  public record Answer<T>(T reply, long sentAt) {}

  enum WatchEnd { WANTED, BROKEN, COMPACTED, REFUSED }

  interface Step {
    void run() throws InterruptedException;
  }

  private record Notice(String name, WatchResponse response, Throwable error) {}

  private final ClientBuilder settings;
  private final List<URI> nodes = new ArrayList<>();
  private int turn;
  private Client current;

  /** The settings hold TLS and the login, and no endpoints. */
  public Store(ClientBuilder settings, List<String> endpoints) {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("no endpoints");
    }
    this.settings = settings;
    endpoints.forEach(endpoint -> nodes.add(URI.create(endpoint)));
    Collections.shuffle(nodes);
  }

  /** Settings for mutual TLS, from PEM files. The key must be in PKCS #8. */
  public static ClientBuilder withTls(String ca, String cert, String key) throws SSLException {
    return Client.builder().sslContext(
        tls -> tls.trustManager(new File(ca)).keyManager(new File(cert), new File(key)));
  }

  public static ByteSequence bytes(String text) {
    return ByteSequence.from(text, UTF_8);
  }

  /** Repeats a call until it is answered, so it must be safe to apply twice. */
  public <T> Answer<T> call(Duration timeout, Function<Client, CompletableFuture<T>> call)
      throws InterruptedException {
    while (true) {
      Client tried;
      CompletableFuture<T> reply;
      long sentAt;
      synchronized (this) {
        tried = client();
        sentAt = System.nanoTime();
        reply = call.apply(tried);
      }
      try {
        return new Answer<>(reply.get(timeout.toMillis(), MILLISECONDS), sentAt);
      } catch (ExecutionException failure) {
        if (FINAL.contains(codeOf(failure.getCause()))) {
          throw new Refused(failure.getCause());
        }
        leave(tried, failure.getCause());
      } catch (TimeoutException silence) {
        leave(tried, silence);
      } finally {
        reply.cancel(true);
      }
      pause();
    }
  }

  /** Hands responses to the reader until it returns false, or the watches break or go quiet. */
  WatchEnd watch(Map<String, WatchOption.Builder> watches, Duration quiet,
      BiPredicate<String, WatchResponse> reader) throws InterruptedException {
    var notices = new LinkedBlockingQueue<Notice>();
    var open = new ArrayList<Watch.Watcher>();
    Client tried;
    synchronized (this) {
      tried = client();
      for (var name : watches.keySet()) {
        Consumer<Throwable> fail = error -> notices.add(new Notice(name, null, error));
        Consumer<WatchResponse> pass = response -> notices.add(new Notice(name, response, null));
        var listener = Watch.listener(pass, fail, () -> fail.accept(new EOFException()));
        var options = watches.get(name).withCreateNotify(true).build();
        open.add(tried.getWatchClient().watch(bytes(name), options, listener));
      }
    }
    try {
      for (boolean wasAnswered = false;; wasAnswered = true) {
        var notice = notices.poll(quiet.toMillis(), MILLISECONDS);
        if (notice != null && notice.error instanceof CompactedException) {
          return WatchEnd.COMPACTED;
        }
        if (notice == null || notice.error != null) {
          if (!wasAnswered) {
            leave(tried, notice == null ? new TimeoutException() : notice.error);
          }
          pause();
          // jetcd gives this code to a watch that the node would not create, as past a limit.
          boolean wasRefused = notice != null && codeOf(notice.error).equals("INTERNAL");
          return wasRefused ? WatchEnd.REFUSED : WatchEnd.BROKEN;
        }
        if (!reader.test(notice.name, notice.response)) {
          return WatchEnd.WANTED;
        }
      }
    } finally {
      open.forEach(watcher -> watcher.close());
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
            pause();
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

  private Client client() {
    if (current == null) {
      var node = nodes.get(turn);
      var builder = settings.copy().endpoints(node).authority(node.getAuthority());
      current = builder.waitForReady(false).retryMaxAttempts(0).build();
    }
    return current;
  }

  /** A client that was kept would wait up to two minutes before it dialled again. */
  private synchronized void leave(Client tried, Throwable cause) {
    if (tried == current) {
      LOG.warning(nodes.get(turn) + ": " + cause);
      close();
      turn = (turn + 1) % nodes.size();
    }
  }

  private static void pause() throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextInt(100, 500));
  }

  private static String codeOf(Throwable error) {
    return error instanceof EtcdException etcd ? etcd.getErrorCode().name()
                                               : Status.fromThrowable(error).getCode().name();
  }
}
