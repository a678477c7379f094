package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.simulator.load.Application;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host is lost, and what its gap holds back is more than fits in the nodes' memory. */
class FullOfDoubtTest {
  private static final String RULES =
      """
      event order(id: key) event ship(id: key) event lock(id: key) event open(id: key)
      rule locked per id { expect no open after lock }
      """;
  private static final String SHIPPED =
      "rule shipped per id { expect order followed by ship within 1s }";
  private static final int ORDERS = 40_000;
  private static final long REST_BYTES = 8 << 20;

  private final ShardRig rig = new ShardRig(RULES + SHIPPED);
  private final Application shop = rig.source("shop", "order", "lock", "open");

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void theClusterGoesOnChecking() {
    fillWithDoubt();

    assertOtherRuleIsChecked();
    assertThat(rig.inconclusive()).filteredOn(Verdict::suspect).hasSize(ORDERS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDismissalReachesShardsThatAreOutOfMemory(boolean retiresFirst) {
    fillWithDoubt();
    takeTheRestOfTheMemory();

    for (LogChain lane : rig.cluster.map().lanes()) {
      if (retiresFirst) {
        rig.ask(lane.primary(), new LaneMessage.Retire(Set.of("store"), null), LaneMessage.class);
      }
      rig.ask(lane.primary(), new LaneMessage.Dismiss(Gap.ALL), LaneMessage.class);
    }

    rig.run(65);
    assertThat(rig.violated("shipped", "id")).hasSize(ORDERS);
    budgets().forEach(budget -> budget.add(0, -REST_BYTES));
    assertOtherRuleIsChecked();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removingTheRuleBringsTheClusterBack(boolean isReserveGone) {
    fillWithDoubt();
    takeTheRestOfTheMemory();
    budgets().forEach(budget -> budget.add(0, isReserveGone ? 1L << 40 : 0));

    rig.operator.await(new OperatorRequest.ApplyRules(Map.of("all", RULES), false, false));
    rig.run(5);
    budgets().forEach(budget -> budget.add(0, (isReserveGone ? -1L << 40 : 0) - REST_BYTES));

    assertOtherRuleIsChecked();
    assertThat(
            rig.inconclusive().stream()
                .flatMap(verdict -> verdict.gaps().stream())
                .anyMatch(gap -> gap.cause().equals("abandoned")))
        .isEqualTo(isReserveGone);
  }

  private void fillWithDoubt() {
    Application store = rig.source("store", "ship");
    leaveOnly4MibFree();
    store.losePower(false);
    rig.run(35);
    rig.play(ORDERS, 20, i -> shop.emit("order", Map.of("id", "o" + i)));
    rig.run(10);
  }

  /** Stands for what cannot go to disk. */
  private void takeTheRestOfTheMemory() {
    budgets().forEach(budget -> budget.add(0, REST_BYTES));
    rig.run(10);
    assertThat(phases()).allMatch(phase -> phase.startsWith("out of memory"));
  }

  private void assertOtherRuleIsChecked() {
    rig.run(5);
    shop.emit("lock", Map.of("id", "door"));
    shop.emit("open", Map.of("id", "door"));
    rig.run(60);

    assertThat(rig.violated("locked", "id")).as("%s", phases()).containsExactly("door");
    assertThat(phases()).containsOnly("running");
  }

  private List<String> phases() {
    return rig.copies().stream().map(copy -> rig.status(copy).phase()).toList();
  }

  /** Only to keep the test short: a real node gets there after some hundred thousand suspects. */
  private void leaveOnly4MibFree() {
    long rowBytes = NodeServices.rowBytes(rig.cluster.shape().memoryBytes());
    budgets().forEach(budget -> budget.add(0, rowBytes + rowBytes / 8 + (60 << 20)));
  }

  private Stream<MemoryBudget> budgets() {
    return rig.cluster.hosts().stream()
        .map(host -> (NodeAgent) requireNonNull(host.actor(Address.agent(host.id()))))
        .map(agent -> requireNonNull(agent.services()).rowBudget());
  }
}
