package io.slicewatch.cluster.kept;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.RuleEdit;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each text is one change, which takes effect at its number. */
class DeclaredTest {
  private static final String PAY = "event pay(id: key) ";

  @Test
  void anEventThatWasLeftOutCountsFromItsReturn() {
    assertThat(pay(PAY, "event other(id: key)", PAY, PAY + "event more(id: key)").sinceNs())
        .isEqualTo(3);
  }

  @Test
  void aFieldCountsFromItsFirstDeclarationAndOnlyForThoseWhoReadIt() {
    Declared pay =
        pay(PAY, "event pay(id: key, country: text)", "event pay(id: key, country: optional text)");
    assertThat(pay.sinceNs(List.of("id", "country"))).isEqualTo(2);
    assertThat(pay.sinceNs(List.of("id"))).isEqualTo(1);
  }

  /** Only the edits are stored, as for all but the latest changes. */
  private static Declared pay(String... texts) {
    List<Change> changes = new ArrayList<>();
    List<AppliedRules> history = new ArrayList<>();
    RuleSet before = RuleSet.EMPTY;
    for (String text : texts) {
      int number = changes.size() + 1;
      RuleSet after = RuleSet.compile(text);
      RuleEdit edit = RuleEdit.between(before, after, Release.SECOND_LEVEL);
      changes.add(
          new Change(
              number,
              Map.of(),
              edit,
              Set.of(),
              Map.of(),
              Map.of(),
              true,
              number,
              Set.of(),
              true,
              true,
              true,
              null,
              Release.SECOND_LEVEL));
      history.add(
          new AppliedRules(
              RuleSet.compile(edit.text()), number, Set.of(), Set.of(), edit.removed(), true));
      before = after;
    }
    return Objects.requireNonNull(Declared.of(changes, Program.of(history, 0)).get("pay"));
  }
}
