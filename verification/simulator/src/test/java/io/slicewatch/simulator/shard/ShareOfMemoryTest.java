package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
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

  private final ShardRig rig =
      new ShardRig(RULES, new Shape(2, 2, 1, 1, 256 << 20, Duration.ofSeconds(30)));
  private final Application shop = rig.source("shop", "visit", "login", "hold", "capture");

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
  void rulesThatShareItEvenlyAreAllWaitedFor() {
    fillMemory(12_000);
    rig.run(110);

    assertThat(suspended()).isEmpty();
    assertThat(rig.total(ShardStatus::rows)).isEqualTo(2 * 24_000);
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
    for (Host host : rig.cluster.hosts()) {
      NodeAgent agent = (NodeAgent) requireNonNull(host.actor(Address.agent(host.id())));
      MemoryBudget budget = requireNonNull(agent.services()).rowBudget();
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
