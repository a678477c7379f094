package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.DataFrame;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Quiet sources of crowded lanes, while those hold them back. Times are virtual. */
class RoundsOfCreditTest extends ClusterScenario {
  private static final int SOURCES = 40;

  private final List<Application> shops;
  private int alarms;

  RoundsOfCreditTest() {
    super(
        Shape.PLAIN.crowdedIf(true),
        """
        event alarm(id: key)
        rule alarms per id { state start { on alarm fail "alarm" } }
        """);
    shops = IntStream.range(0, SOURCES).mapToObj(i -> connect("shop" + i, "alarm")).toList();
    play(10);
  }

  /** The wait for newcomers takes 1.2 s of this, and a tick is half a second. */
  @Test
  void noRoundWaitsForASourcesTick() {
    cluster.hosts().forEach(Host::pause);
    play(10);
    cluster.hosts().forEach(Host::resume);
    long fromNs = world.elapsedNs();
    world.runUntil(() -> subscriber.verdicts().size() == alarms, Duration.ofSeconds(30));

    System.out.println("TOOK " + (world.elapsedNs() - fromNs) / 1e9);
    assertThat(subscriber.verdicts()).hasSize(alarms).allMatch(Verdict::isViolation);
  }

  @Test
  void oneThatWaitsForCreditSaysSoOnlyOnceASecond() {
    cluster.hosts().forEach(node -> node.disk().setCapacity(16 << 20));
    play(10);
    AtomicInteger frames = new AtomicInteger();
    world
        .network()
        .setFrameObserver(
            frame -> frames.addAndGet(DataFrame.isData(frame, 0, frame.length) ? 1 : 0));
    play(40);
    System.out.println("TOOK frames " + frames);
    assertThat(frames.get()).isLessThan(SOURCES * 45);

    cluster.hosts().forEach(node -> node.disk().setCapacity(100L << 30));
    run(20_000);
    assertThat(subscriber.verdicts()).hasSize(alarms).allMatch(Verdict::isViolation);
  }

  private void play(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      shops.get(alarms % SOURCES).emit("alarm", Map.of("id", "alarm-" + alarms++));
      run(100);
    }
  }
}
