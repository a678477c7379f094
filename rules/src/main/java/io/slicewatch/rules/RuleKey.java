package io.slicewatch.rules;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.FieldType;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The key of a rule's version: a hash of everything that can change its verdicts.
 *
 * <p>Layout, comments, {@code about}, the owner and fields that the rule never reads are left out.
 * Keys are stored in checkpoints and are part of verdict IDs, so what is hashed here is a stored
 * format. That is why this walks the rule itself and does not hash {@code RuleText}'s output, which
 * is free to get prettier.
 */
public final class RuleKey {
  /** What is hashed. Only the first is a stored format. */
  private enum Scope {
    KEY,
    MEANING,
    STRUCTURE
  }

  private final HashStream64 hash = Hashing.komihash5_0().hashStream();
  private final Scope scope;

  private RuleKey(Scope scope) {
    this.scope = scope;
  }

  /** The key of this rule. That of a one-line form is the key of its outline. */
  public static long of(Rule rule) {
    return hash(rule.outline() == null ? rule : rule.outline(), Scope.KEY);
  }

  /** A hash of the machine that runs. Unlike the key, it covers which arithmetic saturates. */
  static long ofMeaning(Rule rule) {
    return hash(rule, Scope.MEANING);
  }

  /** The same without the messages, and without the literals in the guards of failing lines. */
  static long ofStructure(Rule rule) {
    return hash(rule, Scope.STRUCTURE);
  }

  /** A hash of what an event's {@code if} means, however its numbers are spelled. */
  static long ofCondition(Rule rule, String event) {
    RuleKey key = new RuleKey(Scope.MEANING);
    key.addCondition(rule, event);
    return key.hash.getAsLong();
  }

  private static long hash(Rule rule, Scope scope) {
    RuleKey key = new RuleKey(scope);
    key.add(rule);
    return key.hash.getAsLong();
  }

  private void add(Rule rule) {
    hash.putString(rule.name()).putString(String.join(",", rule.parameters()));
    if (scope == Scope.STRUCTURE) {
      // The literals of an event's condition are in guards too, but are no limits of the rule's.
      new TreeMap<>(rule.conditions()).values().forEach(condition -> condition.forEach(this::add));
    }
    for (Variable variable : rule.variables()) {
      hash.putString(variable.isShown() ? "shown" : "var")
          .putString(variable.name())
          .putString(variable.type().name());
      add(variable.initial());
    }
    for (Window window : rule.windows()) {
      hash.putString("window")
          .putString(window.name())
          .putString(window.kind().word())
          .putLong(window.durationNs());
      for (Window.Feed feed : window.feeds()) {
        add(rule, feed.trigger());
        hash.putBoolean(feed.condition() != null);
        Stream.of(feed.field(), feed.condition())
            .filter(Objects::nonNull)
            .forEach(part -> part.forEach(this::add));
      }
    }
    rule.lookups().forEach(lookup -> add(rule, lookup));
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

  private void add(Rule rule, Lookup lookup) {
    hash.putString("with")
        .putString(lookup.event())
        .putString(lookup.origin())
        .putString(String.join(",", lookup.by()))
        .putLong(lookup.durationNs());
    for (Lookup.Taken taken : lookup.taken()) {
      hash.putString(taken.from())
          .putString(taken.as().name())
          .putString(taken.as().type().name())
          .putBoolean(rule.lookedUpFields(lookup.event()).contains(taken.as()));
    }
    addCondition(rule, lookup.origin());
  }

  private void addCondition(Rule rule, String event) {
    Expr condition = rule.conditions().get(event);
    if (condition != null) {
      condition.forEach(this::add);
    }
  }

  private void add(Rule rule, Trigger trigger) {
    hash.putString("on").putString(trigger.event());
    for (String parameter : rule.parameters()) {
      hash.putString(trigger.fieldByParameter().getOrDefault(parameter, ""));
    }
  }

  private void add(Rule rule, Transition line) {
    hash.putString("line").putInt(line.target());
    line.triggers().forEach(trigger -> add(rule, trigger));
    hash.putBoolean(line.guard() != null).putBoolean(line.failure() != null);
    if (line.resolves()) {
      hash.putString("resolve");
    }
    for (Transition.Assignment assignment : line.assignments()) {
      hash.putString("set").putInt(assignment.variable().index());
    }
    if (scope != Scope.STRUCTURE || line.failure() == null) {
      line.forEachExpr(this::add);
      return;
    }
    if (line.guard() != null) {
      addLimits(line.guard());
    }
    line.assignments().forEach(assignment -> assignment.value().forEach(this::add));
  }

  /** The list of an {@code in} counts as one literal, so that it can grow and shrink. */
  private void addLimits(Expr guard) {
    Set<Expr> listed = Collections.newSetFromMap(new IdentityHashMap<>());
    guard.forEach(node -> {
      if (node instanceof Expr.In in) {
        listed.addAll(in.options());
        hash.putString("in");
      } else if (!listed.contains(node)) {
        addUnlessLiteral(node);
      }
    });
  }

  /** An operator's type is left out too, since it follows from the types of the literals. */
  private void addUnlessLiteral(Expr node) {
    switch (node) {
      case Expr.Literal _ -> hash.putString("literal");
      case Expr.Abs _ -> hash.putString("abs");
      case Expr.Negate _ -> hash.putString("negate");
      case Expr.Binary binary -> hash.putString(binary.operator().symbol());
      default -> add(node);
    }
  }

  /** Keys were first made when a decimal times a duration was a decimal, and must not change. */
  private static FieldType hashedType(Expr node) {
    return switch (node) {
      case Expr.Negate negate -> hashedType(negate.operand());
      case Expr.Binary binary when binary.type() == FieldType.INT ->
          hashedType(binary.left()) == FieldType.INT
              ? hashedType(binary.right())
              : FieldType.DECIMAL;
      default -> node.type();
    };
  }

  private void add(Expr node) {
    hash.putString(hashedType(node).name());
    if (scope != Scope.KEY) {
      hash.putBoolean(
          (node instanceof Expr.Binary binary && binary.saturates())
              || (node instanceof Expr.Abs abs && abs.saturates())
              || (node instanceof Expr.Negate negate && negate.saturates()));
    }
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
      case Expr.Abs _ -> hash.putString("abs");
      case Expr.In in -> hash.putString("in").putInt(in.options().size());
      case Expr.Like _ -> hash.putString("like");
      case Expr.Round round -> hash.putString(round.rounding().word()).putInt(round.places());
      case Expr.During _, Expr.InForce _ ->
          throw new IllegalArgumentException("only a written rule has a key");
      case Expr.Binary binary -> hash.putString(binary.operator().symbol());
    }
  }
}
