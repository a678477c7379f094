package io.slicewatch.rules.program;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RenamesTest {
  private static final String A = "event a from \"S\"(id: key)";
  private static final String B = "event b from \"S\"(id: key)";

  @Test
  void aNamePassesOnAtAnyRemove() {
    Renames renames = of(A, "", B, B.replace("S", "T"), "event c from \"T\"(id: key)");

    assertThat(renames.heirsOf("a")).containsExactly("c");
    assertThat(renames.covers(List.of("a"), "c")).isTrue();
    assertThat(renames.covers(List.of("c"), "b")).isTrue();
    assertThat(renames.covers(List.of("a"), "b")).isTrue();
    assertThat(renames.covers(List.of("b"), "a")).isTrue();
    assertThat(renames.missedBy(List.of("a"))).containsExactly("c");
    assertThat(renames.missedBy(List.of("a", "c"))).isEmpty();
  }

  @Test
  void andBackWhenThatIsUndone() {
    assertThat(of(A, B, A).heirsOf("b")).containsExactly("a");
    assertThat(of(A, B, A).heirsOf("a")).isEmpty();
  }

  @Test
  void aSplitHasHeirsButEventsThatWereAlwaysApartHaveNone() {
    String both = A + " if id == \"x\" " + B + " if id != \"x\"";

    assertThat(of(A, both).heirsOf("a")).containsExactly("b");
    assertThat(of(A, both).covers(List.of("b"), "a")).isFalse();
    assertThat(of(A, both).missedBy(List.of("a"))).isEmpty();
    assertThat(of(both, both).isEmpty()).isTrue();
  }

  @Test
  void aSpellingThatWasGivenUpEarlierPassesNothingOn() {
    String respelt = A.replace("S", "T");

    assertThat(of(A, respelt, respelt + B).heirsOf("a")).isEmpty();
  }

  @Test
  void formerNamesAndAddedFieldsOutliveAnyNumberOfRestores() {
    String last = "event c from \"T\"(id: key, shop: text)";
    Program program =
        after(
            FormerDeclarations.NONE,
            A,
            B,
            B.replace("S", "T"),
            "event c from \"T\"(id: key)",
            last);
    for (int restores = 0; restores < 3; restores++) {
      program = after(program.formerDeclarations(), "").followedBy(RuleSet.compile(last));

      assertThat(program.renames().heirsOf("a")).containsExactly("c");
      assertThat(program.latestType("c").dispensableFields()).containsExactly("shop");
    }
    assertThat(after(FormerDeclarations.NONE, "", A, A).formerDeclarations())
        .isEqualTo(FormerDeclarations.NONE);
  }

  private static Renames of(String... texts) {
    return after(FormerDeclarations.NONE, texts).renames();
  }

  private static Program after(FormerDeclarations former, String... texts) {
    return Program.of(
        IntStream.range(0, texts.length)
            .mapToObj(i ->
                new AppliedRules(
                    texts[i].isEmpty() ? RuleSet.EMPTY : RuleSet.compile(texts[i]), i, Set.of()))
            .toList(),
        0,
        former);
  }
}
