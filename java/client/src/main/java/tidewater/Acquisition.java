package tidewater;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tidewater.TidewaterException.Kind;
import tidewater.internal.Claim;
import tidewater.internal.Lease;
import tidewater.internal.Loop;
import tidewater.internal.Scope;
import tidewater.internal.Tenure;

/** One call for a lock. Unless it ends with a grant, it leaves no key behind. */
final class Acquisition {
  private final Client client;
  private final Lease lease;
  private final ByteString name;
  private final String suffix;
  private final ByteString value;
  private Scope scope;
  private CompletableFuture<Grant> result;
  /** Ends when the caller will queue no longer. */
  private Scope patience;
  private boolean mayQueue = true;
  private Claim claim;

  Acquisition(Client client, Lease lease, ByteString name, String suffix, ByteString value) {
    this.client = client;
    this.lease = lease;
    this.name = name;
    this.suffix = suffix;
    this.value = value;
  }

  CompletableFuture<Grant> untilGranted() {
    return start(() -> {});
  }

  /** As {@link #untilGranted}, but what depends on the result does not run on the loop. */
  CompletableFuture<Grant> forCallbacks() {
    var granted = untilGranted();
    var result = new CompletableFuture<Grant>();
    result.whenComplete((grant, failure) -> granted.cancel(false));
    granted.whenCompleteAsync((grant, failure) -> {
      if (failure != null) {
        result.completeExceptionally(failure);
      } else if (!result.complete(grant)) {
        grant.close();
      }
    }, Loop.CALLBACKS);
    return result;
  }

  Optional<Grant> within(Duration wait) throws InterruptedException {
    return Optional.ofNullable(Loop.await(within(TimeUnit.NANOSECONDS.convert(wait))));
  }

  /** The result is null if another is still ahead after the wait. */
  private CompletableFuture<Grant> within(long waitNanos) {
    mayQueue = waitNanos > 0;
    return start(() -> scope.after(waitNanos, () -> {
      scope.after(client.timeoutNanos, () -> result.completeExceptionally(client.gaveUp(false)));
      patience.end();
    }));
  }

  private CompletableFuture<Grant> start(Runnable setLimits) {
    return client.loop.start((scope, result) -> {
      this.scope = scope;
      this.result = result;
      patience = client.loop.root.child();
      scope.onEnd(() -> {
        if (claim != null) {
          claim.withdraw();
        }
        patience.end();
      });
      setLimits.run();
      enter();
    });
  }

  private void enter() {
    claim = new Claim(lease, name, suffix, value);
    if (!mayQueue) {
      claim.neverQueue();
    }
    claim.await(scope, patience, this::finish, this::failed);
  }

  private void finish(Tenure tenure) {
    if (tenure == null) {
      // So that the caller's next try does not find this one ahead.
      claim.withdraw().thenRun(() -> {
        result.complete(null);
        scope.end();
      });
    } else {
      if (result.complete(new Grant(client, tenure))) {
        claim = null;
      }
      scope.end();
    }
  }

  private void failed(TidewaterException failure) {
    if (client.loop.root.hasEnded()) {
      result.completeExceptionally(Loop.closed());
    } else if (lease.life.hasEnded()) {
      result.completeExceptionally(Lease.lost());
    } else if (failure.kind() != Kind.FENCED) {
      result.completeExceptionally(failure);
    } else if (!scope.hasEnded()) {
      // A waiter whose key was deleted queues again.
      enter();
    }
  }
}
