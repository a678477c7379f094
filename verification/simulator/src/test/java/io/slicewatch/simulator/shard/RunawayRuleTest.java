package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A rule has 1ms for 1m. Simulated work takes no time, so it is kept behind by losing its verdicts
 * on their way to the verdict log.
 */
class RunawayRuleTest {
  /** More verdicts than the copies can keep, and a five-hundredth of those that are due. */
  private static final int MOST_WAITING = 480_000;

  private static final int BATCHES_A_SECOND = 4;

  private static final String SOUND =
      """
      event job(id: key) event hold(id: key) event capture(id: key)
      rule settled per id { expect hold followed by capture within 2s }
      """;
  private static final String RUNAWAY =
      """
      rule nag per id {
        state start { on job -> open }
        state open { after 1ms fail "still running" -> open }
      }
      """;

  private final ShardRig rig =
      new ShardRig(SOUND + RUNAWAY, new Shape(3, 3, 2, 1, 256 << 20, Duration.ofSeconds(30)));
  private final Application shop = rig.source("shop", "job", "hold", "capture");
  private final Map<Verdict, Set<Long>> copiesByGap = new HashMap<>();
  private final Map<Integer, Integer> passing = new HashMap<>();
  private boolean isTrickling;

  @BeforeEach
  void runAway() {
    rig.world
        .network()
        .addObserver((from, _, message) -> {
          if (message instanceof VerdictMessage.Relay relay) {
            for (VerdictBatch batch = new VerdictBatch(relay.batch()); batch.next(); ) {
              if (!batch.model().gaps().isEmpty()) {
                copiesByGap.computeIfAbsent(batch.verdict(), _ -> new HashSet<>()).add(from.id());
              }
            }
          }
        });
    rig.world
        .network()
        .setFilter((from, _, message) ->
            message instanceof VerdictMessage.Publish publish
                && VerdictBatch.ruleOf(publish.batch()).equals("nag")
                && !(isTrickling
                    && passing.merge(from.node(), 1, Integer::sum) <= BATCHES_A_SECOND));
    int logNode = rig.cluster.map().log(LogChain.VERDICTS).primary().node();
    // No message is lost inside a node.
    for (int choice = 0; rig.copies().stream().anyMatch(copy -> copy.node() == logNode); choice++) {
      rig.shuffle(OperatorRequest.Shuffle.Move.MOVE_SHARD, choice);
      rig.run(1);
      rig.await(rig::isSettled);
    }
    rig.play(2000, 1, i -> shop.emit("job", Map.of("id", "j" + i)));
  }

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void anotherRuleGoesOnWhileItFallsBehind() {
    rig.run(20);

    assertHoldIsReported();
  }

  @Test
  @KnownBug("W3")
  void andSoDoItsShardsCheckpoints() {
    rig.play(50_000, 25, i -> shop.emit("capture", Map.of("id", "c" + i)));

    assertThat(rig.copies())
        .map(copy -> Duration.ofNanos(rig.status(copy).checkpointAgeNs()))
        .allMatch(age -> !age.isNegative() && age.toSeconds() < 20);
  }

  @Test
  void itsRemovalStopsItWhereItIsWithOneGapFromEveryCopy() {
    rig.run(120);

    assertThat(
            rig.operator.await(new OperatorRequest.ApplyRules(Map.of("all", SOUND), false, false)))
        .get()
        .isInstanceOf(OperatorReply.Applied.class);
    rig.run(6);
    rig.world.network().setFilter((_, _, _) -> false);
    rig.world.runUntil(
        () -> rig.subscriber.deliveries().size() > MOST_WAITING, Duration.ofSeconds(10));
    assertThat(rig.subscriber.deliveries().size()).isBetween(1, MOST_WAITING);

    assertThat(rig.total(ShardStatus::rows)).isZero();
    assertHoldIsReported();
    assertThat(copiesByGap).hasSize(1);
    Verdict gap = copiesByGap.keySet().iterator().next();
    assertThat(copiesByGap.get(gap)).hasSameSizeAs(rig.copies());
    assertThat(rig.inconclusive()).contains(gap);
    assertThat(gap.rule().name()).isEqualTo("nag");
    assertThat(gap.gaps().getFirst().cause()).isEqualTo("abandoned");

    Host host = rig.world.host(rig.copies().getFirst().node());
    host.kill();
    rig.cluster.boot(host);
    rig.run(30);

    assertThat(copiesByGap).containsOnlyKeys(gap);
    assertThat(rig.total(ShardStatus::digestsCompared)).isPositive();
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  @Test
  void itIsNotSuspendedWhileTheVerdictLogTakesNothing() {
    rig.run(60);

    assertThat(rig.cluster.map().inForce().suspended()).isEmpty();
  }

  @Test
  void itIsSuspendedOnceItHasLostHalfAMinuteThoughItWorks() {
    for (int second = 0;
        second < 60 && rig.cluster.map().inForce().suspended().isEmpty();
        second++) {
      passing.clear();
      isTrickling = true;
      rig.run(1);
    }
    assertThat(rig.cluster.map().inForce().suspended()).containsOnlyKeys("nag");
    rig.run(6);
    rig.world.network().setFilter((_, _, _) -> false);
    rig.run(6);

    assertThat(rig.total(ShardStatus::rows)).isZero();
    assertHoldIsReported();
    assertThat(copiesByGap.keySet())
        .extracting(gap -> gap.gaps().getFirst().cause())
        .contains("abandoned", "suspended");
  }

  private void assertHoldIsReported() {
    shop.emit("hold", Map.of("id", "h"));
    rig.run(4);
    assertThat(rig.violated("settled", "id")).containsExactly("h");
  }
}
