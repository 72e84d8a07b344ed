package tidewater.internal;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tidewater.TidewaterException;
import tidewater.TidewaterException.Kind;
import tidewater.wire.AssignRequest;
import tidewater.wire.AssignResponse;
import tidewater.wire.Partition;
import tidewater.wire.Standing;

/** An instance's part in an assignment of partitions, for as long as one claim lasts. */
public final class Worker {
  public record Terms(ByteString name, int partitions, ByteString value, long gatherNanos) {}

  /** Starts the work on a partition, which is to stop when the tenure or the scope ends. */
  @FunctionalInterface
  public interface Runner {
    CompletableFuture<Void> start(int number, Tenure tenure, Scope wanted);
  }

  private final Lease lease;
  private final Terms terms;
  private final Scope serving;
  private final Runner runner;
  private final Consumer<TidewaterException> onFailure;
  private final Claim claim;
  /** The partitions of the latest reply by their keys, even those that were released since. */
  private Map<ByteString, Ownership> owned = new HashMap<>();
  private Call<AssignRequest, AssignResponse> latest;
  /** An answered call may have been given partitions. */
  private boolean mayOwn;
  private long enteredAt;
  private long digest;

  /** The worker ends the scope if its claim is lost, and leaves when the scope ends. */
  public Worker(Lease lease, Terms terms, Scope serving, Runner runner,
      Consumer<TidewaterException> onFailure) {
    this.lease = lease;
    this.terms = terms;
    this.runner = runner;
    this.onFailure = onFailure;
    claim = new Claim(lease, terms.name(), "+partitions=" + terms.partitions(), terms.value());
    this.serving = serving.endingWith(claim.life);
  }

  public void start() {
    serving.onEnd(() -> claim.withdraw().thenRun(this::releaseUnseen));
    serving.afterFailures(serving::end);
    claim.enter(serving, () -> {
      enteredAt = Time.now();
      poll();
    }, this::fail);
  }

  private AssignRequest.Builder request() {
    return AssignRequest.newBuilder().setClaim(claim.onWire()).setValue(terms.value());
  }

  private void poll() {
    var request =
        request()
            .setWaitMs(Time.millis(lease.pollWait()))
            .setKnownDigest(digest)
            .setGatherMs(Time.millis(Math.max(terms.gatherNanos() - Time.since(enteredAt), 0)));
    var before = lease.run();
    latest = lease.call(serving, Methods.ASSIGN, request.build()).longPoll(lease.pollWait());
    latest.start(answer -> {
      mayOwn = true;
      reconcile(answer.reply(),
          Sighting.ofAdmission(answer.reply().getHeader(), answer.sentAt(), before));
    }, this::rejected);
  }

  private void rejected(TidewaterException failure) {
    if (failure.kind() == Kind.OUT_OF_ROOM) {
      mayOwn = true;
      serving.retry("take partitions", failure, this::poll);
    } else {
      fail(failure);
    }
  }

  private void fail(TidewaterException failure) {
    if (failure.kind() != Kind.FENCED) {
      onFailure.accept(failure);
      serving.end();
    }
  }

  private void reconcile(AssignResponse reply, Sighting sighting) {
    if (reply.getStanding() == Standing.GONE) {
      serving.end();
      return;
    }
    var earlier = owned;
    owned = new HashMap<>();
    for (var partition : reply.getPartitionsList()) {
      var known = earlier.remove(partition.getKey());
      var ownership = known == null ? new Ownership(partition, sighting) : known;
      owned.put(partition.getKey(), ownership);
      if (partition.getShouldRelease()) {
        ownership.wanted.end();
      } else if (known == null) {
        ownership.work();
      }
    }
    earlier.values().forEach(gone -> gone.held.withdraw());
    digest = reply.getDigest();
    poll();
  }

  /**
   * Releases what was given to a call whose answer never came. Nothing is, once the claim is gone.
   */
  private void releaseUnseen() {
    if (mayOwn || latest != null && latest.hasLooseCopy()) {
      lease.call(lease.life, Methods.ASSIGN, request().build()).start(answer -> {
        for (var partition : answer.reply().getPartitionsList()) {
          if (!owned.containsKey(partition.getKey())) {
            lease.remove(new Stray(partition.getKey(), Stray.ANY_TIME, null), () -> {});
          }
        }
      }, cause -> lease.life.retry("leave the workers", cause, this::releaseUnseen));
    }
  }

  /** One partition's key. It is released once it is not wanted and its work has returned. */
  private final class Ownership {
    private final int number;
    private final Claim held;
    private final Scope wanted;
    private boolean isWorking;

    Ownership(Partition partition, Sighting sighting) {
      number = partition.getNumber();
      held = new Claim(lease, partition.getKey(), partition.getToken(), sighting);
      wanted = serving.child().endingWith(held.life);
      wanted.onEnd(() -> {
        if (!isWorking) {
          held.withdraw();
        }
      });
    }

    /** Waits out any doubt first. */
    void work() {
      held.await(wanted, lease.life, this::workUnder, Worker.this::fail);
    }

    private void workUnder(Tenure tenure) {
      isWorking = true;
      var stint = wanted.child();
      runner.start(number, tenure, stint).thenRunAsync(() -> {
        isWorking = false;
        stint.end();
        if (wanted.hasEnded()) {
          held.withdraw();
        } else {
          work();
        }
      }, lease.tidying);
    }
  }
}
