package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.wire.DataFrame;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Quiet sources of crowded lanes, while those hold them back. Times are virtual. */
class WaitingForCreditTest extends ClusterScenario {
  private static final int SOURCES = 40;

  private final List<Application> shops;
  private int alarms;

  WaitingForCreditTest() {
    super(
        Shape.PLAIN.crowdedIf(true),
        """
        event alarm(id: key)
        rule alarms per id { state start { on alarm fail "alarm" } }
        """);
    shops = IntStream.range(0, SOURCES).mapToObj(i -> connect("shop" + i, "alarm")).toList();
    play(10);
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
