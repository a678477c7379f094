package io.slicewatch.cluster.map;

import io.slicewatch.rules.syntax.TeamNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rule files of earlier changes, which are found by undoing the later ones. */
public final class FileHistory {
  /** Every node holds the map, so all teams together keep no more replaced text than this. */
  private static final long MOST_CHARS = 8 << 20;

  private static final long MOST_CHARS_A_TEAM = 1 << 20;

  private FileHistory() {}

  /** A team's files as a change left them, or null if they are no longer known. */
  public static @Nullable Map<String, String> filesAt(ClusterMap map, String team, int number) {
    Change wanted = map.changes().get(number);
    if (!wanted.ruleFiles().isEmpty() || wanted.edit() == null) {
      return TeamNames.filesOf(team, wanted.ruleFiles());
    }
    // Earlier releases stored no revisions.
    if (map.changes().stream().limit(number + 2L).allMatch(change -> change.revision() == null)) {
      return null;
    }
    Map<String, String> files = TeamNames.filesOf(team, map.changes().getLast().ruleFiles());
    for (Change later : map.changes().subList(number + 1, map.changes().size()).reversed()) {
      Revision revision = later.revision();
      for (Revision.Undo undo : revision == null ? List.<Revision.Undo>of() : revision.undos()) {
        if (TeamNames.teamOfFile(undo.file()).equals(team)) {
          if (undo.middle() == null) {
            return null;
          }
          files.put(undo.file(), undo.applyTo(files.getOrDefault(undo.file(), "")));
        }
      }
    }
    files.values().removeIf(String::isEmpty);
    return files;
  }

  /** Forgets the oldest replaced text of each team that has more than its share. */
  public static ClusterMap trim(ClusterMap before) {
    long share = share(before);
    Map<String, Long> charsByTeam = new HashMap<>();
    ClusterMap map = before;
    for (Change change : before.changes().reversed()) {
      Revision revision = change.revision();
      if (revision == null) {
        continue;
      }
      List<Revision.Undo> kept = new ArrayList<>();
      for (Revision.Undo undo : revision.undos()) {
        String middle = undo.middle();
        long chars = middle == null ? MOST_CHARS : middle.length();
        boolean fits =
            charsByTeam.merge(TeamNames.teamOfFile(undo.file()), chars, Long::sum) <= share;
        kept.add(fits ? undo : new Revision.Undo(undo.file(), 0, 0, null));
      }
      if (!kept.equals(revision.undos())) {
        map =
            map.with(
                change.with(
                    new Revision(revision.author(), revision.summary(), List.copyOf(kept))));
      }
    }
    return map;
  }

  /** What a team may keep. The room that some teams do not use is shared among the others. */
  private static long share(ClusterMap map) {
    Map<String, Long> charsByTeam = new HashMap<>();
    map.changes().stream()
        .map(Change::revision)
        .filter(Objects::nonNull)
        .flatMap(revision -> revision.undos().stream())
        .forEach(undo ->
            charsByTeam.merge(
                TeamNames.teamOfFile(undo.file()),
                (long) Objects.requireNonNullElse(undo.middle(), "").length(),
                Long::sum));
    long leftChars = MOST_CHARS;
    int teams = charsByTeam.size();
    for (long chars : charsByTeam.values().stream().sorted().toList()) {
      if (chars > leftChars / teams) {
        return Math.min(MOST_CHARS_A_TEAM, leftChars / teams);
      }
      leftChars -= chars;
      teams--;
    }
    return MOST_CHARS_A_TEAM;
  }
}
