package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The engine's rows on disk, with their index entries, on a whole cluster. The rules keep a text,
 * or their rows would go to tiles, as in {@link TilesTest}.
 */
class ColdRowsTest {
  private static final int HOLDS = 3000;
  private static final String RULES =
      """
      event hold(account: key, hold: key, note: text)
      event capture(hold: key)
      event close(account: key)
      rule once per hold {
        var kept: text = ""
        state start { on hold set kept = note -> open }
        state open { on capture fail "captured" -> done  after 60s fail "expired" -> done }
      }
      rule closed per account, hold {
        var kept: text = ""
        state start { on hold set kept = note -> open }
        state open { on close fail "closed" -> done }
      }
      """;

  @Test
  void eventsParentsAndTimersReachThemAfterAMoveASplitAndAMerge() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(4, 4, 2, 2, 1 << 20, Duration.ofSeconds(30)))) {
      Application source = rig.source("auth", "hold", "capture", "close");
      hold(rig, source);
      for (Move move : List.of(Move.MOVE_SHARD, Move.SPLIT_SHARD, Move.MERGE_SHARDS)) {
        rig.shuffle(move, 1);
        rig.await(rig::isSettled);
      }
      rig.run(10);

      long thawsBefore = thaws(rig);
      rig.play(HOLDS / 3, 1, i -> source.emit("close", Map.of("account", "a" + i)));
      rig.await(() -> rig.violated("closed", "hold").size() == HOLDS);
      long thawsForParents = thaws(rig);
      rig.play(HOLDS / 100, 1, i -> source.emit("capture", Map.of("hold", "h" + 100 * i)));
      rig.await(() -> rig.violated("once", "hold").size() == HOLDS);

      List<String> holds = IntStream.range(0, HOLDS).mapToObj(i -> "h" + i).sorted().toList();
      assertThat(rig.violated("closed", "hold").stream().sorted()).isEqualTo(holds);
      assertThat(rig.violated("once", "hold").stream().sorted()).isEqualTo(holds);
      assertThat(rig.subscriber.violations())
          .filteredOn(verdict -> verdict.message().equals("captured"))
          .hasSize(HOLDS / 100);
      assertThat(thawsForParents).isGreaterThan(thawsBefore);
      assertThat(thaws(rig)).isGreaterThan(thawsForParents);
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }

  /** Files of pages have no parity, since each copy's own checkpoint and logs hold their rows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 130})
  void damageInThePagesOfBothTwinsAtOnceLosesNothing(int idleSeconds) {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(2, 2, 1, 2, 1 << 20, Duration.ofSeconds(30)))) {
      Application source = rig.source("auth", "hold", "capture", "close");
      hold(rig, source);
      rig.run(idleSeconds);
      for (ShardCopy copy : rig.copies()) {
        Host host = rig.world.host(copy.node());
        String pages = "shard/" + copy.id() + "/tiles/.*[13579bdf]\\.tile";
        // Some of a file's slots are free, so one flip may do no harm.
        for (int i = 0; i < 200; i++) {
          assertThat(host.disk().flipBit(path -> path.matches(pages))).isPresent();
        }
      }

      rig.play(HOLDS / 3, 1, i -> source.emit("close", Map.of("account", "a" + i)));
      rig.run(70);

      assertThat(rig.violated("closed", "hold")).hasSize(HOLDS).doesNotHaveDuplicates();
      assertThat(rig.violated("once", "hold")).hasSize(HOLDS).doesNotHaveDuplicates();
      assertThat(rig.inconclusive()).isEmpty();
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }

  private static void hold(ShardRig rig, Application source) {
    rig.play(
        HOLDS,
        2,
        i -> source.emit("hold", Map.of("account", "a" + i / 3, "hold", "h" + i, "note", "n")));
    rig.run(10);
  }

  private static long thaws(ShardRig rig) {
    return rig.cluster.hosts().stream()
        .map(host -> (NodeAgent) requireNonNull(host.actor(Address.agent(host.id()))))
        .mapToLong(agent -> requireNonNull(agent.services()).rowBudget().thaws())
        .sum();
  }
}
