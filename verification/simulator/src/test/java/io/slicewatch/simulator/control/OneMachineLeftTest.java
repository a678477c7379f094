package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import org.junit.jupiter.api.Test;

/** Clusters that are left with one machine. Nodes 0 and 2 are on m0, and node 1 is on m1. */
class OneMachineLeftTest {
  @Test
  void theLastNodeOfTheSecondMachineCanBeDrained() {
    try (ControlRig rig = ControlRig.started(1, 3, 2)) {
      rig.run(10);

      assertThat(rig.ask(0, new OperatorRequest.Drain(1, false)))
          .isInstanceOf(OperatorReply.Done.class);

      rig.await("node 1 has left", 300, () -> rig.map(0).member(1) == null);
    }
  }

  @Test
  void drainingTheDeadSecondMachineLetsTheLogsGoOn() {
    try (ControlRig rig = ControlRig.started(1, 3, 2)) {
      rig.run(10);
      rig.host(1).losePower();
      rig.run(30);

      assertThat(rig.ask(0, new OperatorRequest.Drain(1, false)))
          .isInstanceOf(OperatorReply.Done.class);

      rig.await("every log is open on running nodes", 300, rig::allReady);
    }
  }
}
