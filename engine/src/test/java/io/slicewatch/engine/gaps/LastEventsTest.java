package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.RandomGaps.Fate;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent source is retired, and is said to have died long before. */
class LastEventsTest extends Scenarios {
  /**
   * The first five go by a key's last event. In the others a hidden one can act through later ones.
   */
  private static final List<String> BODIES =
      List.of(
          "expect b only after a within T",
          "expect b only after a if n > 0 within T until c",
          "expect no b after a for T",
          "expect a every T",
          "state s { on a -> t  on b fail \"s\" } state t { on a -> t  after T -> u } state u { on a -> t  on b fail \"u\"  after T -> done }",
          "state s { on a -> t  on b fail \"s\" } state t { after T -> done }",
          "state s { on a -> t  on b fail \"s\" } state t { on c -> t  on a -> t  after T -> done }",
          "state s { on a -> t  on b fail \"s\" } state t { on a if n > 0 -> t  after T -> done }",
          "state s { on a -> t  on b fail \"s\" } state t { on a -> done  after T -> done }");

  @ParameterizedTest
  @ValueSource(strings = {"", "until release"})
  void whatLooksBackNoFurtherThanTheDeathIsAViolation(String ending) {
    String rule =
        """
        event hold(hold: key) event capture(hold: key) event release(hold: key)
        rule held per hold { expect capture only after hold within 3s %s else fail "no hold" }
        """
            .formatted(ending);
    program = Program.of(RuleSet.compile(rule));
    trace.notice(new Opened(at(0), silent(0, "hold")));
    trace.capture(4, "soon", 1).capture(12, "before", 1);
    trace.notice(new Ended(at(15), GAP, at(2), false)).capture(17, "after", 1);

    assertThat(verdicts("held"))
        .filteredOn(each -> each.endsWith("no hold"))
        .containsExactlyInAnyOrder("before 12 no hold", "after 17 no hold");
  }

  static IntStream seeds() {
    // With the last two, the search finds the fault if every rule is taken for such a one.
    return IntStream.concat(RandomCase.seeds(20 * BODIES.size()), IntStream.of(367, 1691));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noViolationIsFalse(int seed) {
    RandomCase given =
        new RandomCase(
            seed,
            30,
            _ -> 7_000_000_000L,
            start ->
                "event a(k: key, n: int) event b(k: key) event c(k: key) rule r per k { %s }"
                    .formatted(
                        BODIES
                            .get(seed % BODIES.size())
                            .replace("T", 7 * start.random.nextInt(1, 5) + "s")));
    RandomGaps gaps = GapsPropertyTest.someGaps(given);
    gaps.add(Fate.RETIRED);
    gaps.addDeathThatIsToldLate();

    GapsPropertyTest.assertSoundForEachBinding(given, gaps);
  }
}
