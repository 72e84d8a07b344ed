package tidewater;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import tidewater.TidewaterException.Kind;
import tidewater.internal.Claim;
import tidewater.internal.Loop;
import tidewater.internal.Registrar;
import tidewater.internal.Scope;

/** An instance's part in one election. */
public final class Candidacy {
  /** A leader's work. It must return soon after its grant has ended. */
  @FunctionalInterface
  public interface Work<E extends Exception> {
    void run(Grant grant) throws E, InterruptedException;
  }

  static final long OUT_OF_ROOM_PAUSE_MILLIS = 1000;

  private final Client client;
  private final Registrar registrar;
  /** Ends when the instance resigns from all its elections. */
  private final Scope standing;
  private final Duties duties;
  private final ByteString name;
  private final ByteString value;
  /** Held while {@link #lead} runs. */
  private final ReentrantLock turn = new ReentrantLock();
  /** This belongs to the loop. */
  private Claim claim;

  Candidacy(Client client, Registrar registrar, Scope standing, Duties duties, ByteString name,
      ByteString value) {
    this.client = client;
    this.registrar = registrar;
    this.standing = standing;
    this.duties = duties;
    this.name = name;
    this.value = value;
  }

  /**
   * Calls the work on this thread each time that the instance becomes the leader. After a grant has
   * ended it waits to lead again: with the same token after mere doubt, and otherwise from the
   * back.
   *
   * <p>It returns when the instance leaves, or the work returns while its grant is held. Then, or
   * if it throws, the instance resigns until this is called again.
   */
  public <E extends Exception> void lead(Work<E> work) throws E, InterruptedException {
    turn.lockInterruptibly();
    var duty = duties.begin();
    try {
      boolean isFinished = false;
      while (!isFinished && !standing.hasEnded()) {
        isFinished = leadOnce(work);
      }
    } finally {
      client.loop.execute(this::resign);
      turn.unlock();
      duty.end();
    }
  }

  private <E extends Exception> boolean leadOnce(Work<E> work) throws E, InterruptedException {
    Grant grant;
    try {
      grant = Loop.await(client.loop.start(this::stand));
    } catch (TidewaterException failure) {
      if (failure.kind() == Kind.OUT_OF_ROOM) {
        Loop.LOG.warning("cannot enter the election: " + failure.getMessage());
        Thread.sleep(OUT_OF_ROOM_PAUSE_MILLIS);
      } else if (failure.kind() != Kind.FENCED && failure.kind() != Kind.CLOSED) {
        throw failure;
      }
      return failure.kind() == Kind.CLOSED;
    }
    try {
      work.run(grant);
      return grant.isHeld();
    } catch (TidewaterException failure) {
      if (grant.isHeld()) {
        throw failure;
      }
      return false;
    } catch (InterruptedException interrupt) {
      grant.tenure.end();
      throw interrupt;
    } finally {
      if (grant.isHeld() && !Thread.currentThread().isInterrupted()) {
        // This waits, so that the caller's next try does not find the key ahead.
        grant.close();
      }
      grant.tenure.end();
    }
  }

  private void stand(Scope scope, CompletableFuture<Grant> result) {
    if (claim != null && claim.life.hasEnded()) {
      claim.withdraw();
    }
    var leading = standing.child();
    leading.onEnd(() -> {
      result.completeExceptionally(Instance.left());
      result.thenAccept(grant -> grant.tenure.end());
    });
    result.thenCompose(grant -> grant.tenure.ended)
        .whenCompleteAsync((none, failure) -> leading.end(), leading);
    registrar.withLease(scope, lease -> {
      if (claim == null) {
        claim = registrar.takeEntered(name);
      }
      if (claim == null || claim.life.hasEnded()) {
        claim = new Claim(lease, name, value);
      }
      Grant.await(client, claim, scope, result);
    });
  }

  private void resign() {
    if (claim == null) {
      claim = registrar.takeEntered(name);
    }
    if (claim != null) {
      claim.withdraw();
    }
  }
}
