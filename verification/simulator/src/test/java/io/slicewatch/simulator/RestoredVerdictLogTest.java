package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One holder of the verdict log is lost, and the other goes on from a snapshot of its disk. */
class RestoredVerdictLogTest extends ClusterScenario {
  private static final String RULES =
      """
      event bad(case: key)
      rule good per case { state start { on bad fail "bad" } }
      """;

  private final Operator operator = new Operator(cluster);
  private final Application source;

  RestoredVerdictLogTest() {
    super(new Shape(3, 3, 2, 6, 1L << 30, Duration.ofSeconds(30)), RULES);
    run(10_000);
    source = connect("source", "bad");
  }

  @Test
  void aReaderThatWasFurtherOnGetsEveryLaterViolationOnce() {
    List<String> kept = emit("kept", 5);
    for (String round : List.of("first", "second")) {
      Host restored = holder(0);
      Host lost = holder(1);
      FakeDisk.Image old = restored.disk().image();
      emit("lost" + round, 200);
      restore(restored, old, lost);

      List<String> later = emit(round, 10);

      assertThat(cases(subscriber.violations())).containsOnlyOnceElementsOf(later);
      assertThat(storedCases()).containsOnlyOnceElementsOf(later).containsAll(kept);
      cluster.boot(lost);
      run(120_000);
    }
  }

  @Test
  void onlyAReaderFromBeforeTheRestoreIsToldThatVerdictsAreMissing() {
    emit("kept", 5);
    Host restored = holder(0);
    FakeDisk.Image old = restored.disk().image();
    emit("lost", 20);
    long before = pageAt(0).end();
    assertThat(pageAt(1).skipsVerdictsFrom(1)).isFalse();

    restore(restored, old, holder(1));

    Page page = pageAt(before);
    assertThat(page.skipsVerdictsFrom(before)).isTrue();
    assertThat(page.completeFrom("good")).isEqualTo(page.next());
    assertThat(pageAt(page.next()).skipsVerdictsFrom(page.next())).isFalse();
  }

  @Test
  void checkingGoesOnFromASnapshotOfBeforeTheLastFailover() {
    List<FakeDisk.Image> old =
        IntStream.range(0, 3).mapToObj(i -> world.host(i).disk().image()).toList();
    for (int node = 0; node < 3; node++) {
      world.host(node).losePower();
      cluster.boot(world.host(node));
      run(20_000);
    }
    restore(holder(0), old.get(holder(0).id()), holder(1));

    List<String> later = emit("later", 10);

    assertThat(cases(subscriber.violations())).containsAll(later);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyVerdictThatADiskStillHasIsListedPastTheLostOnes(boolean areBothRestored) {
    List<String> kept = emit("kept", 5);
    List<FakeDisk.Image> old =
        IntStream.range(0, 3).mapToObj(i -> world.host(i).disk().image()).toList();
    Host restored = holder(0);
    Host lost = holder(1);
    emit("lost", 20);
    restored.losePower();
    lost.losePower();
    cluster.boot(restored);
    cluster.boot(lost);
    run(20_000);
    assertThat(List.of(holder(0), holder(1))).containsExactlyInAnyOrder(restored, lost);
    emit("alsoLost", 20);
    if (areBothRestored) {
      lost.losePower();
      restored.losePower();
      lost.disk().restore(old.get(lost.id()));
      restored.disk().restore(old.get(restored.id()));
      cluster.boot(lost);
      cluster.boot(restored);
      run(20_000);
      vouch(restored);
    } else {
      restore(restored, old.get(restored.id()), lost);
    }

    List<String> later = emit("later", 10);

    assertThat(storedCases()).containsOnlyOnceElementsOf(kept).containsOnlyOnceElementsOf(later);
  }

  @Test
  void aReaderGetsEveryLaterViolationWhenBothHoldersWereRestored() {
    List<Host> pair = List.of(holder(0), holder(1));
    List<FakeDisk.Image> old = pair.stream().map(host -> host.disk().image()).toList();
    emit("lost", 200);
    cluster.hosts().forEach(Host::losePower);
    for (int i = 0; i < 2; i++) {
      pair.get(i).disk().restore(old.get(i));
      cluster.boot(pair.get(i));
    }
    run(10_000);
    pair.forEach(this::vouch);

    List<String> later = emit("later", 10);

    assertThat(cases(subscriber.violations())).containsAll(later);
  }

  private Host holder(int index) {
    return world.host(cluster.map().log(LogChain.VERDICTS).open().holders().get(index));
  }

  private void restore(Host restored, FakeDisk.Image old, Host lost) {
    lost.losePower();
    restored.losePower();
    restored.disk().restore(old);
    cluster.boot(restored);
    run(5_000);
    vouch(restored);
  }

  private void vouch(Host restored) {
    for (int i = 0; i < 2; i++) {
      operator.await(new OperatorRequest.Vouch(restored.id(), true));
      run(25_000);
    }
  }

  private List<String> emit(String prefix, int count) {
    List<String> cases = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    for (String one : cases) {
      source.emit("bad", Map.of("case", one));
      run(100);
    }
    run(3_000);
    return cases;
  }

  private Page pageAt(long cursor) {
    Address primary = cluster.map().log(LogChain.VERDICTS).primary();
    Read read = Read.inOrder(cursor, 1 << 10, 0);
    return (Page) operator.await(primary, read, Duration.ofSeconds(5)).orElseThrow();
  }

  private List<String> storedCases() {
    List<Verdict> stored = new ArrayList<>();
    for (long cursor = 0, end = 1; cursor < end; ) {
      Page page = pageAt(cursor);
      assertThat(page.from()).isEqualTo(cursor);
      page.batches().forEach(batch -> stored.addAll(SimulatedSubscriber.decode(batch)));
      cursor = page.next();
      end = page.end();
    }
    return cases(stored);
  }

  private static List<String> cases(List<Verdict> verdicts) {
    return verdicts.stream()
        .filter(Verdict::isViolation)
        .map(v -> String.valueOf(v.binding().get("case")))
        .toList();
  }
}
