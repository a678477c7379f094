package io.slicewatch.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.syntax.TeamNames;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangeTest {
  private static final Map<String, String> FILES = Map.of("@cards/main.rules", "event a(k: key)");

  @Test
  void aPathThatAnEarlierReleaseStoredIsNoTeams() {
    Change old =
        new Change(
            0, FILES, null, Set.of(), Map.of(), Map.of(), false, 0, Set.of(), true, false, false,
            null, 0);

    assertThat(TeamNames.filesOf(TeamNames.NONE, old.ruleFiles()))
        .isEqualTo(Map.of("./@cards/main.rules", "event a(k: key)"));
  }

  @Test
  void oneThatThisReleaseStoresIs() {
    Change change = new Change(0, FILES, false, 0, Set.of(), true);

    assertThat(TeamNames.filesOf("cards", change.ruleFiles())).isEqualTo(FILES);
  }
}
