package io.slicewatch.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows of many chunks, through snapshots and on disk. */
class LargeWindowsTest {
  private static final long MS = 1_000_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyValueIsExact(boolean isShortOfMemory) {
    String rules =
        """
        event a(k: key, n: int)
        rule r per k {
          window events = count(a) in any 40s
          window total = sum(a.n) in any 40s
          window least = min(a.n) in any 40s
          window most = max(a.n) in any 40s
          state start { on a if n in (0, 1) fail f"{events} {total} {least} {most}" }
        }
        """;
    SplittableRandom random = new SplittableRandom(1);
    EngineDriver driver = new EngineDriver(rules);
    List<long[]> hot = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    List<Verdict> verdicts = new ArrayList<>();
    long nowNs = 0;
    for (int i = 1; i <= 120_000; i++) {
      nowNs += random.nextInt(20_000) == 0 ? random.nextInt(50_000) * MS : random.nextInt(2) * MS;
      long value = random.nextInt(500) == 0 ? 0 : random.nextLong(-1L << 40, 1L << 40);
      driver.emit(nowNs, "a", "k", "hot", "n", value);
      driver.emit(nowNs, "a", "k", "cold" + random.nextInt(5000), "n", 5L);
      hot.add(new long[] {nowNs, value});
      if (value == 0) {
        long fromNs = nowNs - 40_000 * MS;
        LongSummaryStatistics all =
            hot.stream()
                .filter(each -> each[0] >= fromNs)
                .mapToLong(each -> each[1])
                .summaryStatistics();
        expected.add(all.getCount() + " " + all.getSum() + " " + all.getMin() + " " + all.getMax());
      }
      if (i % 1000 == 0) {
        driver.advance(nowNs++);
      }
      if (i % 30_000 == 0) {
        EngineDriver next =
            isShortOfMemory ? new EngineDriver(rules).exhaustMemory() : new EngineDriver(rules);
        next.restore(driver.snapshot());
        assertThat(next.engine.coldBytes() > 0).isEqualTo(isShortOfMemory);
        verdicts.addAll(driver.verdicts);
        driver.close();
        driver = next;
      }
    }

    assertThat(verdicts).extracting(Verdict::message).hasSizeGreaterThan(100).isEqualTo(expected);
    assertThat(driver.engine.windows().bytes()).isPositive();
    driver.advance(nowNs + 50_000 * MS);
    assertThat(driver.engine.windows().bytes()).as("once all has left the windows").isZero();
    driver.close();
  }

  @Test
  void aMillionMayComeAndNoMore() {
    try (EngineDriver driver =
        new EngineDriver("event a() rule r per all { expect a at most 1000000 times in any 1h }")) {
      for (int i = 1; i <= 1_000_001; i++) {
        driver.emit(i * MS, "a");
        if (i % 10_000 == 0) {
          driver.advance(i * MS);
        }
      }
      driver.emit(3_600_002 * MS + 1, "a");
      driver.advance(3_700_000 * MS);

      assertThat(driver.summaries()).containsExactly("[] 1000 a more than 1000000 times in 1h");
    }
  }

  @Test
  void aSumThatDoesNotFitOverflowsTheStepThatReadsIt() {
    try (EngineDriver driver =
        new EngineDriver(
            "event a(k: key, n: int) rule r per k { window w = sum(a.n) in any 1s state s { on a if n == 0 and w < 0 fail \"x\" } }")) {
      driver.emit(0, "a", "k", "k", "n", Long.MAX_VALUE);
      driver.emit(MS, "a", "k", "k", "n", 1L);
      driver.emit(2 * MS, "a", "k", "k", "n", 0L);
      driver.advance(EngineDriver.SECOND);

      assertThat(driver.verdicts)
          .singleElement()
          .matches(verdict ->
              verdict.reason().startsWith(Verdicts.OVERFLOW) && verdict.timeNs() == 2 * MS);
    }
  }
}
