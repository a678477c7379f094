package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Caveats;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Follows a key that had events in a window, and no instance, when an edit replaced its rule. The
 * old text starts no instance for it, and the new one has not seen those events.
 */
final class LingeringWindows {
  private LingeringWindows() {}

  /** Reports a suspect if the old text's windows may fail a step that no instance takes. */
  static void judge(
      EngineCore engine,
      WindowPlan plan,
      WindowStep step,
      EventBlock block,
      int event,
      VerdictSink sink) {
    RuleVersion rule = plan.version;
    Binding binding = step.owner.binding;
    String message = new StepRanges(plan, step).failureByWindow();
    if (message == null
        || Arrays.stream(rule.levels())
            .anyMatch(level -> engine.find(rule.index(), binding.project(level)) != null)) {
      return;
    }
    long timeNs = step.timeNs;
    String source = engine.sources().name(block.source(event));
    Verdict failure =
        new Verdict(
            Verdicts.id(
                Verdict.Kind.VIOLATION, binding, step.route, engine.sources(), block, event),
            Verdict.Kind.VIOLATION,
            Verdicts.rule(engine.program(), rule, timeNs),
            binding.toMap(rule),
            timeNs,
            timeNs,
            message,
            List.of(
                new Evidence.Event(step.route.type().name(), source, timeNs, "", "", Map.of(), "")),
            "",
            List.of());
    sink.accept(Verdicts.suspect(failure, Caveats.LINGERED, List.of()));
  }
}
