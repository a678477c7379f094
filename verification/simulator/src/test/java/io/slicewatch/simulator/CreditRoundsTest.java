package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.DataFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A backlog comes in rounds of credit, each of which ends with its slowest source. */
class CreditRoundsTest extends ClusterScenario {
  private static final String RULES =
      """
      event alarm(id: key)
      rule alarms per id { state start { on alarm fail "alarm" } }
      """;
  private static final int SOURCES = 40;

  private final List<Application> sources = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int alarms;

  CreditRoundsTest() {
    super(Shape.PLAIN.crowdedIf(true), RULES);
    for (int i = 0; i < SOURCES; i++) {
      sources.add(
          new Application(
              cluster, "s" + i, List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100));
    }
    assertThat(
            world.runUntil(
                () -> sources.stream().allMatch(Application::isWatched), Duration.ofSeconds(10)))
        .isTrue();
  }

  /** Most of the sources have nothing to send in most rounds. */
  @Test
  void aRoundTakesOneTickOfTheLane() {
    play(5);
    cluster.hosts().forEach(Host::pause);
    play(120);
    cluster.hosts().forEach(Host::resume);

    awaitAlarms(alarms / 4);
    long fromNs = world.elapsedNs();
    awaitAlarms(alarms);

    // Those 90 s are 36 rounds.
    assertThat(Duration.ofNanos(world.elapsedNs() - fromNs)).isLessThan(Duration.ofSeconds(5));
    assertThat(subscriber.verdicts()).hasSize(alarms).allMatch(Verdict::isViolation);
  }

  /** An answer costs a lane more than the frame, and these could end no close. */
  @Test
  void closingSourcesAskForNoPromptAnswerWhileTheyAreOutOfCredit() {
    play(5);
    cluster.hosts().forEach(Host::pause);
    play(60);
    sources.forEach(Application::close);
    List<Boolean> wereAwaited = new ArrayList<>();
    world
        .network()
        .setFrameObserver(bytes -> {
          if (DataFrame.isData(bytes, 0, bytes.length)) {
            DataFrame frame = new DataFrame().read(bytes, 0, bytes.length);
            if (frame.isOutOfCredit()) {
              wereAwaited.add(frame.isAwaited());
            }
          }
        });
    cluster.hosts().forEach(Host::resume);

    awaitAlarms(alarms);
    world.runFor(Duration.ofSeconds(1));

    assertThat(wereAwaited).hasSizeGreaterThan(SOURCES).containsOnly(false);
    assertThat(sources).allMatch(Application::isFinished);
  }

  private void awaitAlarms(int count) {
    assertThat(world.runUntil(() -> subscriber.verdicts().size() >= count, Duration.ofSeconds(60)))
        .isTrue();
  }

  private void play(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      sources.get(random.nextInt(SOURCES)).emit("alarm", Map.of("id", "a" + alarms++));
      world.runFor(Duration.ofMillis(100));
    }
  }
}
