package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that are spared only where error bounds meet a gap, a drop or a late event. */
class CoincidencesTest extends StampedScenarios {
  private static final String FAILS_EITHER_WAY =
      "s0 { on b -> s1 } s1 { on b -> done  on d FAIL -> done  after 1s FAIL -> done }";

  static Stream<Arguments> coincidences() {
    return Stream.of(
        arguments(
            "a parent's dropped event may precede one that its child ignored",
            "s0 { on p -> s2 } s1 { } s2 { on a -> s1  on u FAIL }",
            "a 980 11; lost p 1000 21; u 20000 1",
            20_000),
        arguments(
            "a parent's dropped event may find a child that only another order has",
            "s0 { on c -> s1  on p -> s2 } s1 { } s2 { on u FAIL  on p -> done }",
            "p 1000 1; c 1010 11; p 3000 1; lost p 5000 1; u 20000 1",
            20_000),
        arguments(
            "a reader may precede a deadline that an exact drop started",
            "s0 { on a -> s1 } s1 { after 2s -> s2 } s2 { on u FAIL }",
            "lost a 3900 0; u 5910 50",
            5910),
        arguments(
            "a later event may precede a deadline that an exact drop started",
            "s0 { on a -> s1 } s1 { after 2s FAIL -> done }",
            "lost a 3900 0; a 6148 400",
            5900),
        arguments(
            "a reader may precede the exact event that ended a drop's effect",
            "s0 { on a -> s1 } s1 { on u FAIL  after 2s -> s2 } "
                + "s2 { on a -> s1  on c -> done  on u FAIL }",
            "a 3251 50; lost c 6137 1; a 6979 0; u 6980 50",
            6980),
        arguments(
            "a row that has timed out may have opened before a gap",
            "s0 { on c -> s1  on u FAIL } s1 { on d -> s2  after 2s -> done } s2 { }",
            "gap d 4839 4894; c 4909 50; u 8000 0",
            8000),
        arguments(
            "a gap may lie between two events that commute",
            "s0 { on b -> s1 } s1 { on b FAIL  on d -> done }",
            "b 2035 50; b 2076 1; gap d 2081 2172",
            2076),
        arguments(
            "also if neither of them fails",
            "s0 { on d -> s2 } s1 { on u FAIL } s2 { on c -> done  on d -> s1 }",
            "d 2554 800; d 2637 50; gap c 3344 3412; u 5509 400",
            5509),
        arguments(
            "a case's deadline may precede a gap that has ended",
            "s0 { on c -> s1 } s1 { on a -> s1  after 2s -> s2 } "
                + "s2 { on b -> done  after 2s FAIL -> done }",
            "c 2064 1; a 2951 800; gap c 3099 3170; gap b 4910 4918",
            6951),
        arguments(
            "a second start may precede a gap that has ended",
            "s0 { on a -> s1 } s1 { on d -> done  on u FAIL }",
            "a 3031 1; gap d 4745 4748; a 5072 800; u 8202 1",
            8202),
        arguments(
            "a gap may precede a deadline that only a drop started",
            "s0 { on b -> s1  on d -> s2 } s1 { on c -> s3  after 2s -> done } "
                + "s2 { on u FAIL } s3 { }",
            "lost b 3003 800; gap c 5722 5753; d 7738 50; u 9015 1",
            9015),
        arguments(
            "an event that lacks a key may start its timer later",
            "s0 { on a -> s2  on u FAIL } s1 { after 1s -> done } "
                + "s2 { on p -> s1  on u FAIL  after 2s -> done }",
            "gap a 7323 7334; p 7897 800; u 9173 1",
            9173),
        arguments(
            "a parent's deadline counts where a gap ended its child",
            "s0 { on p -> s1 } s1 { on a -> s1  on b -> done  on u FAIL  after 2s -> done }",
            "p 2800 400; a 3522 0; gap b 3949 4034; u 4448 1",
            4448),
        arguments(
            "a late event may have met what another order left",
            "s0 { on a -> s1  on d -> s1 } s1 { on c -> s3  on d -> s2  on u FAIL } "
                + "s2 { on u FAIL } s3 { }",
            "a 5934 400; d 6001 1; u 9412 1; late c 8917 14385",
            9412),
        arguments(
            "also if its source was waited for",
            "s0 { on a -> s3  on d -> s1  on u FAIL } s1 { on b -> done  on u FAIL } s3 { }",
            "b 2589 1; d 2682 400; silent a 4966 6321; late a 5434 6321; u 8336 0",
            8336));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("coincidences")
  void theFailureIsASuspectOrIsWithdrawn(String name, String states, String inputs, long ms) {
    assertInDoubt(states, inputs, ms);
  }

  /** In the other order the timer fails instead, but the late event would have come before that. */
  @ParameterizedTest
  @ValueSource(strings = {"late b 3415 10024", "gap b 3415 3500", "lost b 3415 1"})
  void aMissingEventMayAvertTheFailureThatAnotherOrderHasLater(String missing) {
    assertInDoubt(FAILS_EITHER_WAY, "b 2008 800; d 2690 50; " + missing, 2690);
  }

  @ParameterizedTest
  @ValueSource(strings = {"late b 4400 10024", "gap b 4400 4500"})
  void alsoIfThatIsLaterThanAnyOneBound(String missing) {
    assertInDoubt(FAILS_EITHER_WAY, "b 2600 900; d 2690 800; " + missing, 2690);
  }

  @ParameterizedTest
  @ValueSource(strings = {"late b 4200 10024", "gap b 4200 4300"})
  void butNotOnceEveryOrderHasFailed(String missing) {
    String rules = given(FAILS_EITHER_WAY, "b 2008 800; d 2690 50; " + missing);

    assertThat(failures(rules)).contains("violation 2690");
    assertThat(withdrawnMs(rules, 1)).isEmpty();
  }

  /** Only a, the gap's b, and c in that order spare it. Without the b, c is ignored either way. */
  @ParameterizedTest
  @ValueSource(strings = {"4877 4888", "4877 5300"})
  void aGapMayLieBetweenRacersWhoseOrderMattersOnlyWithIt(String stretch) {
    assertInDoubt(
        "s0 { on a -> s2 } s1 { on c -> s3  on u FAIL } s2 { on b -> s1  on u FAIL } s3 { }",
        "gap b " + stretch + "; c 4960 1; a 5266 400; u 5863 0",
        5863);
  }

  private void assertInDoubt(String states, String inputs, long ms) {
    String rules = given(states, inputs);

    assertThat(failures(rules))
        .contains((withdrawnMs(rules, 1).contains(ms) ? "violation " : "suspect ") + ms)
        .filteredOn(failure -> failure.endsWith(" " + ms))
        .hasSize(1);
  }

  /**
   * Each input is {@code [lost] TYPE MS BOUND}, {@code late TYPE MS PLACE}, or {@code gap} or
   * {@code silent} with {@code TYPE FROM UNTIL}. The event {@code p} lacks a key. Returns the
   * rules.
   */
  private String given(String states, String inputs) {
    for (String input : inputs.split("; ", -1)) {
      List<String> words = List.of(input.split(" ", -1)).reversed();
      String type = words.get(2);
      int first = Integer.parseInt(words.get(1));
      int second = Integer.parseInt(words.get(0));
      switch (words.size() == 3 ? "" : words.get(3)) {
        case "gap" -> gap(type, first, second);
        case "silent" -> {
          Gap silence = new Gap(9, "slow", List.of(type), at(first), Gap.Reason.SILENT);
          notice(new GapNotice.Opened(at(first), silence));
          notice(new GapNotice.Ended(at(second), 9, at(second), true));
        }
        case "late" -> {
          emit(second, 1, "slow", type);
          lateFrom(first);
        }
        case "lost" -> {
          emit(first, second, "at" + first, type);
          lost();
        }
        default -> emit(first, second, "at" + first, type);
      }
    }
    return """
    event a(k: key, j: key) event b(k: key, j: key) event c(k: key, j: key)
    event d(k: key, j: key) event u(k: key, j: key) event p(k: key)
    rule r per k, j { %s }
    """
        .formatted(states.replaceAll("s\\d \\{", "state $0").replace("FAIL", "fail \"f\""));
  }
}
