package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Gaps in which a posted event may be a retry, or a repeat. Times are in seconds. */
class DelayedGapsTest extends Scenarios {
  static Stream<Arguments> repeats() {
    return Stream.of(
        Arguments.of("at most once", List.of(21, 30), 70),
        Arguments.of("at most once", List.of(19, 30), 70),
        Arguments.of("at most once", List.of(21, 50), 70),
        Arguments.of("at most once in any 30s", List.of(21, 30), 70),
        Arguments.of("at most once in any 30s", List.of(10, 30), 70),
        Arguments.of("at most once in any 1h", List.of(21, 30), 70),
        Arguments.of("at most once in any 1h", List.of(10, 30), 70),
        Arguments.of("at most 2 times in any 2m", List.of(21, 25, 30), 500),
        Arguments.of("at most 2 times in any 2m", List.of(21, 30, 100), 500));
  }

  static Stream<List<Integer>> threeCharges() {
    return Stream.of(List.of(21, 25, 30), List.of(21, 30, 100));
  }

  @ParameterizedTest
  @MethodSource("repeats")
  void aPossibleRepeatMakesNoViolation(String limit, List<Integer> seconds, int plantedAt) {
    assertThat(violatedAfterRetries(limit, seconds, plantedAt)).containsOnly("planted");
  }

  @ParameterizedTest
  @MethodSource("threeCharges")
  void norInACountThatIsNeverReset(List<Integer> seconds) {
    assertThat(violatedAfterRetries("at most 2 times", seconds, 70)).doesNotContain("retried");
  }

  @ParameterizedTest
  @MethodSource("threeCharges")
  void butThreeChargesAfterTheGapBreakThatCount(List<Integer> seconds) {
    assertThat(violatedAfterRetries("at most 2 times", seconds, 70)).containsOnly("planted");
  }

  @Test
  void butNotThreeOfWhichTheFirstIsInIt() {
    assertThat(violatedAfterRetries("at most 2 times", List.of(21, 25, 30), 61)).isEmpty();
  }

  private List<String> violatedAfterRetries(String limit, List<Integer> seconds, int plantedAt) {
    String rule = "event charge(id: key) rule few per id { expect charge %s }".formatted(limit);
    program = Program.of(RuleSet.compile(rule));
    for (int from : List.of(20, 40)) {
      Gap piece = new Gap(from, "http", List.of("charge"), at(from), Gap.Reason.DELAYED);
      trace.notice(new Stretch(at(from), piece, at(from + 21)));
    }
    seconds.forEach(second -> trace.event(second, "charge", Map.of("id", "retried")));
    List.of(plantedAt, plantedAt + 1, plantedAt + 2)
        .forEach(second -> trace.event(second, "charge", Map.of("id", "planted")));

    assertThat(verdicts("few")).contains("retried " + seconds.getLast() + " inconclusive");
    return run().stream()
        .filter(Verdict::isViolation)
        .flatMap(violation -> violation.binding().values().stream())
        .toList();
  }

  @Test
  void aTimerThatStartsLongAfterTheGapIsCertain() {
    assertThat(afterALateSettlement(25)).contains("a 30 settled with no opened in the 4s before");
  }

  /** Whatever the gap held, the later {@code opened} starts the 4 s anew. */
  @Test
  void soIsOneThatStartsJustAfterIt() {
    assertThat(afterALateSettlement(23)).contains("a 28 settled with no opened in the 4s before");
  }

  @Test
  void orWithinASecondOfAGapThatHidesEvents() {
    assertThat(afterALateSettlement(21, Gap.Reason.DIED))
        .contains("a 26 settled with no opened in the 4s before");
  }

  private List<String> afterALateSettlement(int openedAt) {
    return afterALateSettlement(openedAt, Gap.Reason.DELAYED);
  }

  private List<String> afterALateSettlement(int openedAt, Gap.Reason reason) {
    String rule =
        """
        event opened(id: key) event settled(id: key)
        rule prior per id { expect settled only after opened within 4s }
        """;
    program = Program.of(RuleSet.compile(rule));
    Gap gap = new Gap(GAP, "http", List.of("opened", "settled"), at(10), reason);
    trace.notice(new Stretch(at(10), gap, at(20)));
    trace.event(openedAt, "opened", Map.of("id", "a"));
    trace.event(openedAt + 5, "settled", Map.of("id", "a"));
    return verdicts("prior");
  }

  @Test
  void aStoredNoticeOfItsKeysIsReadAndChangesNothing() {
    ByteBuffer stored = ByteBuffer.allocate(42).put((byte) 2).put((byte) 5).putLong(at(40));
    stored.putInt(1).putLong(GAP).putInt(16);
    Gap delay = new Gap(GAP, "http", List.of("capture"), at(5), Gap.Reason.DELAYED);
    trace.hold(0, "a", "h").notice(new Stretch(at(5), delay, at(35)));
    trace.notice(GapNotice.decode(stored.array(), 0, stored.capacity()));

    assertThat(verdicts(SETTLED)).containsExactly("* 5 inconclusive", "h 30 inconclusive");
  }
}
