package tidewater;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * A TCP path to a node, which can hold bytes back and deliver them later. It passes on no close.
 */
public final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger connections = new AtomicInteger();
  /** Bytes are held on the connections whose numbers are below these. */
  private volatile int requestsHeld;
  private volatile int repliesHeld;
  private volatile int stranded;

  public Relay(String endpoint) throws IOException {
    var node = URI.create(endpoint);
    threads.submit(() -> {
      while (true) {
        var near = listener.accept();
        var far = new Socket(node.getHost(), node.getPort());
        sockets.addAll(List.of(near, far));
        int number = connections.getAndIncrement();
        threads.submit(()
                           -> copy(near, far,
                               ()
                                   -> number < requestsHeld,
                               () -> number < stranded && stranded < connections.get()));
        threads.submit(() -> copy(far, near, () -> number < repliesHeld, () -> false));
      }
    });
  }

  public String endpoint() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Holds everything, on new connections too. */
  public void cut() {
    requestsHeld = repliesHeld = Integer.MAX_VALUE;
  }

  /** New connections work. Once there is one, the old lose what follows, such as a cancellation. */
  void holdRequests() {
    requestsHeld = stranded = connections.get();
  }

  /** New connections work. */
  void holdReplies() {
    repliesHeld = connections.get();
  }

  public void heal() {
    requestsHeld = repliesHeld = 0;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
    for (var socket : sockets) {
      socket.close();
    }
  }

  private static Void copy(Socket from, Socket to, BooleanSupplier isHeld, BooleanSupplier isLost)
      throws IOException {
    var writer = Executors.newSingleThreadExecutor();
    try {
      to.setTcpNoDelay(true);
      var buffer = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(buffer)) > 0 && !isLost.getAsBoolean();) {
        var bytes = Arrays.copyOf(buffer, count);
        writer.submit(() -> {
          DevCluster.until(() -> !isHeld.getAsBoolean() || to.isClosed());
          to.getOutputStream().write(bytes);
          return null;
        });
      }
    } finally {
      writer.shutdown();
    }
    return null;
  }
}
