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
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sources start while every node stands still, and settle all holds but one. Times are virtual. */
class BornInAStallTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(hold: key)
      event capture(hold: key)

      rule settled per hold {
        state start { on hold -> open }
        state open  { on capture -> done
                      after 3s fail "unsettled" -> done }
      }
      """;

  private static final int NEWCOMERS = 8;

  BornInAStallTest() {
    super(Shape.PLAIN.crowdedIf(true), RULES);
    List<Application> shops =
        IntStream.range(0, 12).mapToObj(i -> connect("shop" + i, "hold")).toList();
    run(10_000);
    for (int i = 0; i <= NEWCOMERS; i++) {
      shops.get(i).emit("hold", Map.of("hold", "h" + i));
    }
    run(1_000);
  }

  /** A cold process on a busy host can need over two seconds from its first answer to its hello. */
  @ParameterizedTest
  @CsvSource({"7, 0", "10, 0", "60, 0", "10, 2500", "60, 2500"})
  void theyAreWaitedFor(int seconds, int slowMs) {
    cluster.hosts().forEach(Host::pause);
    List<Application> newcomers = startNewcomers();
    run(1_000 * seconds);
    newcomers.forEach(one -> world.network().isolate(one.host().id()));
    cluster.hosts().forEach(Host::resume);
    run(slowMs);
    world.network().healAll();

    assertThat(untilTheOneTrueAlert().plusMillis(slowMs)).isLessThan(Duration.ofSeconds(4));
  }

  private List<Application> startNewcomers() {
    return IntStream.range(0, NEWCOMERS).mapToObj(this::startNewcomer).toList();
  }

  private Application startNewcomer(int number) {
    Application captures =
        new Application(
            cluster,
            "new" + number,
            List.of(RuleSet.compile(RULES).event("capture")),
            1 << 20,
            100);
    captures.emit("capture", Map.of("hold", "h" + number));
    run(130);
    return captures;
  }

  private Duration untilTheOneTrueAlert() {
    long fromNs = world.elapsedNs();
    world.runUntil(() -> !subscriber.verdicts().isEmpty(), Duration.ofSeconds(30));
    Duration took = Duration.ofNanos(world.elapsedNs() - fromNs);
    run(10_000);
    assertThat(subscriber.verdicts())
        .singleElement()
        .matches(Verdict::isViolation)
        .extracting(Verdict::binding)
        .isEqualTo(Map.of("hold", "h" + NEWCOMERS));
    return took;
  }
}
