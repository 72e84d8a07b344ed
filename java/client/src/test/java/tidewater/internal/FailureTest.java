package tidewater.internal;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.internal.GrpcUtil.Http2Error;
import org.junit.jupiter.api.Test;

class FailureTest {
  @Test
  void aResetStreamMayHaveBeenApplied() {
    for (var reset : Http2Error.values()) {
      assertTrue(Failure.of(reset.status(), new Metadata(), false).mayBeApplied(), reset.name());
    }
    var own = Status.PERMISSION_DENIED.withDescription("etcdserver: permission denied");
    assertFalse(Failure.of(own, new Metadata(), false).mayBeApplied());
  }
}
