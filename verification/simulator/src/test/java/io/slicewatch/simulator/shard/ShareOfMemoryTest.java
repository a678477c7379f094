package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes are out of memory, since their budgets are told of a little more than fits. */
class ShareOfMemoryTest {
  private static final String RULES =
      """
      event visit(id: key) event login(id: key) event hold(id: key) event capture(id: key)
      rule visitors per id { state start { on visit -> seen } state seen { on visit fail "again" } }
      rule logins per id { state start { on login -> seen } state seen { on login fail "again" } }
      rule settled per id { expect hold followed by capture within 2s }
      """;

  private ShardRig rig = rigThatWaits(Duration.ofSeconds(30));
  private Application shop = rig.source("shop", "visit", "login", "hold", "capture");

  private static ShardRig rigThatWaits(Duration sourceWait) {
    return new ShardRig(RULES, new Shape(2, 2, 1, 1, 256 << 20, sourceWait));
  }

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void theRuleWithMostOfTheInstancesIsSuspendedAndTheOthersLoseNothing() {
    fillMemory(1000);
    shop.emit("hold", Map.of("id", "h"));
    rig.run(50);
    assertThat(suspended()).isEmpty();

    rig.run(60);

    assertThat(suspended()).containsOnlyKeys("visitors");
    assertThat(rig.total(ShardStatus::rows)).isEqualTo(2 * 1000);
    assertThat(rig.inconclusive()).extracting(each -> each.rule().name()).containsOnly("visitors");
    assertThat(rig.subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("id", "h"));
  }

  @Test
  void ofRulesThatShareItEvenlyOneIsSuspendedAndAMinuteLaterTheNext() {
    fillMemory(12_000);
    rig.run(110);

    assertThat(suspended()).hasSize(1);
    assertThat(rig.total(ShardStatus::rows)).isEqualTo(2 * 12_000);

    rig.run(120);
    assertThat(suspended()).containsOnlyKeys("visitors", "logins");
  }

  @Test
  void aRuleWithFewerAndLargerInstancesGoesFirst() {
    rig.cluster.hosts().forEach(host -> host.disk().setTileReserve(Long.MAX_VALUE));
    Application gate = rig.sourceOfLargeEvents("gate", "login");
    rig.play(3000, 5, i -> gate.emit("login", Map.of("id", "l".repeat(400) + i)));
    fillMemory(0);
    rig.run(110);

    assertThat(suspended()).containsOnlyKeys("logins");
  }

  /** Copies name one more rule every 10 s, and the lighter one here is the first by its name. */
  @Test
  void theHeaviestGoesFirstThoughTheControllerHearsOfItLate() {
    rig.cluster.hosts().forEach(host -> host.disk().setTileReserve(Long.MAX_VALUE));
    fillMemory(6000);
    rig.run(55);
    rig.world.network().isolate(0);
    rig.run(25);
    rig.world.network().healAll();
    rig.run(30);

    assertThat(suspended()).containsOnlyKeys("visitors");
  }

  @Test
  void noRuleIsSuspendedForMemoryThatSomethingElseHasFilled() {
    rig.play(12_000, 2, i -> shop.emit("visit", Map.of("id", "v" + i)));
    budgets().forEach(budget -> budget.addHeap(budget.mostHeapBytes()));
    rig.run(110);

    assertThat(budgets()).allMatch(MemoryBudget::isExhausted);
    assertThat(suspended()).isEmpty();
  }

  /** The reserve is gone too, so no copy reads on to the place of the suspension. */
  @Test
  void aSuspensionFreesMemoryThoughItLiesBehindABacklog() {
    fillMemory(1000);
    budgets().forEach(budget -> budget.add(0, 1L << 30));
    rig.play(1000, 100, i -> shop.emit("capture", Map.of("id", "c" + i)));

    assertThat(suspended()).containsOnlyKeys("visitors");
    assertThat(rig.total(ShardStatus::rows)).isEqualTo(2 * 1000);
  }

  /** So it goes if lanes hold that source back, since the rule's tiles have filled the disks. */
  @Test
  void andThoughTheRuleWaitsForASourceShortOfItsSuspension() {
    rig.close();
    rig = rigThatWaits(Duration.ofMinutes(10));
    shop = rig.source("shop", "visit", "login", "hold", "capture");
    Host held = rig.source("held", "visit").host();
    fillMemory(1000);
    held.pause();
    rig.run(130);

    assertThat(suspended()).containsOnlyKeys("visitors");
    assertThat(rig.total(ShardStatus::rows)).isEqualTo(2 * 1000);
  }

  @Test
  @KnownBug("N7803")
  void soDoesADismissal() {
    Host quiet = rig.source("quiet", "capture").host();
    quiet.pause();
    shop.emit("hold", Map.of("id", "h"));
    rig.await(() -> rig.inconclusive().stream().anyMatch(Verdict::suspect));
    budgets().forEach(budget -> budget.add(0, 1L << 30));
    rig.play(100, 10, i -> shop.emit("capture", Map.of("id", "c" + i)));
    dismissAll();
    rig.run(30);

    assertThat(rig.violated("settled", "id")).containsExactly("h");
  }

  @Test
  void aRuleThatWaitsForASourceHearsThatItIsBack() {
    Host slow = rig.source("slow", "capture").host();
    slow.pause();
    shop.emit("hold", Map.of("id", "h"));
    rig.run(10);
    fillMemory(0);
    rig.run(3);
    slow.resume();
    rig.run(10);

    assertThat(rig.violated("settled", "id")).containsExactly("h");
    assertThat(rig.inconclusive()).isEmpty();
  }

  private void dismissAll() {
    for (LogChain lane : rig.cluster.map().lanes()) {
      rig.operator.await(lane.primary(), new LaneMessage.Dismiss(Gap.ALL), Duration.ofSeconds(1));
    }
  }

  private List<MemoryBudget> budgets() {
    return rig.cluster.hosts().stream()
        .map(host -> (NodeAgent) requireNonNull(host.actor(Address.agent(host.id()))))
        .map(agent -> requireNonNull(agent.services()).rowBudget())
        .toList();
  }

  private void fillMemory(int logins) {
    rig.play(
        1200,
        1,
        i -> {
          for (int id = 10 * i; id < 10 * i + 10; id++) {
            shop.emit("visit", Map.of("id", "v" + id));
            if (id < logins) {
              shop.emit("login", Map.of("id", "l" + id));
            }
          }
        });
    rig.run(3);
    for (MemoryBudget budget : budgets()) {
      while (!budget.isExhausted()) {
        budget.add(0, 1 << 20);
      }
      budget.add(0, 32 << 20);
    }
  }

  private Map<String, ?> suspended() {
    return rig.cluster.map().changes().getLast().suspended();
  }
}
