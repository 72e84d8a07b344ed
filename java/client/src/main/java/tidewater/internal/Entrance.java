package tidewater.internal;

import com.google.protobuf.Empty;

/**
 * Keeps a link's calls from a cluster that has taken over a remembered address.
 *
 * <p>Only renewals are sent before the node has said which cluster it belongs to. If that is not
 * the client's own or a successor, the link is left, unless a new look-up still gives its address.
 */
final class Entrance {
  /** The id of a cluster that has rejected the question. */
  static final long UNKNOWN = 0;

  /** A quick look-up ends by then, and a client with no other node does not dial in a spin. */
  private static final long DOUBT_LASTS = 200 * Time.MILLISECOND;

  private final Link link;
  private final Router router;
  private final Signal opened = new Signal();
  private boolean isOpen;
  private String generation = "";

  Entrance(Link link, Router router) {
    this.link = link;
    this.router = router;
  }

  /** Call it when the link has become the client's. */
  void begin() {
    if (router.cluster == UNKNOWN || !router.nodes.isOnlyRemembered(link.node)) {
      open();
    } else {
      new Call<>(router, link.use, Methods.CLUSTER, Empty.getDefaultInstance())
          .start(answer -> meet(answer.reply().getHeader().getClusterId()), no -> meet(UNKNOWN));
    }
  }

  void whenOpen(Scope scope, Runnable step) {
    if (isOpen) {
      step.run();
    } else {
      opened.once(scope, step);
    }
  }

  /** A stranger's generation could displace that of the client's own line. */
  void hearGeneration(String named) {
    generation = named.isEmpty() ? generation : named;
    if (isOpen) {
      router.headers.learn(generation);
    }
  }

  void meet(long cluster) {
    if (isOpen) {
      return;
    }
    if (cluster == router.cluster || router.headers.isInLine(generation, router.cluster)) {
      open();
      return;
    }
    var doubt = link.use.after(Time.jitter(DOUBT_LASTS),
        () -> router.leave(link, "it may belong to another cluster by now"));
    router.nodes.whenStillNamed(link.node, cluster, doubt, () -> {
      doubt.end();
      open();
    });
  }

  private void open() {
    isOpen = true;
    router.nodes.forgetDoubt(link.node);
    router.headers.learn(generation);
    opened.fire();
  }
}
