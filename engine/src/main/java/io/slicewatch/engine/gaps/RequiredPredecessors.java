package io.slicewatch.engine.gaps;

import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * For each event that fails when its binding has no instance, the events that would have prevented
 * that by coming first, as a hold does for a capture. It lists only those that no guard affects.
 */
final class RequiredPredecessors {
  /** An event of a type that starts an instance, which then stays in its state for so long. */
  record Prelude(long typeBit, long stayNs) {}

  private final List<List<Prelude>> byTrigger = new ArrayList<>();

  RequiredPredecessors(RuleShape shape) {
    for (int trigger = 0; trigger < shape.version.rule().triggers().size(); trigger++) {
      byTrigger.add(find(shape, trigger));
    }
  }

  List<Prelude> of(int trigger) {
    return byTrigger.get(trigger);
  }

  private static List<Prelude> find(RuleShape shape, int trigger) {
    RuleVersion rule = shape.version;
    if (!shape.marksEveryEnd
        || rule.drainFromNs() != Long.MAX_VALUE
        || Arrays.stream(shape.lines(trigger, 0)).anyMatch(Line::keepsCopy)) {
      return List.of();
    }
    List<Prelude> found = new ArrayList<>();
    for (int starter : shape.writers) {
      Line[] lines = shape.lines(starter, 0);
      int state = lines.length > 0 && lines[0].source().guard() == null ? lines[0].target() : -1;
      if (state > 0 && !rule.timer(state).isComputed() && mayPass(shape.lines(trigger, state))) {
        long stayNs = rule.timer(state).exists() ? rule.timer(state).durationNs() : Long.MAX_VALUE;
        found.add(new Prelude(shape.typeBit(starter), stayNs));
      }
    }
    return found;
  }

  private static boolean mayPass(Line[] lines) {
    return lines.length == 0 || (lines[0].source().guard() == null && !lines[0].fails());
  }
}
