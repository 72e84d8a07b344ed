package tidewater.internal;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The nodes to dial, in a random order. Each address of a name counts as a node. */
final class Nodes {
  record Node(URI endpoint, InetSocketAddress address) {
    @Override
    public String toString() {
      return address.getAddress().getHostAddress() + ":" + address.getPort();
    }
  }

  private static final AtomicInteger SPELLINGS = new AtomicInteger();

  /** A node that has been dialled or left counts as tried for this long. */
  private static final long TRIES_LAST = 10 * Time.SECOND;

  private final Loop loop;
  private final List<Node> line = new ArrayList<>();
  /** Those that the cluster has named, which are only fallbacks. */
  private final List<Node> learnt = new ArrayList<>();
  private final Map<Node, Long> triedAt = new HashMap<>();
  /** The endpoints that have a name, and no look-up in progress. */
  private final Set<URI> idleNames = new HashSet<>();
  private final Set<URI> names;
  private final Set<URI> given;
  /** The nodes whose address is being confirmed, or was within the last second. */
  private final Set<Node> doubted = new HashSet<>();
  /** The cluster that a node showed before a look-up gave its address again. */
  private final Map<Node, Long> confirmed = new HashMap<>();
  private final Signal hasConfirmed = new Signal();

  Nodes(Loop loop, List<URI> endpoints) {
    this.loop = loop;
    for (var endpoint : endpoints) {
      if (endpoint.getHost().matches("[0-9.]+|\\[.*")) {
        replace(endpoint, lookUp(endpoint, endpoint.getHost()));
      } else {
        idleNames.add(endpoint);
      }
    }
    names = Set.copyOf(idleNames);
    given = Set.copyOf(endpoints);
  }

  void forgetLookUps() {
    idleNames.addAll(names);
    doubted.clear();
  }

  /** Whether its address may have passed to another cluster. */
  boolean isOnlyRemembered(Node node) {
    return names.contains(node.endpoint) || !given.contains(node.endpoint);
  }

  /** Replaces the fallbacks, best first. */
  void learn(List<URI> endpoints) {
    Loop.CALLBACKS.execute(() -> {
      var found = endpoints.stream().flatMap(it -> lookUp(it, it.getHost()).stream().limit(1));
      var nodes = found.toList();
      loop.execute(() -> {
        learnt.clear();
        learnt.addAll(nodes);
        learnt.removeIf(node -> line.stream().anyMatch(it -> it.address.equals(node.address)));
      });
    });
  }

  /**
   * Runs a step once a look-up, begun after the node showed this cluster, has given its address.
   */
  void whenStillNamed(Node node, long cluster, Scope scope, Runnable step) {
    if (!given.contains(node.endpoint)) {
      return;
    }
    if (Long.valueOf(cluster).equals(confirmed.get(node))) {
      step.run();
      return;
    }
    hasConfirmed.once(scope, () -> whenStillNamed(node, cluster, scope, step));
    if (doubted.add(node)) {
      Loop.CALLBACKS.execute(() -> {
        var found = lookUpAfresh(node.endpoint);
        loop.execute(() -> {
          loop.root.after(Time.SECOND, () -> doubted.remove(node));
          if (found.contains(node)) {
            confirmed.put(node, cluster);
            hasConfirmed.fire();
          }
        });
      });
    }
  }

  void forgetDoubt(Node node) {
    confirmed.remove(node);
  }

  /** The given node that was dialled longest ago, or null if its name has yet to be looked up. */
  Node next() {
    List.copyOf(idleNames).forEach(this::refresh);
    if (line.isEmpty()) {
      return null;
    }
    var node = line.get(0);
    putLast(node);
    return node;
  }

  /** The next learnt node, if there is one and every given one has lately been tried. */
  Node nextFallback() {
    triedAt.values().removeIf(at -> Time.since(at) >= TRIES_LAST);
    if (learnt.isEmpty() || !triedAt.keySet().containsAll(line)) {
      return null;
    }
    var node = learnt.get(0);
    putLast(node);
    return node;
  }

  void putLast(Node node) {
    if (line.remove(node)) {
      line.add(node);
      triedAt.put(node, Time.now());
    } else if (learnt.remove(node)) {
      learnt.add(node);
    }
  }

  int size() {
    return line.size();
  }

  boolean hasGivenOtherThan(Node node) {
    return line.stream().anyMatch(it -> !it.equals(node));
  }

  private void refresh(URI endpoint) {
    idleNames.remove(endpoint);
    Loop.CALLBACKS.execute(() -> {
      var found = lookUp(endpoint, endpoint.getHost());
      loop.execute(() -> {
        replace(endpoint, found);
        loop.root.after(Time.SECOND, () -> idleNames.add(endpoint));
      });
    });
  }

  /** A name that no longer resolves keeps its last addresses. */
  private void replace(URI endpoint, List<Node> found) {
    if (!found.isEmpty()) {
      line.removeIf(node -> node.endpoint.equals(endpoint) && !found.contains(node));
    }
    for (var node : found) {
      if (!line.contains(node)) {
        line.add(ThreadLocalRandom.current().nextInt(line.size() + 1), node);
      }
    }
  }

  /** A JVM that is given a hosts file asks nothing else, and matches only the exact spelling. */
  private static List<Node> lookUpAfresh(URI endpoint) {
    String hostsFile = System.getProperty("jdk.net.hosts.file");
    if (hostsFile == null) {
      return lookUp(endpoint, respelt(endpoint.getHost()));
    }
    try {
      return Files.readAllLines(Path.of(hostsFile), StandardCharsets.ISO_8859_1)
          .stream()
          .map(entry -> entry.replaceFirst("#.*", "").trim().split("\\s+"))
          .filter(words -> Stream.of(words).skip(1).anyMatch(endpoint.getHost()::equalsIgnoreCase))
          .flatMap(words -> lookUp(endpoint, words[0]).stream())
          .toList();
    } catch (IOException unreadable) {
      Loop.LOG.warning("cannot read the hosts file: " + unreadable);
      return List.of();
    }
  }

  /**
   * The same name with other letters in capitals. The JVM keeps the answer to each spelling for 30
   * s, whatever the record says, and a library cannot turn that off.
   */
  private static String respelt(String name) {
    var letters = name.toCharArray();
    long count = Math.min(name.chars().filter(Character::isLetter).count(), 30);
    int flips = 1 + Math.floorMod(SPELLINGS.getAndIncrement(), Math.max((1 << count) - 1, 1));
    for (int place = 0; place < letters.length; place++) {
      if (Character.isLetter(letters[place])) {
        letters[place] ^= (char) ((flips & 1) * ('a' ^ 'A'));
        flips >>= 1;
      }
    }
    return new String(letters);
  }

  private static List<Node> lookUp(URI endpoint, String spelling) {
    try {
      return Arrays.stream(InetAddress.getAllByName(spelling))
          .map(address -> new Node(endpoint, new InetSocketAddress(address, endpoint.getPort())))
          .toList();
    } catch (UnknownHostException unknown) {
      Loop.LOG.warning("cannot resolve " + unknown.getMessage());
      return List.of();
    }
  }
}
