package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.rules.ast.RuleInfo;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.FieldType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the parser makes: rules as written, with the tokens that errors point at. */
final class Syntax {
  private Syntax() {}

  /** A field or a variable, with its type. */
  record Typed(Token name, FieldType type) {}

  /** An event's declaration. A broken one had a syntax error, and may lack fields. */
  record EventDecl(
      Token name,
      Token spelling,
      @Nullable Token items,
      List<FieldDecl> fields,
      @Nullable Term condition,
      List<LookupDecl> lookups,
      String text,
      boolean broken) {}

  record LookupDecl(List<Taken> taken, Token origin, List<Token> by, long durationNs) {
    /** A value that is equal for two that say the same. */
    List<?> words() {
      return List.of(
          taken.stream().map(each -> List.of(each.from.text(), each.as.text())).toList(),
          origin.text(),
          by.stream().map(Token::text).toList(),
          durationNs);
    }
  }

  record Taken(Token from, Token as) {}

  /** A field. Its spelling is the string after {@code from}, or else its name. */
  record FieldDecl(
      Typed field,
      boolean isOptional,
      boolean isNew,
      boolean isSum,
      Token spelling,
      @Nullable Token pattern) {
    String wholeSpelling() {
      return new FieldPath(spelling.text(), pattern == null ? null : pattern.text()).spelling();
    }
  }

  /**
   * A rule. A broken one had a syntax error, and may lack parts.
   *
   * @param machine for a one-line form, its {@linkplain FormMachine#outline outline}
   */
  record RuleDecl(
      Token name,
      List<Token> parameters,
      RuleInfo info,
      List<Token> shown,
      Machine machine,
      @Nullable Form form,
      String text,
      boolean broken) {
    RuleDecl withMachine(Machine other) {
      return new RuleDecl(name, parameters, info, shown, other, form, text, broken);
    }
  }

  /**
   * A rule's variables, windows and states, and pairs of events that a shorthand needs to agree.
   */
  record Machine(
      List<VarDecl> variables,
      List<WindowDecl> windows,
      List<StateDecl> states,
      List<Covers> covers) {}

  /** Demands that {@code later} binds every parameter that {@code earlier} does. */
  record Covers(EventRef later, EventRef earlier) {}

  record VarDecl(Typed variable, Constant initial) {}

  /** A window. A count has no field. */
  record WindowDecl(
      Token name,
      Window.Kind kind,
      List<EventRef> events,
      @Nullable Token field,
      @Nullable Term condition,
      long durationNs) {}

  record StateDecl(Token name, List<LineDecl> on, List<LineDecl> after) {}

  /** An {@code on} line, which has events, or a timer's line, which has a wait. */
  record LineDecl(
      Token start,
      List<EventRef> events,
      @Nullable Wait waits,
      @Nullable Term guard,
      List<Assign> assignments,
      @Nullable List<Term> failure,
      boolean resolves,
      @Nullable Token target) {}

  record EventRef(Token name, List<Rename> renames) {}

  record Rename(Token parameter, Token field) {}

  record Assign(Token variable, Term value) {}

  /** When a timer fires. */
  sealed interface Wait {}

  /** {@code after 30s}, or {@code after 30s since open}. */
  record Fixed(long durationNs, @Nullable Token since) implements Wait {}

  /** {@code at EXPR}, or {@code after EXPR} if it is relative. */
  record Computed(Term value, boolean relative) implements Wait {}

  /** An expression whose names are not yet resolved. */
  sealed interface Term {
    /** The token that an error about the whole term points at. */
    Token token();
  }

  record Constant(Token token, Expr.Literal value) implements Term {}

  record Name(Token token) implements Term {}

  /** The time of the step, even in a rule that has something else called {@code time}. */
  record Now(Token token) implements Term {}

  /** A rounding function. It gives an int if it has no places. */
  record Round(Token token, Expr.Rounding rounding, Term operand, @Nullable Integer places)
      implements Term {}

  record Has(Token token, Token name) implements Term {}

  record Abs(Token token, Term operand) implements Term {}

  record In(Token token, Term operand, List<Constant> options) implements Term {}

  record Like(Token token, Term operand, Token pattern) implements Term {}

  record Unary(Token token, Term operand) implements Term {}

  record Binary(Token token, Expr.Operator operator, Term left, Term right) implements Term {}
}
