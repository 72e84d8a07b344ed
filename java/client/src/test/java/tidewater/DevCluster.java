package tidewater;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Real nodes from "tidewater dev", which is in TIDEWATER_BIN or on the PATH. */
public final class DevCluster implements AutoCloseable {
  private static final String PROGRAM = System.getenv().getOrDefault("TIDEWATER_BIN", "tidewater");

  public final List<String> endpoints = new ArrayList<>();

  private final List<String> processIds = new ArrayList<>();
  private final Process process;

  public DevCluster(int nodes) throws IOException {
    process = new ProcessBuilder(PROGRAM, "dev", "--port=0", "--nodes=" + nodes)
                  .redirectError(Redirect.DISCARD)
                  .start();
    var lines = process.inputReader().lines();
    lines.takeWhile(line -> !line.startsWith("The cluster is ready")).forEach(line -> {
      if (line.matches("n[0-9]+ .*")) {
        endpoints.add(line.split(" +")[1]);
        processIds.add(line.split(" +")[2]);
      }
    });
    assertEquals(nodes, endpoints.size());
  }

  /** The test's timeout bounds the wait. */
  public static void until(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  /** Runs a command of "tidewater" against the cluster, and returns what it printed. */
  String run(String... args) throws IOException, InterruptedException {
    var command = new ProcessBuilder(PROGRAM).redirectErrorStream(true);
    command.command().addAll(List.of(args));
    command.environment().put("TIDEWATER_ENDPOINTS", String.join(",", endpoints));
    var running = command.start();
    var output = new String(running.getInputStream().readAllBytes());
    assertEquals(0, running.waitFor(), output);
    return output;
  }

  void signal(int node, String signal) throws IOException, InterruptedException {
    var script = "kill -" + signal + " " + processIds.get(node);
    assertEquals(0, new ProcessBuilder("sh", "-c", script).start().waitFor());
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
