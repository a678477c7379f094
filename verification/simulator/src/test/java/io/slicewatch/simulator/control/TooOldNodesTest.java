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
import java.util.Map;
import java.util.function.Function;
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
      poseAs(rig, old, new Member.Abilities("0.2.0", 1, 17_500));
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

  @Test
  void aRuleWithALookUpIsNotChangedWhileANodeWouldNotHandItOn() {
    String rules =
        """
        event open(session: key, user: key)
        event use(session: key, size: int) with user from last open by session within 1h
        rule r per user { state s { on use if GUARD fail "x" } }
        """;
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      Function<String, OperatorReply> apply =
          guard -> {
            rig.run(3);
            Map<String, String> files = Map.of("look.rules", rules.replace("GUARD", guard));
            return rig.ask(1, new OperatorRequest.ApplyRules(files, false, false));
          };
      poseAs(rig, 2, new Member.Abilities("0.4.0", 3, 17_500));

      assertThat(apply.apply("size > 1")).isInstanceOf(OperatorReply.Applied.class);
      assertThat(apply.apply("size > 2")).isInstanceOf(OperatorReply.Applied.class);
      assertThat(apply.apply("size < 2")).asString().contains("still runs an older release");

      rig.world.network().setFilter((_, _, _) -> false);
      assertThat(apply.apply("size < 2")).isInstanceOf(OperatorReply.Applied.class);
    }
  }

  private static void poseAs(ControlRig rig, int node, Member.Abilities abilities) {
    Context sender =
        rig.host(node).spawn(new Address(node, Address.Kind.CALLER, -1), _ -> new Deaf());
    rig.world
        .network()
        .setFilter((from, to, message) -> {
          if (from.equals(Address.agent(node)) && message instanceof Heartbeat beat) {
            sender.send(to, with(abilities, beat));
            return true;
          }
          return false;
        });
  }

  private static Heartbeat with(Member.Abilities abilities, Heartbeat beat) {
    return new Heartbeat(
        beat.node().with(abilities),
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
