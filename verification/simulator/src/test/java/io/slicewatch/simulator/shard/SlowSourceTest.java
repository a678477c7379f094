package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.cluster.shard.ShardMessage;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** A source is cut off for long, and every rule waits for it. */
class SlowSourceTest {
  private static final String RULES =
      """
      event close(id: key) event use(id: key, body: text)
      rule unused per id { state start { on close -> closed } state closed { on use fail "used" } }
      """;
  private static final String BODY = "x".repeat(200);
  private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();

  @Test
  void alertsThatItCannotChangeArePromptAndTheLanesKnowThatTheScoutsLead() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(4, 4, 2, 4, 256 << 20, Duration.ofSeconds(30)))) {
      Application busy = rig.source("busy", "close", "use");
      Application slow = rig.source("slow", "use");
      rig.play(100, 2, i -> busy.emit("close", Map.of("id", "closed" + i)));
      rig.run(2);
      Map<Long, Long> scoutsUntilNs = new HashMap<>();
      List<Long> scoutsLagsNs = new ArrayList<>();
      rig.world
          .network()
          .addObserver((from, _, message) -> {
            long nowNs = rig.world.trueTimeNs();
            if (message instanceof ShardMessage.Progress progress && progress.isScouting()) {
              scoutsUntilNs.put(from.id(), nowNs + SECOND_NS / 4);
            } else if (message instanceof FeedMessage.Subscribing node) {
              node.subscriptions().stream()
                  .filter(each -> nowNs < scoutsUntilNs.getOrDefault(each.copy(), 0L))
                  .forEach(each -> scoutsLagsNs.add(nowNs - each.judgedNs()));
            }
          });

      slow.host().pause();
      rig.play(
          20_000,
          20,
          i -> {
            String id = i % 200 == 0 ? "closed" + i / 200 : "open" + i;
            busy.emit("use", Map.of("id", id, "body", BODY));
          });
      slow.host().resume();
      rig.run(5);

      assertThat(rig.violated("unused", "id")).hasSize(100);
      assertThat(rig.longestDelay("unused")).isLessThan(Duration.ofSeconds(2));
      assertThat(scoutsLagsNs).isNotEmpty().allMatch(lagNs -> lagNs < 2 * SECOND_NS);
    }
  }

  /** The copy that scouts stands at the present, but its state is as old as the stall. */
  @Test
  void theTwinThatWorksOffALongStallDoesNotGoBackToTheStateOfTheOneThatScouts() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(4, 4, 1, 1, 256 << 20, Duration.ofMinutes(3)))) {
      Application busy = rig.source("busy", "close", "use");
      Application slow = rig.source("slow", "use");
      rig.play(12_000, 4, i -> busy.emit("close", Map.of("id", "closed" + i)));
      Map<Long, List<Long>> cutsNsByCopy = new HashMap<>();
      rig.world
          .network()
          .addObserver((from, _, message) -> {
            if (message instanceof ShardMessage.Progress progress) {
              cutsNsByCopy.computeIfAbsent(from.id(), _ -> new ArrayList<>()).add(progress.cutNs());
            }
          });
      IntConsumer use = i -> busy.emit("use", Map.of("id", "open" + i, "body", ""));

      slow.host().pause();
      rig.play(70_000, 70, use);
      rig.world.costs().setPriceOfTurn(SECOND_NS / 20);
      slow.host().resume();
      rig.play(30_000, 30, use);

      assertThat(cutsNsByCopy.values()).hasSize(2).allSatisfy(ns -> assertThat(ns).isSorted());
      assertThat(rig.copies()).map(rig::status).allMatch(each -> each.lagNs() < 2 * SECOND_NS);
    }
  }

  /** The twin that waits would look idle, and the one that scouts would make its node look slow. */
  @Test
  void theBalancerIsToldNoDemandWhileRulesWait() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(4, 4, 2, 4, 256 << 20, Duration.ofSeconds(30)))) {
      Application busy = rig.source("busy", "close", "use");
      Application slow = rig.source("slow", "use");
      List<ShardLoad> reports = new ArrayList<>();
      IntConsumer use = i -> busy.emit("use", Map.of("id", "open" + i, "body", BODY));
      rig.world
          .network()
          .addObserver((_, _, message) -> {
            if (message instanceof ShardLoad report) {
              reports.add(report);
            }
          });

      slow.host().pause();
      rig.play(500, 5, use);
      reports.clear();
      rig.play(1000, 10, use);
      assertThat(reports).isNotEmpty().noneMatch(ShardLoad::showsDemand);

      slow.host().resume();
      rig.play(1000, 10, use);
      reports.clear();
      rig.play(500, 5, use);
      assertThat(reports).isNotEmpty().allMatch(ShardLoad::showsDemand);
    }
  }
}
