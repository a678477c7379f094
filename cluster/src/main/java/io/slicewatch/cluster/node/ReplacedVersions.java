package io.slicewatch.cluster.node;

import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;

/**
 * Keeps the replaced versions of rules inside the heap. Until it retires, such a version gains
 * lines with each later version of its rule, so together they grow with the square of the edits.
 */
final class ReplacedVersions {
  /**
   * A node's memory for each pair of a replaced version that runs and a further edit of its rule.
   */
  private static final long BYTES_PER_PAIR = 1 << 20;

  private static final long LEAST_PAIRS = 512;

  private final long mostPairs;

  ReplacedVersions(long memoryBytes) {
    this.mostPairs = Math.max(LEAST_PAIRS, memoryBytes / BYTES_PER_PAIR);
  }

  /**
   * Checks that there is room for some changes. There always is for a rule with only one version
   * that runs.
   *
   * @throws RuleFileMerge.BadRequest if there is none
   */
  void checkRoom(Program present, List<RuleChange> changes) {
    long pairs = 0;
    long added = 0;
    String example = "";
    for (RuleChange change : changes) {
      List<RuleVersion> versions =
          change.kind() == RuleChange.Kind.REMOVED ? List.of() : present.rulesNamed(change.rule());
      for (int i = 0; i < versions.size() - 1; i++) {
        if (versions.get(i).untilNs() == Long.MAX_VALUE) {
          pairs += versions.size() - i - 2;
          if (change.kind() == RuleChange.Kind.CHANGED) {
            added++;
            example = change.rule();
          }
        }
      }
    }
    if (added > 0 && pairs + added > mostPairs) {
      throw new RuleFileMerge.BadRequest(
          ("nothing was changed: so many replaced versions of rules, such as %s, still run that"
                  + " another edit could fill a node's memory.\nA version runs until its instances"
                  + " have ended and no gap concerns it. Wait, retire silent sources or dismiss"
                  + " gaps. Or apply the file without the rule and then with it: its instances are"
                  + " forgotten, and its past is a gap.")
              .formatted(example));
    }
  }
}
