package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A source that starts in an outage dates its first events by counting back. If the time comes back
 * behind, that puts them before events that they truly followed.
 */
class NewcomerAfterAGuessTest extends ClusterScenario {
  private static final String RULES =
      """
      event lock(door: key) event unlock(door: key) event open(door: key)
      rule locked per door {
        state start  { on lock -> locked }
        state locked { on unlock -> done  on open fail "opened" }
      }
      """;

  NewcomerAfterAGuessTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @ValueSource(ints = {10_150, 10_300, 11_000, 13_000, 60_000})
  void anEventThatIsDatedBeforeTheOutageMakesNoFalseViolation(int behindMs) {
    unlockInAnOutage(Duration.ofMillis(-behindMs));

    assertThat(subscriber.violations()).noneMatch(one -> one.binding().containsValue("front"));
    assertThat(subscriber.verdicts()).isNotEmpty();
  }

  @Test
  void oneThatIsDatedWellIntoItIsNoGap() {
    unlockInAnOutage(Duration.ZERO);

    assertThat(subscriber.verdicts())
        .allMatch(Verdict::isViolation)
        .extracting(Verdict::binding)
        .containsExactly(Map.of("door", "back"));
  }

  private void unlockInAnOutage(Duration wallError) {
    Application guard = connect("guard", "lock");
    run(10_000);
    guard.emit("lock", Map.of("door", "front"));
    guard.emit("lock", Map.of("door", "back"));
    guard.close();
    run(50);
    guard.kill();
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(host -> host.setWallError(wallError));
    run(10_000);
    Application keys =
        new Application(
            cluster, "keys", List.of(RuleSet.compile(RULES).event("unlock")), 1 << 20, 100);
    keys.emit("unlock", Map.of("door", "front"));
    run(5000);
    cluster.hosts().forEach(cluster::boot);
    run(20_000);
    Application visitor = connect("visitor", "open");
    visitor.emit("open", Map.of("door", "front"));
    visitor.emit("open", Map.of("door", "back"));
    run(60_000);
  }
}
