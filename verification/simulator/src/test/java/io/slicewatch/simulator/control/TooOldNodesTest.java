package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage.Heartbeat;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import org.junit.jupiter.api.Test;

class TooOldNodesTest {
  private static final class Deaf implements Actor {
    @Override
    public void start() {}

    @Override
    public void receive(Address from, Message message) {}
  }

  @Test
  void aNodeDoesNoWorkWhileOneOfTheSecondReleaseRuns() {
    try (ControlRig rig = ControlRig.started(1, 4, 4)) {
      int old = 3;
      Context oldNode =
          rig.host(old).spawn(new Address(old, Address.Kind.CALLER, -1), _ -> new Deaf());
      rig.world
          .network()
          .setFilter((from, to, message) -> {
            if (from.equals(Address.agent(old))
                && message instanceof Heartbeat beat
                && beat.node().abilities().level() > 1) {
              oldNode.send(to, asOfLevelOne(beat));
              return true;
            }
            return false;
          });
      rig.run(5);
      rig.host(1).kill();
      rig.boot(1);
      rig.run(20);

      assertThat(rig.mapOrNull(1)).isNull();
      assertThat(((OperatorReply.NodeView) rig.ask(1, new OperatorRequest.GetView())).notReady())
          .contains("node 3 runs release 0.2.0", "through 0.3.0");

      rig.host(old).kill();
      rig.await("the others work", 60, rig::allReady);
    }
  }

  private static Heartbeat asOfLevelOne(Heartbeat beat) {
    return new Heartbeat(
        beat.node().with(new Member.Abilities("0.2.0", 1, 17_500)),
        beat.mapVersion(),
        beat.ancestry(),
        beat.sentNs(),
        beat.clock(),
        beat.echo(),
        beat.health(),
        beat.checkpoints(),
        beat.shards(),
        beat.lanes(),
        0,
        null,
        null);
  }
}
