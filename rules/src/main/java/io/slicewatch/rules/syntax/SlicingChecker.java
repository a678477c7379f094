package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Reach;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.syntax.Syntax.EventRef;
import io.slicewatch.rules.syntax.Syntax.LineDecl;
import io.slicewatch.rules.syntax.Syntax.RuleDecl;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Checks a rule as a whole: that it can be sliced without ever joining two bindings, and that each
 * {@code since} has something to count from.
 */
final class SlicingChecker {
  private final RuleDecl declared;
  private final Rule rule;
  private final Triggers triggers;
  private final Errors errors;

  SlicingChecker(RuleDecl declared, Rule rule, Triggers triggers, Errors errors) {
    this.declared = declared;
    this.rule = rule;
    this.triggers = triggers;
    this.errors = errors;
  }

  void check(boolean arrowsResolved) {
    checkFullBinding();
    declared.machine().covers().forEach(this::checkCovers);
    if (levelsFormChain() && arrowsResolved) {
      int[] levels = rule.levels();
      for (int i = 0; i < levels.length - 1; i++) {
        checkEventsAtNoLevel(levels[i], levels);
      }
    }
    for (int state = 0; arrowsResolved && state < rule.states().size(); state++) {
      checkSince(state);
    }
  }

  private void checkFullBinding() {
    int bound = 0;
    for (Trigger trigger : rule.triggers()) {
      if (rule.mask(trigger) == rule.fullMask()) {
        return;
      }
      bound |= rule.mask(trigger);
    }
    int unbound = rule.fullMask() & ~bound;
    errors.add(
        declared.name(),
        rule.parameters().isEmpty()
            ? "this rule names no event"
            : "no event of this rule has all of its parameters " + names(rule.fullMask()),
        bound == 0
            ? "add an 'on' line to the first state"
            : unbound != 0
                ? "no event has "
                    + names(unbound)
                    + ": check the spelling, or remove it after 'per'"
                : "add the missing keys to one of the events, or split the rule");
  }

  private void checkCovers(Syntax.Covers pair) {
    int missing = mask(pair.earlier()) & ~mask(pair.later());
    if (missing != 0) {
      errors.add(
          pair.later().name(),
          "%s lacks %s, so it could never find its %s"
              .formatted(
                  pair.later().name().describe(), names(missing), pair.earlier().name().describe()),
          "remove " + names(missing) + " after 'per', or add it to the event");
    }
  }

  private boolean levelsFormChain() {
    Map<Integer, Token> levels = new LinkedHashMap<>();
    for (LineDecl line : declared.machine().states().getFirst().on()) {
      for (EventRef event : line.events()) {
        int mask = mask(event);
        for (Map.Entry<Integer, Token> level : levels.entrySet()) {
          int shared = mask & level.getKey();
          if (shared != mask && shared != level.getKey()) {
            errors.add(
                event.name(),
                ("the levels form no chain: the first state names %s with %s and %s with %s,"
                        + " so every pair of the two would need an instance")
                    .formatted(
                        level.getValue().describe(),
                        names(level.getKey()),
                        event.name().describe(),
                        names(mask)),
                "name one of them only in later states, or give one event the other's keys too,"
                    + " or split the rule in two");
            return false;
          }
        }
        levels.putIfAbsent(mask, event.name());
      }
    }
    return true;
  }

  private void checkEventsAtNoLevel(int level, int[] levels) {
    BitSet reached = Reach.from(rule, 0, line -> rule.canTake(level, line));
    for (int state = reached.nextSetBit(0); state >= 0; state = reached.nextSetBit(state + 1)) {
      for (LineDecl line : declared.machine().states().get(state).on()) {
        for (EventRef event : line.events()) {
          int mask = mask(event);
          if ((mask & ~level) != 0 && Arrays.binarySearch(levels, mask) < 0) {
            errors.add(
                event.name(),
                ("%s binds %s, which is no level, but an instance with only %s can be in state"
                        + " '%s', and the event would have to be joined with every such instance")
                    .formatted(
                        event.name().describe(),
                        names(mask),
                        names(level),
                        rule.states().get(state).name()),
                ("give the event the keys %s, or name it only in states that are entered by an"
                        + " event with %s")
                    .formatted(names(rule.fullMask()), names(mask | level)));
          }
        }
      }
    }
  }

  private void checkSince(int state) {
    var after = declared.machine().states().get(state).after();
    if (after.isEmpty()
        || !(after.getFirst().waits() instanceof Syntax.Fixed fixed)
        || fixed.since() == null) {
      return;
    }
    String since = fixed.since().text();
    BitSet without =
        Reach.from(rule, 0, line -> line.target() < 0 || !stateName(line.target()).equals(since));
    if (without.get(state)) {
      errors.add(
          fixed.since(),
          "state '" + stateName(state) + "' can be reached with no arrow to '" + since + "'",
          "count from a state that is entered on every path here");
    }
  }

  private String stateName(int state) {
    return rule.states().get(state).name();
  }

  private int mask(EventRef event) {
    Trigger trigger = triggers.resolve(event);
    return trigger == null ? 0 : rule.mask(trigger);
  }

  private String names(int mask) {
    return "{" + String.join(", ", rule.parameters(mask)) + "}";
  }
}
