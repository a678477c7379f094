package io.slicewatch.rules.ast;

import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Prints checked rules and their parts in one normal form, for people. */
public final class RuleText {
  private static final String[] UNITS = {"d", "h", "m", "s", "ms", "us", "ns"};
  private static final long[] UNIT_NS = {
    86_400_000_000_000L, 3_600_000_000_000L, 60_000_000_000L, 1_000_000_000L, 1_000_000L, 1_000L, 1L
  };
  private static final int NOT_PRECEDENCE = 3;
  private static final int COMPARISON_PRECEDENCE = 4;
  private static final int NEGATE_PRECEDENCE = 7;

  private RuleText() {}

  /** A rule's machine with every shorthand expanded, and without its {@code about} or owner. */
  public static String rule(Rule rule) {
    StringBuilder out = new StringBuilder("rule ").append(rule.name());
    out.append(" per ").append(per(rule)).append(" {\n");
    rule.variables().stream()
        .filter(Variable::isShown)
        .forEach(variable -> out.append("  show ").append(variable.name()).append('\n'));
    for (Variable variable : rule.variables()) {
      if (isShownField(rule, variable)) {
        continue;
      }
      out.append("  var ").append(variable.name()).append(": ").append(variable.type().keyword());
      out.append(" = ").append(expr(variable.initial())).append('\n');
    }
    rule.windows().forEach(window -> out.append("  ").append(window(window)).append('\n'));
    for (State state : rule.states()) {
      out.append("  state ").append(state.name()).append(" {\n");
      for (Transition line : state.transitions()) {
        out.append("    ").append(line(rule, state, line)).append('\n');
      }
      out.append("  }\n");
    }
    return out.append("}\n").toString();
  }

  private static String window(Window window) {
    StringJoiner feeds = new StringJoiner(" or ", "(", ")");
    for (Window.Feed feed : window.feeds()) {
      String field = feed.field() == null ? "" : "." + feed.field().name();
      feeds.add(
          trigger(feed.trigger())
              + field
              + (feed.condition() == null ? "" : " if " + expr(feed.condition())));
    }
    return "window %s = %s%s in any %s"
        .formatted(window.name(), window.kind().word(), feeds, duration(window.durationNs()));
  }

  /** What follows {@code per}. */
  public static String per(Rule rule) {
    return rule.parameters().isEmpty() ? "all" : String.join(", ", rule.parameters());
  }

  /** A whole {@code on} or {@code after} line. */
  public static String line(Rule rule, State state, Transition line) {
    String arrow =
        switch (line.target()) {
          case Transition.STAY -> "";
          case Transition.DONE -> " -> done";
          default -> " -> " + rule.states().get(line.target()).name();
        };
    return label(state, line) + arrow;
  }

  /** A line without its arrow. */
  public static String label(State state, Transition line) {
    StringBuilder out = new StringBuilder();
    if (line.triggers().isEmpty() && state.deadline() != null) {
      out.append(deadline(state.deadline()));
    }
    String separator = "on ";
    for (Trigger trigger : line.triggers()) {
      out.append(separator).append(trigger(trigger));
      separator = " or ";
    }
    if (line.guard() != null) {
      out.append(" if ").append(expr(line.guard()));
    }
    separator = " set ";
    for (Transition.Assignment assignment : line.assignments()) {
      if (copiesShownField(assignment)) {
        continue;
      }
      out.append(separator).append(assignment.variable().name());
      out.append(" = ").append(expr(assignment.value()));
      separator = ", ";
    }
    if (line.failure() != null) {
      out.append(" fail ").append(message(line.failure()));
    }
    return out.append(line.resolves() ? " resolve" : "").toString();
  }

  private static boolean isShownField(Rule rule, Variable variable) {
    return rule.states().getFirst().on().stream()
        .flatMap(line -> line.assignments().stream())
        .anyMatch(each -> each.variable().name().equals(variable.name()) && copiesShownField(each));
  }

  /** Only {@code show} makes a variable with the name of a field. */
  private static boolean copiesShownField(Transition.Assignment assignment) {
    return assignment.value() instanceof Expr.FieldRef field
        && field.name().equals(assignment.variable().name());
  }

  /** The start of a timer's line, such as {@code after 30s}. */
  public static String deadline(Deadline deadline) {
    return switch (deadline) {
      case Deadline.After after -> "after " + duration(after.durationNs());
      case Deadline.At at -> "at " + expr(at.timeNs());
    };
  }

  /** An event's name, with the parameters that it binds to fields of other names. */
  public static String trigger(Trigger trigger) {
    StringJoiner renamed = new StringJoiner(", ", "(", ")").setEmptyValue("");
    for (var entry : new TreeMap<>(trigger.fieldByParameter()).entrySet()) {
      if (!entry.getKey().equals(entry.getValue())) {
        renamed.add(entry.getKey() + " = " + entry.getValue());
      }
    }
    return trigger.event() + renamed;
  }

  /** A duration in the largest unit that divides it. */
  public static String duration(long durationNs) {
    if (durationNs == Long.MAX_VALUE) {
      // Every duration past 292 years is read as this one, and not every place takes nanoseconds.
      return Math.ceilDiv(durationNs, UNIT_NS[0]) + UNITS[0];
    }
    int unit = 0;
    while (durationNs % UNIT_NS[unit] != 0) {
      unit++;
    }
    return durationNs / UNIT_NS[unit] + UNITS[unit];
  }

