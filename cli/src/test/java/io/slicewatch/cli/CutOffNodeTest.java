package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A node that cannot reach the controller may not know the latest changes. */
class CutOffNodeTest {
  @Test
  void doesNotClaimThatNoEventsAreKept() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3))) {
      scratch.cluster().processes().subList(0, 2).forEach(Children::kill);

      Described.Reply reply =
          new Described(scratch.cluster().endpoints().getLast()).get("/v1/kept-events");

      assertThat(reply.status()).as(reply.body()).isEqualTo(503);
    }
  }
}
