package io.slicewatch.simulator;

import io.slicewatch.simulator.faults.FaultStep;
import java.util.List;

/**
 * A run as {@link Simulation#asText} wrote it: the command that started it, and then a line for
 * each fault. The seed still gives the cluster, the rules and the traffic. The faults no longer
 * depend on the product's messages, as a seed's do, so they stay the same when the product changes.
 */
record SavedRun(Recipe recipe, List<FaultStep> steps) {
  /** Throws {@link IllegalArgumentException} for other text. A {@code #} starts a comment. */
  static SavedRun parse(String text) {
    List<String> lines =
        text.lines()
            .map(line -> line.replaceAll("^\\uFEFF|#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .toList();
    if (lines.isEmpty() || !lines.getFirst().matches("\\S*run --seed .*")) {
      throw new IllegalArgumentException("the first line must start with " + Recipe.COMMAND);
    }
    return new SavedRun(
        Simulate.recipeOf(lines.getFirst()), lines.stream().skip(1).map(FaultStep::parse).toList());
  }
}
