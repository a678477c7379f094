package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Doubt that is far larger than memory goes to disk, and gives the same verdicts from there. */
class DoubtOnDiskTest extends Scenarios {
  private static final int HOLDS = 20_000;
  private static final long MEMORY_BYTES = 256 << 10;
  private static final String EVENTS =
      """
      event hold(account: key, hold: key, amount: int) event close(account: key)
      event capture(hold: key, amount: int) event release(hold: key)
      """;

  @Test
  void whatAGapHoldsBackIsReportedUnlessALateEventMayHavePreventedIt() {
    rule("per hold { expect hold followed by capture within 1s }");
    trace.notice(new Opened(at(0), silent(0, "capture")));
    for (int i = 0; i < HOLDS; i++) {
      trace.hold(1 + i / 200, "a", "h" + i);
      if (i % 10 == 0) {
        trace.capture(1 + i / 200, "h" + i, 1).arrivingAt(200);
      }
    }
    trace.hold(201, "a", "h0").notice(new Ended(at(300), GAP, at(300), true));

    assertThat(doubtBytesAt(250)).isLessThan(MEMORY_BYTES);
    assertThat(violations().stream().map(verdict -> verdict.binding().get("hold")).sorted())
        .isEqualTo(
            IntStream.range(0, HOLDS)
                .filter(i -> i == 0 || i % 10 != 0)
                .mapToObj(i -> "h" + i)
                .sorted()
                .toList());
  }

  @Test
  void theChildrenOfADroppedParentEventStayOnDiskAfterADismissal() {
    rule(
        """
        per account, hold {
          state start   { on hold -> open }
          state open    { on release -> done  on close -> closing  after 7d -> done }
          state closing { on release -> done  after 100s fail "still open" -> done }
        }
        """);
    IntStream.range(0, HOLDS).forEach(i -> trace.hold(1, "a", "h" + i));
    trace.close(2, "a").lost().release(50, "h7").notice(new Dismissed(at(150), Gap.ALL));

    assertThat(doubtBytesAt(250)).isLessThan(2 * MEMORY_BYTES);
    assertThat(violations()).hasSize(HOLDS - 1).noneMatch(v -> v.binding().containsValue("h7"));
  }

  @Test
  void eventsThatAHiddenInstanceMayHaveTakenAreRememberedOnDisk() {
    rule(
        """
        per hold {
          state start { on hold -> open }
          state open  { on capture -> paid  on release fail "unpaid"  after 1h -> done }
          state paid  { after 1h -> done }
        }
        """);
    retire(0, 100, "hold");
    IntStream.range(0, HOLDS).forEach(i -> trace.capture(1 + i / 200, "h" + i, 1));
    trace.hold(260, "a", "h7").release(261, "h7").hold(260, "a", "new").release(261, "new");

    assertThat(doubtBytesAt(250)).isLessThan(MEMORY_BYTES);
    assertThat(violations()).map(verdict -> verdict.binding().get("hold")).containsExactly("new");
  }

  @Test
  void soAreParentsWhoseEventsWereDropped() {
    rule(
        """
        per account, hold {
          state start  { on close -> closed }
          state closed { on hold fail "closed"  after 1h -> done }
        }
        """);
    IntStream.range(0, HOLDS).forEach(i -> trace.close(1 + i / 200, "a" + i).lost());
    trace.hold(260, "a7", "h7").hold(260, "other", "new");

    assertThat(doubtBytesAt(250)).isLessThan(MEMORY_BYTES);
    assertThat(verdictsOfHolds()).containsExactly("h7");
  }

  @Test
  void andTotalsThatHaveMissedAnAmount() {
    rule(
        """
        per hold {
          var total: int = 0
          state start { on capture set total = total + amount  on release if total > 0 fail "paid" }
        }
        """);
    IntStream.range(0, HOLDS).forEach(i -> trace.capture(1 + i / 200, "h" + i, 1).lost());
    trace.capture(260, "h7", 1).release(261, "h7").capture(260, "new", 1).release(261, "new");

    assertThat(doubtBytesAt(250)).isLessThan(MEMORY_BYTES);
    assertThat(violations()).map(verdict -> verdict.binding().get("hold")).containsExactly("new");
  }

  @Test
  void andKeysThatHaveNotBeenQuietSinceAGap() {
    rule(
        """
        per account, hold {
          state start { on hold -> open }
          state open  { on release -> done  on close -> open  after 300s fail "open" -> done }
        }
        """);
    retire(0, 1, "hold");
    IntStream.range(0, HOLDS).forEach(i -> trace.close(2 + i / 200, "a" + i));
    trace.hold(690, "a7", "h7");

    assertThat(doubtBytesAt(250)).isLessThan(MEMORY_BYTES);
    assertThat(violations()).map(verdict -> verdict.binding().get("hold")).containsExactly("h7");
  }

  private List<String> verdictsOfHolds() {
    return verdicts().stream().map(v -> v.binding().get("hold")).filter(Objects::nonNull).toList();
  }

  private void rule(String text) {
    program = Program.of(RuleSet.compile(EVENTS + "rule r " + text));
  }

  private long doubtBytesAt(int second) {
    Fleet small = Fleet.within(program, MEMORY_BYTES);
    small.run(
        trace.inputs().stream().filter(input -> input.placeNs() < at(second)).toList(), at(second));
    return small.doubtBytesAtEnd();
  }

  private List<Verdict> violations() {
    return verdicts().stream().filter(Verdict::isViolation).toList();
  }

  private List<Verdict> verdicts() {
    List<Verdict> verdicts = Fleet.within(program, MEMORY_BYTES).run(trace.inputs(), at(1_000));
    assertThat(Fleet.restless(program, new SplittableRandom(1)).run(trace.inputs(), at(1_000)))
        .isEqualTo(verdicts);
    return verdicts;
  }
}
