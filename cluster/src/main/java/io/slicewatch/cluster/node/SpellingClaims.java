package io.slicewatch.cluster.node;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.cluster.map.Revision;
import io.slicewatch.cluster.teams.EventOwners;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.syntax.TeamNames;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The spellings that a team's change declares for the first time, in a cluster that it shares.
 *
 * <p>An undeclared event is ignored. Once it is declared, one that does not fit, or that its
 * sender's token lacks, gets its whole post refused. Lanes do not know whose posts had it. So if
 * any had, the declaration could keep other teams' events out, and is left to an operator.
 */
final class SpellingClaims {
  private final Set<String> spellings = new TreeSet<>();
  private final String team;

  SpellingClaims(String team, ClusterMap map, Program present, RuleSet after) {
    this.team = team;
    Map<String, String> files = map.changes().getLast().ruleFiles();
    if (team.isEmpty() || TeamNames.filesOf(team, files).size() == files.size()) {
      return;
    }
    after.declarations().values().forEach(event -> spellings.add(event.spelling()));
    present.latest().declarations().values().forEach(event -> spellings.remove(event.spelling()));
    for (int number = present.history().size() - 1; number >= 0 && !isEmpty(); number--) {
      forgetOwn(map.changes().get(number), present.history().get(number).rules());
    }
  }

  /** A team may bring back what it had. Of an old change only the edit and its author are known. */
  private void forgetOwn(Change change, RuleSet rules) {
    Revision revision = change.revision();
    boolean isOwnEdit =
        change.ruleFiles().isEmpty() && revision != null && revision.author().team().equals(team);
    List<EventDeclaration> claimed =
        rules.declarations().values().stream()
            .filter(event -> spellings.contains(event.spelling()))
            .toList();
    if (!claimed.isEmpty()) {
      Set<String> own =
          EventOwners.declaringFiles(TeamNames.filesOf(team, change.ruleFiles())).keySet();
      claimed.stream()
          .filter(event -> isOwnEdit || own.contains(event.name()))
          .forEach(event -> spellings.remove(event.spelling()));
    }
  }

  boolean isEmpty() {
    return spellings.isEmpty();
  }

  /** Why the change is refused, given the names under which lanes have logged events, or null. */
  @Nullable String objection(Set<String> used) {
    return spellings.stream()
        .filter(spelling -> used.contains(spelling) || used.contains(PastTypes.hashed(spelling)))
        .findFirst()
        .map(spelling ->
            ("nothing was changed: sources have already sent '%s', and declaring it could get other"
                    + " teams' posts refused. Choose another name, or have an operator check who sends it"
                    + " and apply this as @%s/FILE, without --team")
                .formatted(spelling, team))
        .orElse(null);
  }
}