  /** A look-up, as it follows its event. */
  public static String lookup(Lookup lookup) {
    StringJoiner taken = new StringJoiner(", ");
    for (Lookup.Taken each : lookup.taken()) {
      if (!each.as().isPresence()) {
        taken.add(
            each.from() + (each.as().name().equals(each.from()) ? "" : " as " + each.as().name()));
      }
    }
    return "with %s from last %s by %s within %s"
        .formatted(
            taken, lookup.origin(), String.join(", ", lookup.by()), duration(lookup.durationNs()));
  }

  /** The nanoseconds in a unit such as {@code ms}, or 0 if the language has no such unit. */
  public static long unitNs(String unit) {
    int index = List.of(UNITS).indexOf(unit);
    return index < 0 ? 0 : UNIT_NS[index];
  }

  /** A decimal with no trailing zeros, as messages show it: {@code 12.5}, {@code 3}. */
  public static String decimal(long millionths) {
    return BigDecimal.valueOf(millionths, 6).stripTrailingZeros().toPlainString();
  }

  /** A string in JSON's quoting. */
  public static String quote(String text) {
    StringBuilder out = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '"' || c == '\\') {
        out.append('\\').append(c);
      } else if (Character.isISOControl(c)) {
        out.append(String.format("\\u%04x", (int) c));
      } else {
        out.append(c);
      }
    }
    return out.append('"').toString();
  }

  /** An expression with only the brackets that it needs. */
  public static String expr(Expr expr) {
    return expr(expr, 0);
  }

  private static String expr(Expr expr, int outer) {
    return switch (expr) {
      case Expr.IntLiteral literal ->
          literal.isDuration() ? duration(literal.value()) : Long.toString(literal.value());
      case Expr.DecimalLiteral literal -> {
        String digits = decimal(literal.millionths());
        yield digits.contains(".") ? digits : digits + ".0";
      }
      case Expr.BoolLiteral literal -> Boolean.toString(literal.value());
      case Expr.TextLiteral literal -> quote(literal.value());
      case Expr.FieldRef read ->
          read.field().isPresence() ? "has(" + read.field().declaredName() + ")" : read.name();
      case Expr.Abs abs -> "abs(" + expr(abs.operand()) + ")";
      case Expr.In in -> {
        String options = String.join(", ", in.options().stream().map(RuleText::expr).toList());
        yield test(in.operand(), "in (" + options + ")", outer);
      }
      case Expr.Like like -> test(like.operand(), "like " + expr(like.pattern()), outer);
      case Expr.VariableRef variable -> variable.name();
      case Expr.Time _ -> "time";
      case Expr.Round round -> {
        String places = round.type() == FieldType.INT ? "" : ", " + round.places();
        yield round.rounding().word() + "(" + expr(round.operand()) + places + ")";
      }
      case Expr.InForce edit -> "(time >= " + edit.fromNs() + ")";
      case Expr.During during -> expr(during.part(), outer);
      case Expr.Negate negate -> {
        // A sign just before a number would be read as part of that number.
        boolean isNumber =
            negate.operand() instanceof Expr.DecimalLiteral
                || (negate.operand() instanceof Expr.IntLiteral whole && !whole.isDuration());
        yield "-" + bracket(expr(negate.operand(), NEGATE_PRECEDENCE), isNumber);
      }
      case Expr.Not not ->
          bracket("not " + expr(not.operand(), NOT_PRECEDENCE), NOT_PRECEDENCE < outer);
      case Expr.Binary sum when Window.isExcess(sum.right()) -> expr(sum.left(), outer);
      case Expr.Binary binary -> {
        int own = precedence(binary.operator());
        String left = expr(binary.left(), own == COMPARISON_PRECEDENCE ? own + 1 : own);
        String right = expr(binary.right(), own + 1);
        yield bracket(left + " " + binary.operator().symbol() + " " + right, own < outer);
      }
    };
  }

  private static String test(Expr operand, String rest, int outer) {
    return bracket(
        expr(operand, COMPARISON_PRECEDENCE + 1) + " " + rest, COMPARISON_PRECEDENCE < outer);
  }

  private static String message(List<Expr> parts) {
    if (parts.size() == 1 && parts.getFirst() instanceof Expr.TextLiteral plain) {
      return quote(plain.value());
    }
    StringBuilder template = new StringBuilder();
    for (Expr part : parts) {
      template.append(
          part instanceof Expr.TextLiteral text
              ? text.value().replace("{", "{{").replace("}", "}}")
              : "{" + expr(part) + "}");
    }
    return "f" + quote(template.toString());
  }

  private static String bracket(String text, boolean needed) {
    return needed ? "(" + text + ")" : text;
  }

  private static int precedence(Operator operator) {
    return switch (operator) {
      case OR -> 1;
      case AND -> 2;
      case ADD, SUBTRACT -> 5;
      case MULTIPLY, DIVIDE -> 6;
      default -> COMPARISON_PRECEDENCE;
    };
  }
}
