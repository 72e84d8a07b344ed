package tidewater.internal;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** The nodes to dial, in a random order. Each address of a name counts as a node. */
final class Nodes {
  record Node(URI endpoint, InetSocketAddress address) {
    @Override
    public String toString() {
      return address.getAddress().getHostAddress() + ":" + address.getPort();
    }
  }

  /** After so long another cluster may have an address, so a dial waits for a new look-up. */
  private static final long ADDRESSES_LAST = 5 * Time.SECOND;
  private static final long LONGEST_WAIT = Time.SECOND;

  private final Loop loop;
  private final List<Node> line = new ArrayList<>();
  /** The endpoints that have a name, and no look-up in progress. */
  private final Set<URI> idleNames = new HashSet<>();
  private final Set<URI> names;
  /** When each name's latest look-up began. */
  private final Map<URI, Long> askedAt = new HashMap<>();
  /** The names whose look-ups are waited for. */
  private final Set<URI> outdated = new HashSet<>();

  Nodes(Loop loop, List<URI> endpoints) {
    this.loop = loop;
    for (var endpoint : endpoints) {
      if (endpoint.getHost().matches("[0-9.]+|\\[.*")) {
        replace(endpoint, lookUp(endpoint));
      } else {
        idleNames.add(endpoint);
      }
    }
    names = Set.copyOf(idleNames);
  }

  void forgetLookUps() {
    idleNames.addAll(names);
  }

  /** The node that was dialled longest ago, or null if its name has yet to be looked up. */
  Node next() {
    List.copyOf(idleNames).forEach(this::refresh);
    if (line.isEmpty()) {
      return null;
    }
    var node = line.get(0);
    if (outdated.contains(node.endpoint) && Time.since(askedAt.get(node.endpoint)) < LONGEST_WAIT) {
      return null;
    }
    putLast(node);
    return node;
  }

  void putLast(Node node) {
    if (line.remove(node)) {
      line.add(node);
    }
  }

  int size() {
    return line.size();
  }

  private void refresh(URI endpoint) {
    idleNames.remove(endpoint);
    var earlier = askedAt.put(endpoint, Time.now());
    if (earlier != null && Time.since(earlier) > ADDRESSES_LAST) {
      outdated.add(endpoint);
    }
    Loop.CALLBACKS.execute(() -> {
      var found = lookUp(endpoint);
      loop.execute(() -> {
        replace(endpoint, found);
        outdated.remove(endpoint);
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

  private static List<Node> lookUp(URI endpoint) {
    try {
      return Arrays.stream(InetAddress.getAllByName(endpoint.getHost()))
          .map(address -> new Node(endpoint, new InetSocketAddress(address, endpoint.getPort())))
          .toList();
    } catch (UnknownHostException unknown) {
      Loop.LOG.warning("cannot resolve " + unknown.getMessage());
      return List.of();
    }
  }
}
