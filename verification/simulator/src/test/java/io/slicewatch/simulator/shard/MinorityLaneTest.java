package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A lane whose pair and one twin run, while most voters are down. */
class MinorityLaneTest {
  private static final String RULES =
      """
      event ping(id: key)
      rule pinged per id { state start { on ping fail "ping" } }
      """;

  @Test
  void aLaneGoesOnAcceptingWhileMostVotersAreDown() {
    Shape fiveVoters = new Shape(10, 10, 1, 1, 1L << 30, Duration.ofSeconds(30));
    try (ShardRig rig = new ShardRig(RULES, fiveVoters)) {
      Application source = rig.source("pinger", "ping");
      List<Integer> voters = rig.cluster.map().voters();
      for (int choice = 0; !Collections.disjoint(voters, pairOf(rig)); choice++) {
        rig.shuffle(Move.MOVE_LOG, choice);
        rig.run(3);
      }
      rig.run(5);
      int oneTwin = rig.copies().getFirst().node();
      List<Integer> victims = voters.stream().filter(node -> node != oneTwin).limit(3).toList();
      victims.forEach(node -> rig.world.host(node).kill());

      AtomicInteger accepted = new AtomicInteger();
      rig.play(
          30,
          30,
          i -> {
            source.emit("ping", Map.of("id", "p" + i));
            source.whenAccepted(accepted::incrementAndGet);
          });
      rig.run(2);

      assertThat(accepted).as("of one event a second").hasValue(30);
    }
  }

  private static List<Integer> pairOf(ShardRig rig) {
    return rig.cluster.map().log(0).open().holders();
  }
}
