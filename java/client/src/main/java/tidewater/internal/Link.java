package tidewater.internal;

import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One connection to one node. It is never dialled again. */
public final class Link {
  /** How long a link that has been left stays open for late answers. */
  static final long LINGER = 30 * Time.SECOND;

  private static final long LOOK_LASTS = 800 * Time.MILLISECOND;

  /** It grows to fit the path. With more in flight, renewals would wait behind a long reply. */
  private static final int FIRST_WINDOW = 64 << 10;

  /** Ends when the client leaves this link. */
  final Scope use;

  final Nodes.Node node;
  final Login login;
  final Entrance entrance;

  private final Router router;
  private final ManagedChannel channel;
  private volatile long heardAt = Time.now();
  /** Counts all streams. */
  private final Download traffic = new Download();
  private int owedAnswers;
  private boolean hasServed;
  private Scope suspicion;
  /** The node has answered a probe since the latest request, so what it owes may take long. */
  private boolean isExcused;
  /** A proxy may have sent a late call to a silent node, and would send a repeat elsewhere. */
  boolean isProxied;
  /** The id of the member that last answered, or 0. */
  private long member;

  /** Hears the parts of a long reply, so that a slow path is not taken for a silent one. */
  private final class Ear extends ClientStreamTracer {
    private final Download download;

    Ear(Download download) {
      this.download = download;
    }

    CallOptions options() {
      return CallOptions.DEFAULT.withStreamTracerFactory(new Factory() {
        @Override
        public ClientStreamTracer newClientStreamTracer(StreamInfo info, Metadata headers) {
          return Ear.this;
        }
      });
    }

    @Override
    public void inboundHeaders() {
      heardAt = Time.now();
    }

    @Override
    public void inboundWireSize(long bytes) {
      heardAt = Time.now();
      download.count(bytes);
      traffic.count(bytes);
    }

    @Override
    public void inboundTrailers(Metadata trailers) {
      heardAt = Time.now();
    }
  }

  Link(Router router, Nodes.Node node) {
    this.router = router;
    this.node = node;
    var builder = NettyChannelBuilder.forAddress(node.address())
                      .overrideAuthority(node.endpoint().getAuthority())
                      .executor(router.loop)
                      .disableRetry()
                      .initialFlowControlWindow(FIRST_WINDOW)
                      .maxInboundMessageSize(Integer.MAX_VALUE);
    var open = router.loop.root.child();
    if (router.hasRestarted) {
      NetworkThread.give(builder, open);
    }
    var tls = router.settings.tls();
    channel = (tls == null ? builder.usePlaintext() : builder.sslContext(tls.context())).build();
    open.onEnd(channel::shutdownNow);
    use = open.child();
    use.onEnd(() -> {
      channel.shutdown();
      open.after(LINGER, () -> traffic.whenIdle(open, open::end));
    });
    login = new Login(this, router);
    entrance = new Entrance(this, router);
  }

  /** Calls back once the node has greeted, or the dial has failed. */
  void dial(Runnable onGreeting, Consumer<String> onFailure) {
    var state = use.hasEnded() ? ConnectivityState.SHUTDOWN : channel.getState(true);
    switch (state) {
      case READY -> {
        channel.notifyWhenStateChanged(state, () -> router.leave(this, "the connection closed"));
        onGreeting.run();
      }
      // Only a call is told why a dial failed.
      case TRANSIENT_FAILURE -> probe(use, onFailure);
      case IDLE, CONNECTING ->
        channel.notifyWhenStateChanged(state, () -> dial(onGreeting, onFailure));
      case SHUTDOWN -> {
      }
    }
  }

  /** A full node may greet after a while, and keep the calls in its line. */
  void lookForRoomAfter(long waited) {
    use.after(router.patience.spreadOut(waited), () -> {
      if (!hasServed && owedAnswers > 0) {
        router.lookFor(LOOK_LASTS, this, "the node has no room", () -> !hasServed);
        lookForRoomAfter(2 * waited);
      }
    });
  }

