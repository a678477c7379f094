package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An event that is dropped for its time must not count as having happened at another. */
class DropWithAMadeUpTimeTest extends ClusterScenario {
  private static final String RULES =
      """
      event close(id: key)
      event reopen(id: key)
      event hold(id: key)
      rule closed per id { expect no hold after close until reopen }
      """;

  DropWithAMadeUpTimeTest() {
    super(Shape.PLAIN, RULES);
  }

  @Test
  void aHoldThatCameBeforeTheCloseIsNoViolation() {
    Application shop = withOwnTimes("shop", "hold");
    Application bank = withOwnTimes("bank", "close");
    run(2_000);
    bank.promise();
    bank.host().suspend();
    run(2_000);
    shop.emit("hold", Map.of("id", "a"));
    run(1_000);
    bank.host().resume();
    // The bank's emitter has yet to notice that it slept, and takes a true tag for a future one.
    bank.emit("close", Map.of("id", "a"), shop.tag());
    bank.close();
    shop.close();
    run(60_000);

    assertThat(subscriber.violations()).isEmpty();
  }

  private Application withOwnTimes(String name, String type) {
    return new Application(
        cluster, name, List.of(RuleSet.compile(RULES).event(type)), 1 << 20, 100, Duration.ZERO);
  }
}
