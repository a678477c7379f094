package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Wildcards;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.rules.syntax.Syntax.Term;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves names and checks types in the expressions of one line. A term with an error gives null,
 * and so does every term around it, without a second error.
 */
final class TermChecker {
  private static final String LIKE_WITH_LIKE =
      "compare like with like; a key is text, as in \"42\"";

  private final Map<String, Expr.VariableRef> variables;
  private final List<EventSchema> events;
  private final Collection<EventSchema> ruleEvents;
  private final boolean namesAreMissing;
  private final Errors errors;

  /** How many rounding functions are around the term that is being checked. */
  private int roundings;

  /** The event whose optional fields count, of those that the line names. */
  private @Nullable EventSchema subject;

  private Map<String, WindowChecker.InLine> windows = Map.of();

  /** Why the line cannot read the rule's windows, if it cannot. */
  private @Nullable String withoutWindows;

  /** The optional values that are present wherever evaluation has got this far. */
  private Set<String> present = Set.of();

  /**
   * Makes the checker for one line.
   *
   * @param events those that the line names; none for a timer
   * @param namesAreMissing whether an earlier error may have hidden a declaration
   */
  TermChecker(
      Map<String, Expr.VariableRef> variables,
      List<EventSchema> events,
      Collection<EventSchema> ruleEvents,
      boolean namesAreMissing,
      Errors errors) {
    this.variables = variables;
    this.events = events;
    this.ruleEvents = ruleEvents;
    this.namesAreMissing = namesAreMissing;
    this.errors = errors;
  }

  /** Goes on for one of the line's events. */
  void setSubject(EventSchema event) {
    subject = event;
  }

  /** Goes on with some windows. With an objection, reading one is an error. */
  void setWindows(Map<String, WindowChecker.InLine> readable, @Nullable String objection) {
    windows = readable;
    withoutWindows = objection;
  }

  /** Checks a part of a message, which shows a sum that does not fit as the most that does. */
  @Nullable Expr checkShown(Term term) {
    Expr expr = check(term);
    return expr instanceof Expr.Binary sum && Window.isExcess(sum.right()) ? sum.left() : expr;
  }

  /** Goes on for what is evaluated only if a condition has come out one way. */
  void assume(@Nullable Expr condition, boolean outcome) {
    if (condition != null) {
      present = union(present, presentIf(condition, outcome));
    }
  }

  private static Set<String> presentIf(Expr condition, boolean outcome) {
    return switch (condition) {
      case Expr.FieldRef read when outcome && read.field().isPresence() ->
          Set.of(read.field().declaredName());
      case Expr.Not not -> presentIf(not.operand(), !outcome);
      case Expr.Binary both when both.operator() == (outcome ? Operator.AND : Operator.OR) ->
          union(presentIf(both.left(), outcome), presentIf(both.right(), outcome));
      case Expr.Binary either when either.operator() == (outcome ? Operator.OR : Operator.AND) -> {
        Set<String> common = new HashSet<>(presentIf(either.left(), outcome));
        common.retainAll(presentIf(either.right(), outcome));
        yield common;
      }
      default -> Set.of();
    };
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    Set<String> all = new HashSet<>(some);
    all.addAll(others);
    return all;
  }

  /** Whether a variable of one type can be given a value of another. */
  static boolean takes(FieldType variable, FieldType value) {
    return variable == value
        || (isText(variable) && isText(value))
        || (variable == FieldType.DECIMAL && value == FieldType.INT);
  }

  /** Checks a term that must be of a type that {@code wanted} takes. */
  @Nullable Expr check(Term term, FieldType wanted, String what, String fix) {
    Expr expr = check(term);
    if (expr == null || takes(wanted, expr.type())) {
      return expr;
    }
    String found = expr.type().keyword();
    return error(term, what + " must be " + wanted.keyword() + ", but this is " + found, fix);
  }

  @Nullable Expr check(Term term) {
    return switch (term) {
      case Syntax.Constant constant -> constant.value();
      case Syntax.Now _ -> new Expr.Time();
      case Syntax.Name name -> read(name);
      case Syntax.Has has -> has(has);
      case Syntax.Abs abs -> abs(abs);
      case Syntax.In in -> in(in);
      case Syntax.Like like -> like(like);
      case Syntax.Round round -> round(round);
      case Syntax.Unary unary -> unary(unary);
      case Syntax.Binary binary -> binary(binary);
    };
  }

