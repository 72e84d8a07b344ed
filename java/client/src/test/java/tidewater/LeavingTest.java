package tidewater;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidewater.DevCluster.until;

import org.junit.jupiter.api.Test;
import tidewater.TidewaterException.Kind;

class LeavingTest extends OneNode {
  @Test
  void drainDoesNotWaitForASessionThatWillNeverCome() throws Exception {
    var instance = client.join(new Plan(SHORT).register("pay", "a", "a:1"));
    var session = instance.session();
    instance.leave(() -> assertDoesNotThrow(() -> {
      cluster.run("revoke", Long.toHexString(session.leaseId()));
      until(session::hasEnded);
      assertFails(Kind.CLOSED, instance::session);
    }));
  }

  @Test
  void drainMayPutTheKeyAgain() throws Exception {
    var instance = client.join(new Plan(LONG).register("pay", "a", "a:1"));
    var session = instance.session();
    var key = Range.SERVICES + "pay/a";
    instance.leave(() -> assertDoesNotThrow(() -> {
      assertTrue(other.get(key).isEmpty());
      session.put(key, "draining");
      // A later change reaches the client only after its watches have brought that put.
      var ahead = other.session(LONG).lock("later");
      var behind = session.lockAsync("later");
      until(() -> assertDoesNotThrow(() -> contenders("later")) == 2);
      ahead.close();
      behind.get().close();
      assertEquals("draining", other.get(key).orElseThrow().value());
    }));
  }

  @Test
  void leaderThatLeavesFromItsWorkHasLeftWhenLeadReturns() throws Exception {
    var instance = client.join(new Plan(LONG).election("e", ""));
    instance.session().put("owned", "");
    instance.candidacy("e").lead(grant -> {
      instance.close();
      assertEquals(1, contenders("e"));
    });
    assertTrue(other.get("owned").isEmpty());
  }
}
