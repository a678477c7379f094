package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Both disks of a lane, of the verdict log or of a shard are destroyed, and an operator says so.
 */
class LostDisksTest extends ClusterScenario {
  private static final String RULES =
      """
      event open(case: key)
      event shut(case: key)
      event hold(case: key)
      event capture(case: key)
      rule opened per case { expect shut only after open within 1h }
      rule settled per case {
        state start { on hold -> held }
        state held { on capture -> done
                     after 10s fail "not captured" -> done }
      }
      """;
  private static final int CASES = 24;

  private final Operator operator = new Operator(cluster);
  private final List<Application> sources;

  LostDisksTest() {
    super(new Shape(7, 7, 2, 7, 1L << 30, Duration.ofSeconds(30)), RULES);
    run(10_000);
    sources =
        IntStream.range(0, 6)
            .mapToObj(i -> connect("source-" + i, "open", "shut", "hold", "capture"))
            .toList();
  }

  /** After 25 s the controller has begun to copy what cannot be copied any more. */
  @ParameterizedTest
  @CsvSource({"lane, 6", "lane, 25", "verdicts, 6", "verdicts, 25", "shard, 6", "shard, 25"})
  void theLossIsAGapAndCheckingGoesOn(String what, int afterSeconds) {
    emit("hold", "captured");
    run(1_000);
    List<Integer> gone = holdersOf(what);
    emit("open", "early");
    emit("capture", "captured");
    run(150);
    gone.forEach(node -> cluster.giveUp(world.host(node)));
    run(1_000 * afterSeconds);

    assertThat(operator.await(new OperatorRequest.GiveUpDisks(gone)))
        .containsInstanceOf(OperatorReply.Done.class);
    run(20_000);
    emit("shut", "early");
    emit("hold", "never-captured");
    run(30_000);

    assertThat(subscriber.violations().stream().map(Verdict::binding).map(Object::toString))
        .hasSize(CASES)
        .allMatch(binding -> binding.contains("never-captured"));
    if (!what.equals("verdicts")) {
      assertThat(subscriber.verdicts()).anyMatch(v -> !v.isViolation() && v.binding().isEmpty());
    }
    assertThat(cluster.map().members()).hasSize(5);
    assertThat(waits()).isEmpty();
  }

  @Test
  void statusNamesTheCommandAndARunningNodeIsNotGivenUp() {
    List<Integer> gone = holdersOf("lane");
    assertThat(operator.await(new OperatorRequest.GiveUpDisks(gone)))
        .containsInstanceOf(OperatorReply.Refused.class);
    gone.forEach(node -> cluster.giveUp(world.host(node)));
    run(8_000);

    assertThat(waits()).anyMatch(wait -> wait.command().startsWith("slicewatch node give-up "));
  }

  @Test
  void statusNamesItForTheTwinsOfAShardToo() {
    holdersOf("shard").forEach(node -> cluster.giveUp(world.host(node)));
    run(8_000);

    assertThat(waits())
        .filteredOn(wait -> wait.reason().startsWith("some shards have no copy"))
        .singleElement()
        .matches(wait -> wait.command().startsWith("slicewatch node give-up "));
  }

  @Test
  void statusAlsoNamesItIfTheLostDisksHadOnlyAnOlderPartOfALog() {
    emit("shut", "never-opened");
    run(5_000);
    for (int node : holdersOf("verdicts")) {
      cluster.giveUp(world.host(node));
      run(2_000);
    }
    run(25_000);

    assertThat(cluster.map().log(LogChain.VERDICTS).segments()).hasSizeGreaterThan(1);
    assertThat(waits()).anyMatch(wait -> wait.command().startsWith("slicewatch node give-up "));
  }

  private List<ControllerStatus.Wait> waits() {
    return ((ControllerStatus) operator.await(new OperatorRequest.GetStatus()).orElseThrow())
        .waits();
  }

  private List<Integer> holdersOf(String what) {
    if (what.equals("shard")) {
      return cluster.map().shards().stream()
          .filter(copy -> copy.firstPosition() == 0 && !copy.leaving())
          .map(ShardCopy::node)
          .toList();
    }
    return cluster.map().log(what.equals("lane") ? 0 : LogChain.VERDICTS).open().holders();
  }

  private void emit(String type, String name) {
    for (int i = 0; i < CASES; i++) {
      sources.get(i % sources.size()).emit(type, Map.of("case", name + "-" + i));
    }
  }
}