  private @Nullable Expr read(Syntax.Name term) {
    Expr value = resolve(term);
    String name = term.token().text();
    if (value != null && mayBeAbsent(value) && !present.contains(name)) {
      return error(
          term,
          "'" + name + "' may be absent here",
          "test it first, as in: if has(" + name + ") and ...");
    }
    WindowChecker.InLine readable = windows.get(name);
    if (value == null || readable == null || readable.window().kind() != Window.Kind.SUM) {
      return value;
    }
    FieldType type = value.type();
    Expr sum = new Expr.Binary(Operator.ADD, value, readable.window().excess(), type);
    // Inside a rounding function only a rounded result can overflow.
    return roundings == 0
        ? sum
        : new Expr.Round(
            Expr.Rounding.FLOOR, sum, type == FieldType.INT ? 0 : Values.DECIMAL_PLACES, type);
  }

  private boolean mayBeAbsent(Expr value) {
    if (!(value instanceof Expr.FieldRef field) || subject == null) {
      return false;
    }
    WindowChecker.InLine window = windows.get(field.name());
    return window != null
        ? window.mayBeAbsent()
        : subject.isOptional(subject.indexOf(field.name()));
  }

  private @Nullable Expr has(Syntax.Has term) {
    Expr value = resolve(new Syntax.Name(term.name()));
    if (value == null || !mayBeAbsent(value)) {
      return value == null ? null : new Expr.BoolLiteral(true);
    }
    return new Expr.FieldRef(
        EventSchema.Field.presenceOf(term.name().text()).name(), FieldType.BOOL);
  }

  private @Nullable Expr abs(Syntax.Abs term) {
    Expr operand = check(term.operand());
    if (operand != null && !isNumber(operand.type())) {
      return error(
          term,
          "'abs' takes a number, not " + operand.type().keyword(),
          "give it an int or a decimal");
    }
    return operand == null ? null : new Expr.Abs(operand, operand.type(), false);
  }

  private @Nullable Expr in(Syntax.In term) {
    Expr operand = check(term.operand());
    if (operand == null) {
      return null;
    }
    for (Syntax.Constant option : term.options()) {
      FieldType type = option.value().type();
      if (!takes(operand.type(), type) && !takes(type, operand.type())) {
        return error(
            option,
            "'in' cannot take " + operand.type().keyword() + " and " + type.keyword(),
            LIKE_WITH_LIKE);
      }
    }
    return new Expr.In(operand, term.options().stream().map(Syntax.Constant::value).toList());
  }

  private @Nullable Expr like(Syntax.Like term) {
    Expr operand =
        check(term.operand(), FieldType.TEXT, "what 'like' takes", "compare a number with < or >");
    try {
      var _ = new Wildcards(term.pattern().text());
    } catch (IllegalArgumentException wrong) {
      errors.add(
          term.pattern(),
          String.valueOf(wrong.getMessage()),
          "write a backslash itself as \\\\\\\\");
      return null;
    }
    return operand == null
        ? null
        : new Expr.Like(operand, new Expr.TextLiteral(term.pattern().text()));
  }

  private @Nullable Expr resolve(Syntax.Name term) {
    String name = term.token().text();
    Expr.VariableRef variable = variables.get(name);
    if (variable != null) {
      return variable;
    }
    WindowChecker.InLine readable = windows.get(name);
    if (readable != null && withoutWindows != null) {
      return error(
          term,
          "'" + name + "' is a window, and " + withoutWindows,
          "keep it in a variable, in a line of an event that has every parameter");
    } else if (readable != null) {
      return new Expr.FieldRef(name, readable.window().type());
    }
    for (EventSchema event : events) {
      if (event.indexOf(name) >= 0) {
        return field(term, event);
      }
    }
    for (EventSchema other : ruleEvents) {
      if (other.indexOf(name) >= 0 && !namesAreMissing) {
        String reader =
            events.isEmpty() ? "a timer reads only variables" : notIn(events.getFirst());
        return error(
            term,
            "'" + name + "' is a field of '" + other.name() + "', but " + reader,
            "keep it in a variable: on " + other.name() + " set last_" + name + " = " + name);
      }
    }
    if (name.equals("time")) {
      return new Expr.Time();
    }
    if (namesAreMissing) {
      return null;
    }
    List<String> known = new ArrayList<>(variables.keySet());
    known.addAll(windows.keySet());
    events.forEach(event -> event.declaredFields().forEach(field -> known.add(field.name())));
    String fix = "declare it as a variable or a field; a string needs \"quotes\"";
    return error(term, "unknown name '" + name + "'", Spelling.suggest(name, known, fix));
  }

