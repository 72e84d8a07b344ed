import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;

/**
 * Keeps a client from going back to a cluster that a restore has superseded. A restored cluster
 * names its generation in each reply, as text that sorts by age. This sends the greatest that it
 * has seen with each call, and older clusters refuse such calls.
 */
final class NewestGeneration implements ClientInterceptor {
  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("tidewater-generation", Metadata.ASCII_STRING_MARSHALLER);

  private final AtomicReference<String> newest = new AtomicReference<>("");

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel channel) {
    return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata request) {
        if (!newest.get().isEmpty()) {
          request.put(HEADER, newest.get());
        }
        super.start(learning(listener), request);
      }
    };
  }

  private <R> ClientCall.Listener<R> learning(ClientCall.Listener<R> listener) {
    return new SimpleForwardingClientCallListener<>(listener) {
      @Override
      public void onHeaders(Metadata reply) {
        if (reply.containsKey(HEADER)) {
          newest.accumulateAndGet(reply.get(HEADER), BinaryOperator.maxBy(String::compareTo));
        }
        super.onHeaders(reply);
      }
    };
  }
}
