package io.slicewatch.engine.paths;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says in words why a rule or a line is left to the engine. Types and expressions are listed by
 * what is allowed, so that anything new in the language is the engine's until it is added here.
 */
public final class SieveObstacles {
  private static final Set<FieldType> NUMBERS =
      Set.of(FieldType.INT, FieldType.DECIMAL, FieldType.BOOL);

  private SieveObstacles() {}

  /** Returns why the sieve takes no step of a rule, or null if it takes some. */
  public static @Nullable String ofRule(Rule rule) {
    int[] levels = rule.levels();
    if (rule.parameters().isEmpty()) {
      return "it has no keys";
    } else if (!rule.windows().isEmpty()) {
      return "it has a window";
    } else if (!rule.lookups().isEmpty()) {
      return "it uses look-ups";
    } else if (levels.length > 1) {
      return "it also keeps instances for "
          + (levels[0] == 0
              ? "no key"
              : String.join(" and ", rule.parameters(levels[0])) + " alone");
    } else if (rule.states().stream().anyMatch(state -> state.deadline() instanceof Deadline.At)) {
      return "it computes a deadline";
    } else if (rule.storesTimes()) {
      return "it keeps the time of an event";
    } else if (rule.triggers().size() > RuleFamily.MOST_SLOTS) {
      return "it names more than " + RuleFamily.MOST_SLOTS + " events";
    } else if (rule.variables().size() > RuleFamily.MOST_VARIABLES_OF_A_RULE) {
      return "it has more than " + RuleFamily.MOST_VARIABLES_OF_A_RULE + " variables";
    }
    for (Variable variable : rule.variables()) {
      if (!NUMBERS.contains(variable.type())) {
        return "its variable " + variable.name() + " is not a number or a bool";
      }
    }
    Set<String> events = new HashSet<>();
    for (Trigger trigger : rule.triggers()) {
      if (!events.add(trigger.event())) {
        return "it takes the keys of " + trigger.event() + " in two ways";
      }
    }
    return null;
  }

  /**
   * Lists the steps that the sieve leaves to the engine in a rule that it otherwise takes, each
   * with its reason. Those that fail are left out, since only the engine gives verdicts.
   */
  public static List<String> ofSteps(RuleFamily family, int member) {
    Rule rule = family.rule(member).written();
    Set<String> steps = new LinkedHashSet<>();
    for (Trigger trigger : rule.triggers()) {
      int lacking = rule.fullMask() & ~rule.mask(trigger);
      if (Arrays.stream(family.parentMasks()).anyMatch(mask -> mask == rule.mask(trigger))
          && lacking != 0) {
        String keys = String.join(" or ", rule.parameters(lacking));
        steps.add("%s, since it names no %s".formatted(trigger.event(), keys));
      }
    }
    for (State state : rule.states()) {
      for (Transition line : state.on()) {
        String reason = ofLine(line);
        for (Trigger trigger : reason == null ? List.<Trigger>of() : line.triggers()) {
          steps.add("%s in %s, since %s".formatted(trigger.event(), state.name(), reason));
        }
      }
      if (state.after().stream().anyMatch(SieveObstacles::isBusyTimer)) {
        steps.add("the deadline of %s, since it does more than end".formatted(state.name()));
      }
    }
    return List.copyOf(steps);
  }

  private static boolean isBusyTimer(Transition line) {
    return line.failure() == null
        && (line.target() != Transition.DONE
            || line.guard() != null
            || !line.assignments().isEmpty());
  }

  /** Returns why the sieve cannot even try a line, or null if it can. */
  static @Nullable String ofLine(Transition line) {
    List<String> reasons = new ArrayList<>();
    line.forEachExpr(expr -> {
      switch (expr) {
        case Expr.Literal _,
            Expr.FieldRef _,
            Expr.VariableRef _,
            Expr.Negate _,
            Expr.Not _,
            Expr.Binary _,
            Expr.Round _,
            Expr.Abs _,
            Expr.In _,
            Expr.Like _,
            Expr.During _,
            Expr.InForce _ -> {}
        case Expr.Time _ -> reasons.add("it reads the time, which is only known within a bound");
        default -> reasons.add("it has an expression that only the engine evaluates");
      }
    });
    return reasons.isEmpty() ? null : reasons.getFirst();
  }
}