  private @Nullable Expr field(Syntax.Name term, EventSchema first) {
    String name = term.token().text();
    FieldType type = first.fields().get(first.indexOf(name)).type();
    String here = "field '" + name + "' is " + type.keyword() + " in '" + first.name() + "', but ";
    for (EventSchema event : events) {
      int index = event.indexOf(name);
      if (index < 0) {
        return error(term, here + notIn(event), "give each event its own line");
      }
      FieldType other = event.fields().get(index).type();
      if (other != type) {
        return error(
            term,
            here + other.keyword() + " in '" + event.name() + "'",
            "declare it with one type, or give each event its own line");
      }
    }
    return new Expr.FieldRef(name, type);
  }

  private static String notIn(EventSchema event) {
    return "'" + event.name() + "' does not have it";
  }

  private @Nullable Expr round(Syntax.Round term) {
    roundings++;
    Expr operand = check(term.operand(), FieldType.DECIMAL, "what is rounded", "round a number");
    roundings--;
    Integer places = term.places();
    if (operand == null) {
      return null;
    }
    return places == null
        ? new Expr.Round(term.rounding(), operand, 0, FieldType.INT)
        : new Expr.Round(term.rounding(), operand, places, FieldType.DECIMAL);
  }

  private @Nullable Expr unary(Syntax.Unary term) {
    if (term.token().is("not")) {
      Expr operand = check(term.operand(), FieldType.BOOL, "what 'not' takes", "compare it");
      return operand == null ? null : new Expr.Not(operand);
    }
    Expr operand = check(term.operand());
    if (operand != null && !isNumber(operand.type())) {
      return error(term, "'-' takes a number, not " + operand.type().keyword(), "remove the sign");
    }
    return operand == null ? null : new Expr.Negate(operand, operand.type(), false);
  }

  private @Nullable Expr binary(Syntax.Binary term) {
    Expr left = check(term.left());
    Set<String> before = present;
    if (term.operator() == Operator.AND || term.operator() == Operator.OR) {
      assume(left, term.operator() == Operator.AND);
    }
    Expr right = check(term.right());
    present = before;
    if (left == null || right == null) {
      return null;
    }
    Operator operator = term.operator();
    if (operator == Operator.DIVIDE && roundings == 0) {
      return error(
          term,
          "'/' must say how it is rounded",
          "put the division in round, round_even, floor or ceil, as in round(a / b, 2)");
    }
    FieldType a = left.type();
    FieldType b = right.type();
    boolean numbers = isNumber(a) && isNumber(b);
    String fix =
        switch (operator) {
          case AND, OR ->
              a == FieldType.BOOL && b == FieldType.BOOL ? null : "make each side a comparison";
          case EQUAL, NOT_EQUAL -> numbers || takes(a, b) ? null : LIKE_WITH_LIKE;
          case ADD, SUBTRACT, MULTIPLY, DIVIDE ->
              numbers ? null : "only int and decimal have arithmetic";
          default -> numbers ? null : "keys, text and bools compare with == and != only";
        };
    if (fix != null) {
      String types = a.keyword() + " and " + b.keyword();
      return error(term, "'" + operator.symbol() + "' cannot take " + types, fix);
    }
    boolean isDuration = operator == Operator.MULTIPLY && (isUnit(left) || isUnit(right));
    FieldType number = isDuration ? FieldType.INT : a == b ? a : FieldType.DECIMAL;
    return new Expr.Binary(
        operator, left, right, operator.isArithmetic() ? number : FieldType.BOOL);
  }

  /** Whether this is a duration whose product with any decimal is whole nanoseconds. */
  private static boolean isUnit(Expr expr) {
    return expr instanceof Expr.IntLiteral literal
        && literal.isDuration()
        && literal.value() % 1_000_000 == 0;
  }

  private @Nullable Expr error(Term term, String message, String fix) {
    errors.add(term.token(), message, fix);
    return null;
  }

  static boolean isNumber(FieldType type) {
    return type == FieldType.INT || type == FieldType.DECIMAL;
  }

  private static boolean isText(FieldType type) {
    return type == FieldType.KEY || type == FieldType.TEXT;
  }
}
