package io.slicewatch.cli;

import static io.slicewatch.cli.ViolationDiff.Side.ADDED;
import static io.slicewatch.cli.ViolationDiff.Side.REMOVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViolationDiffTest {
  private final ViolationDiff diff = new ViolationDiff();

  @Test
  void aViolationIsNotRemovedIfTheNewTextHasASuspectInstead() {
    diff.take(REMOVED, violation("r1", 2));
    diff.take(ADDED, suspect("r1", 10));

    assertThat(diff.summary()).contains("add 0 violations and remove 0", "Undecided: 1 violation");
    assertThat(diff.isEmpty()).isFalse();
  }

  @Test
  void norIsOneAddedIfTheOldTextsWasWithdrawn() {
    diff.take(REMOVED, violation("r1", 2));
    diff.take(ADDED, violation("r1", 2));
    diff.take(REMOVED, Verdicts.withdrawal(violation("r1", 2), "late", List.of()));

    assertThat(diff.summary()).contains("add 0 violations and remove 0", "Undecided: 1 violation");
  }

  @Test
  void aSuspectOfBothTextsOrOfAnotherKeyExplainsNothing() {
    diff.take(REMOVED, suspect("r1", 1));
    diff.take(ADDED, suspect("r1", 1));
    diff.take(ADDED, suspect("r2", 10));
    diff.take(REMOVED, violation("r1", 2));

    assertThat(diff.summary()).endsWith("add 0 violations and remove 1 violation.");
  }

  private static Verdict suspect(String ride, long timeNs) {
    return Verdicts.suspect(violation(ride, timeNs), "the start", List.of());
  }

  private static Verdict violation(String ride, long timeNs) {
    return new Verdict(
        new VerdictId(ride.hashCode(), timeNs),
        Verdict.Kind.VIOLATION,
        new Verdict.Rule("ends", 1, "", "", "", false),
        Map.of("ride", ride),
        timeNs,
        timeNs,
        "late",
        List.of(),
        "",
        List.of());
  }
}
