package io.slicewatch.cluster.node;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.syntax.TeamNames;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps compiled rules inside the heap of the cluster's smallest node. A line of 70 characters can
 * compile to 3 MB, so a limit on the text is not enough.
 */
final class RuleMemory {
  /** A table cell takes up to 250 bytes of heap, and several programs live during a change. */
  private static final long MEMORY_BYTES_PER_CELL = 4096;

  /** All texts that the rules have had may be this many times as large as the rules in force. */
  private static final int HISTORY_FACTOR = 4;

  /** However small a text is, it keeps about 10 KB of heap once it has been replaced or removed. */
  private static final long MEMORY_BYTES_PER_OLD_TEXT = 128 << 10;

  private final long mostOldTexts;
  private final long mostCells;
  private final RuleSet before;

  RuleMemory(ClusterMap map, RuleSet before) {
    long leastBytes = map.members().stream().mapToLong(Member::memoryBytes).min().orElseThrow();
    this.mostCells = leastBytes / MEMORY_BYTES_PER_CELL;
    this.mostOldTexts = leastBytes / MEMORY_BYTES_PER_OLD_TEXT;
    this.before = before;
  }

  /** The most table cells that the next rules may have. Those that are over it may be mended. */
  long mostCells() {
    return Math.max(mostCells, cellsOf(before.rules().stream()));
  }

  /**
   * Checks that compiled rules leave room for other teams', and fit beside their earlier texts.
   *
   * @throws RuleFileMerge.BadRequest if they do not
   */
  void check(String team, Program present, RuleSet after, List<RuleChange> changes) {
    long all = cellsOf(after.rules().stream());
    long own = cellsOf(team, after);
    long share = (mostCells - (all - own)) / 2;
    if (!team.isEmpty() && own > cellsOf(team, before) && own > share) {
      throw new RuleFileMerge.BadRequest(
          ("nothing was changed: team %s's rules would have %d table cells, and it may have %d, half"
                  + " of what the others leave. Lower the largest counts, or raise the nodes' --memory")
              .formatted(team, own, Math.max(0, share)));
    }
    Set<Rule> held = Collections.newSetFromMap(new IdentityHashMap<>());
    present.history().forEach(change -> held.addAll(change.rules().rules()));
    long added =
        cellsOf(
            IntStream.range(0, after.rules().size())
                .filter(i -> changes.get(i).kind() != RuleChange.Kind.UNCHANGED)
                .mapToObj(after.rules()::get));
    // Each edit leaves most of the room, so large ones cannot use up what small ones need.
    long room = (HISTORY_FACTOR * mostCells() - cellsOf(held.stream())) / 2;
    if (added > Math.max(room, mostCells / 100)) {
      throw new RuleFileMerge.BadRequest(
          ("nothing was changed: nodes hold every text that the rules have had, and %d more table"
                  + " cells could fill them. Lower the largest counts, or raise the nodes' --memory")
              .formatted(added));
    }
    checkOldTexts(team, present, changes);
  }

  /** A removal is always taken. Teams leave a quarter of the room to operators. */
  private void checkOldTexts(String team, Program present, List<RuleChange> changes) {
    long texts = present.rules().stream().mapToLong(version -> version.texts().size()).sum();
    long old = texts - before.rules().size();
    long most = team.isEmpty() ? mostOldTexts : mostOldTexts * 3 / 4;
    if (old >= most
        && changes.stream()
            .map(RuleChange::kind)
            .anyMatch(
                kind -> kind != RuleChange.Kind.UNCHANGED && kind != RuleChange.Kind.REMOVED)) {
      throw new RuleFileMerge.BadRequest(
          ("nothing was changed: nodes hold every text that the rules have had, and %d old ones leave"
                  + " no room for more. Raise the nodes' --memory")
              .formatted(old));
    }
  }

  private static long cellsOf(String team, RuleSet rules) {
    return cellsOf(
        rules.rules().stream().filter(rule -> TeamNames.teamOf(rule.name()).equals(team)));
  }

  private static long cellsOf(Stream<Rule> rules) {
    return rules.mapToLong(Rule::tableCells).sum();
  }
}