  /** Starts a stream that ends with the scope. A stream that the node ends counts as failed. */
  <Q, R> ClientCall<Q, R> open(Scope scope, MethodDescriptor<Q, R> method, Metadata sent,
      Download download, Consumer<R> onReply, Consumer<Failure> onEnd) {
    var call = channel.newCall(method, new Ear(download).options());
    var stream = scope.child();
    var isClosed = new AtomicBoolean();
    call.start(new ClientCall.Listener<>() {
      @Override
      public void onHeaders(Metadata headers) {
        isProxied |= Headers.showProxy(headers);
        entrance.hearGeneration(Headers.generationIn(headers));
      }

      @Override
      public void onMessage(R reply) {
        if (!stream.hasEnded()) {
          onReply.accept(reply);
          // As a step of its own, so that a busy stream lets the loop's timers run.
          router.loop.execute(() -> call.request(1));
        }
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        isClosed.set(true);
        entrance.hearGeneration(Headers.generationIn(trailers));
        if (!stream.hasEnded()) {
          stream.end();
          var cause =
              status.isOk() ? Status.UNAVAILABLE.withDescription("the stream ended") : status;
          onEnd.accept(Failure.of(cause, trailers, router.settings.user() != null));
        }
      }
    }, sent);
    call.request(1);
    stream.onEnd(() -> {
      // gRPC would reset even a stream that has ended, in a packet of its own.
      if (!isClosed.get()) {
        call.cancel("no longer needed", null);
      }
    });
    return call;
  }

  /** Makes one attempt at a call, whose answer the node may put off for a time. */
  <Q, R> void send(Scope scope, MethodDescriptor<Q, R> method, Q request, String token,
      long owedAfter, Download download, Consumer<R> onReply, Consumer<Failure> onFailure) {
    if (scope.hasEnded()) {
      return;
    }
    var attempt = scope.child();
    if (owedAfter > 0) {
      attempt.after(owedAfter, () -> expectAnswer(attempt));
    } else if (method != Methods.PROBE) {
      expectAnswer(attempt);
    }
    long sentAt = Time.now();
    // The reply is held until the stream has ended, since acting on it would reset the stream.
    var replies = new ArrayList<R>(1);
    var call =
        open(attempt, method, router.headers.forCall(token), download, replies::add, failure -> {
          attempt.end();
          if (replies.isEmpty()) {
            onFailure.accept(failure);
          } else {
            if (method != Methods.PROBE && owedAfter == 0) {
              hasServed = true;
              router.patience.refill(Time.now());
              router.patience.noteRoundTrip(Time.since(sentAt));
            }
            noteMember(Methods.headerOf(replies.get(0)).getMemberId());
            onReply.accept(replies.get(0));
          }
        });
    call.sendMessage(request);
    call.halfClose();
  }

  /** A proxy that sends no header shows itself when two members answer on one connection. */
  private void noteMember(long id) {
    if (id != 0) {
      isProxied |= member != 0 && member != id;
      member = id;
    }
  }

  /**
   * Until the scope ends, a node that sends nothing is probed, and left if another greets first.
   */
  private void expectAnswer(Scope owed) {
    if (owedAnswers++ == 0 || isExcused) {
      listen(false);
    }
    owed.onEnd(() -> {
      if (--owedAnswers == 0) {
        suspicion.end();
      }
    });
  }

  private void listen(boolean excuses) {
    if (suspicion != null) {
      suspicion.end();
    }
    suspicion = use.child();
    isExcused = excuses;
    long since = Time.now();
    var patience = router.patience;
    router.afterPatience(suspicion, excuses ? patience::longWait : patience::shortWait, () -> {
      if (heardAt - since > 0) {
        listen(excuses);
      } else {
        suspect(suspicion, since);
      }
    });
  }

  private void suspect(Scope scope, long since) {
    long grace = router.patience.span();
    router.patience.spend();
    isExcused = false;
    router.afterPatience(scope, () -> router.patience.shortWait(grace), () -> {
      if (heardAt - since > 0) {
        listen(true);
      } else {
        router.seekOther(this, "the node is silent", () -> heardAt - since <= 0);
      }
    });
    probe(scope, outcome -> {
      listen(true);
      router.endSearchUnlessNeeded();
    });
  }

  private void probe(Scope scope, Consumer<String> onOutcome) {
    send(scope, Methods.PROBE, Empty.getDefaultInstance(), "", 0, new Download(),
        reply
        -> onOutcome.accept("a dial failed"),
        failure -> onOutcome.accept(failure.toString()));
  }
}
