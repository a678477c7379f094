package io.slicewatch.rules;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Variable;

/**
 * The key of a rule's version: a hash of everything that can change its verdicts.
 *
 * <p>Layout, comments, {@code about}, the owner and fields that the rule never reads are left out.
 * Keys are stored in checkpoints and are part of verdict IDs, so what is hashed here is a stored
 * format. That is why this walks the rule itself and does not hash {@link RuleText}'s output, which
 * is free to get prettier.
 */
public final class RuleKey {
  private final HashStream64 hash = Hashing.komihash5_0().hashStream();

  private RuleKey() {}

  /** The key of this rule. */
  public static long of(Rule rule) {
    RuleKey key = new RuleKey();
    key.add(rule);
    return key.hash.getAsLong();
  }

  private void add(Rule rule) {
    hash.putString(rule.name()).putString(String.join(",", rule.parameters()));
    for (Variable variable : rule.variables()) {
      hash.putString("var").putString(variable.name()).putString(variable.type().name());
      add(variable.initial());
    }
    for (State state : rule.states()) {
      hash.putString("state").putString(state.name());
      switch (state.deadline()) {
        case Deadline.After after -> hash.putString("after").putLong(after.durationNs());
        case Deadline.At at -> at.timeNs().forEach(this::add);
        case null -> {}
      }
      for (Transition line : state.transitions()) {
        add(rule, line);
      }
    }
  }

  private void add(Rule rule, Transition line) {
    hash.putString("line").putInt(line.target());
    for (Trigger trigger : line.triggers()) {
      hash.putString("on").putString(trigger.event());
      for (String parameter : rule.parameters()) {
        hash.putString(trigger.fieldByParameter().getOrDefault(parameter, ""));
      }
    }
    hash.putBoolean(line.guard() != null).putBoolean(line.failure() != null);
    for (Transition.Assignment assignment : line.assignments()) {
      hash.putString("set").putInt(assignment.variable().index());
    }
    line.forEachExpr(this::add);
  }

  private void add(Expr node) {
    hash.putString(node.type().name());
    switch (node) {
      case Expr.IntLiteral literal -> hash.putString("literal").putLong(literal.value());
      case Expr.DecimalLiteral literal -> hash.putString("literal").putLong(literal.millionths());
      case Expr.BoolLiteral literal -> hash.putString("literal").putBoolean(literal.value());
      case Expr.TextLiteral literal -> hash.putString("literal").putString(literal.value());
      case Expr.FieldRef field -> hash.putString("field").putString(field.name());
      case Expr.VariableRef variable -> hash.putString("variable").putInt(variable.index());
      case Expr.Time _ -> hash.putString("time");
      case Expr.Negate _ -> hash.putString("negate");
      case Expr.Not _ -> hash.putString("not");
      case Expr.Binary binary -> hash.putString(binary.operator().symbol());
    }
  }
}
