package tidewater.internal;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidewater.wire.Member;
import tidewater.wire.NodeListRequest;

/** Learns of other nodes from the cluster, to fall back on when the given ones fail. */
final class Learner {
  /** With so many a client has others to turn to, and does not ask while a fleet starts. */
  private static final int ENOUGH_ENDPOINTS = 3;
  private static final long USUAL_FIRST_WAIT = 60 * Time.SECOND;
  private static final long INTERVAL = 300 * Time.SECOND;
  /** It keeps a random few edges and replicas, so that an outage does not have it dial them all. */
  private static final int MOST_REPLICAS = 8;

  private final Router router;
  private final List<URI> given;

  Learner(Router router) {
    this.router = router;
    given = router.settings.endpoints();
  }

  void begin() {
    askAfter(given.size() >= ENOUGH_ENDPOINTS ? USUAL_FIRST_WAIT : 0);
  }

  private void askAfter(long wait) {
    router.loop.root.after(Time.jitter(wait), () -> {
      // Some may be among those that it was given.
      var request =
          NodeListRequest.newBuilder().setReplicas(true).setMostReplicas(2 * MOST_REPLICAS);
      new Call<>(router, router.loop.root, Methods.NODES, request.build()).start(answer -> {
        router.nodes.learn(fallbacks(answer.reply().getMembersList()));
        askAfter(INTERVAL);
      }, refusal -> askAfter(INTERVAL));
    });
  }

  /** Edges and replicas come first, since a fleet should keep off the voters. */
  private List<URI> fallbacks(List<Member> members) {
    var nodes = new ArrayList<>(members);
    Collections.shuffle(nodes);
    var replicas = nodes.stream().filter(it -> it.getPeerURLsCount() == 0);
    var voters = nodes.stream().filter(it -> it.getPeerURLsCount() > 0 && !it.getIsLearner());
    return Stream
        .concat(
            replicas.flatMap(this::endpoint).limit(MOST_REPLICAS), voters.flatMap(this::endpoint))
        .toList();
  }

  private Stream<URI> endpoint(Member node) {
    return node.getClientURLsList().stream().flatMap(url -> usable(url).stream()).limit(1);
  }

  /** Leaves out what would drop TLS, or lead to another server on the client's own machine. */
  private Optional<URI> usable(String url) {
    String scheme = router.settings.tls() == null ? "http" : "https";
    try {
      return Optional.of(new URI(url))
          .filter(it -> scheme.equals(it.getScheme()) && it.getHost() != null && it.getPort() > 0)
          .filter(it -> !given.contains(it))
          .filter(it -> !isLocal(it) || given.stream().allMatch(Learner::isLocal));
    } catch (URISyntaxException malformed) {
      return Optional.empty();
    }
  }

  private static boolean isLocal(URI endpoint) {
    return endpoint.getHost().matches("(?i)localhost|127\\.[0-9.]+|0\\.0\\.0\\.0|\\[[0:]*1?\\]");
  }
}
