package tidewater.internal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewater.TidewaterException;
import tidewater.wire.RequestOp;
import tidewater.wire.ResponseOp;
import tidewater.wire.TxnRequest;
import tidewater.wire.TxnResponse;

/** Operations that are safe to repeat, run in order in as few transactions as the cluster takes. */
public final class Batch {
  public record Result(ResponseOp response, Origin from) {}

  private final Router router;
  private final Scope scope;
  private final List<RequestOp> ops;
  private final List<Result> results = new ArrayList<>();
  private final List<Call<TxnRequest, TxnResponse>> calls = new ArrayList<>();
  /** This leaves some of the usual limit of 128 operations for nested ones. */
  private int size = 100;

  public Batch(Router router, Scope scope, List<RequestOp> ops) {
    this.router = router;
    this.scope = scope;
    this.ops = ops;
  }

  public void start(Consumer<List<Result>> onResults, Consumer<TidewaterException> onFailure) {
    var part = ops.subList(results.size(), Math.min(results.size() + size, ops.size()));
    if (part.isEmpty()) {
      onResults.accept(results);
      return;
    }
    var txn = TxnRequest.newBuilder().addAllSuccess(part).build();
    var call = new Call<>(router, scope, Methods.TXN, txn);
    calls.add(call);
    Consumer<TidewaterException> failed = failure -> {
      if (part.size() > 1 && isTooLarge(failure)) {
        size = part.size() / 2;
        start(onResults, onFailure);
      } else {
        onFailure.accept(failure);
      }
    };
    call.start(answer -> {
      var from = Origin.of(answer.reply().getHeader(), answer.sentAt());
      answer.reply().getResponsesList().forEach(one -> results.add(new Result(one, from)));
      start(onResults, onFailure);
    }, failed);
  }

  /** See {@link Call#hasLooseCopy}. */
  public boolean hasLooseCopy() {
    return calls.stream().anyMatch(Call::hasLooseCopy);
  }

  private static boolean isTooLarge(TidewaterException failure) {
    return Stream.of("too many operations", "request is too large", "larger than max")
        .anyMatch(failure.getMessage()::contains);
  }
}
