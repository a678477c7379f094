package io.slicewatch.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parent's event whose guard reads its children's variables. */
class GroupGuardsTest {
  private static final String RULE =
      """
      event placed(market: key, order: key, bound: int)
      event filled(market: key, order: key)
      event tick(market: key, price: int)
      rule stops per market, order {
        var stop: int = 0
        state start { on placed set stop = bound -> resting }
        state resting { on filled -> done  LINES  after 1h fail "stale" -> done }
      }
      """;

  @Test
  void costsNoStepForAChildUnlessItMayFailOne() {
    try (EngineDriver driver =
        driver("on tick if price < stop - 1 fail \"through\" -> done  on tick -> resting", 32)) {
      for (int order = 0; order < 5000; order++) {
        driver.emit(
            0,
            "placed",
            "market",
            "m",
            "order",
            "o" + order,
            "bound",
            order == 7 ? 150L : order % 100L);
      }
      for (int tick = 0; tick < 3000; tick++) {
        driver.emit(1 + tick, "tick", "market", "m", "price", tick < 1000 ? 200L : 120L);
      }
      driver.advance(4000);

      assertThat(driver.verdicts)
          .extracting(each -> each.binding().get("order"))
          .containsExactly("o7");
      assertThat(driver.engine.stats().getFirst().steps()).isBetween(5000L, 20_000L);
    }
  }

  @Test
  @KnownBug("N1522")
  void norDoesOneThatSetsThem() {
    try (EngineDriver driver = driver("on tick set stop = price", 32)) {
      for (long order = 0; order < 1000; order++) {
        driver.emit(0, "placed", "market", "m", "order", "o" + order, "bound", order);
      }
      for (long tick = 1; tick <= 100; tick++) {
        driver.emit(tick, "tick", "market", "m", "price", tick);
      }
      driver.advance(200);

      assertThat(driver.engine.stats().getFirst().steps()).isLessThan(5000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "on tick if price < stop fail \"through\" -> done",
        "on tick if stop * price < 0 fail \"negative\"",
        "on tick if stop + price != 3 -> resting",
        "on tick if price > 5 or -stop > price -> done",
        "on tick if abs(stop) >= 0 -> resting",
        "on tick if round(100 / stop) > 1000 fail \"large\"",
        "on tick if stop * 0.001 * 0.0001 > 5000.0 fail \"large\"",
        "on tick if stop < price set stop = price  on tick if stop == price -> resting"
      })
  void comesToWhatSteppingEachChildDoes(String lines) {
    for (int seed = 0; seed < 30; seed++) {
      assertThat(play(lines, 1, seed)).isEqualTo(play(lines, Integer.MAX_VALUE / 16, seed));
    }
  }

  private static List<?> play(String lines, int familySize, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] rare = {0, -1, Long.MAX_VALUE, Long.MIN_VALUE, 1L << 62, 40};
    try (EngineDriver driver = driver(lines, familySize)) {
      for (int i = 0; i < 200; i++) {
        long number =
            random.nextInt(15) == 0 ? rare[random.nextInt(rare.length)] : random.nextLong(1, 4);
        String order = "o" + random.nextInt(30);
        switch (random.nextInt(3)) {
          case 0 -> driver.emit(i, "placed", "market", "m", "order", order, "bound", number);
          case 1 -> driver.emit(i, "filled", "market", "m", "order", order);
          default -> driver.emit(i, "tick", "market", "m", "price", number == 1 ? 5 : number);
        }
      }
      driver.advance(200);
      return List.of(
          driver.verdicts.stream().map(Verdict::toJson).sorted().toList(),
          driver.instances(),
          driver.digests());
    }
  }

  private static EngineDriver driver(String lines, int familySize) {
    return new EngineDriver(
        Program.of(RuleSet.compile(RULE.replace("LINES", lines))), PositionRange.ALL, familySize);
  }
}
