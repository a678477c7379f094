package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.syntax.Syntax.Constant;
import io.slicewatch.rules.syntax.Syntax.Term;
import io.slicewatch.rules.syntax.Token.Kind;
import io.slicewatch.wire.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses expressions, literals, durations and messages. */
public final class TermParser {
  /** The limits keep every later walk of an expression well inside a thread's stack. */
  private static final int MAX_NESTING = 64;

  private static final int MAX_OPERATORS = 512;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final String DURATION_FIX =
      "write a whole number above 0 and one of ms, s, m, h, d, as in 30s";

  /** The binary operators from loosest to tightest. {@code not} comes before comparisons. */
  private static final List<List<Operator>> LEVELS =
      List.of(
          List.of(Operator.OR),
          List.of(Operator.AND),
          List.of(
              Operator.EQUAL,
              Operator.NOT_EQUAL,
              Operator.LESS,
              Operator.LESS_OR_EQUAL,
              Operator.GREATER,
              Operator.GREATER_OR_EQUAL),
          List.of(Operator.ADD, Operator.SUBTRACT),
          List.of(Operator.MULTIPLY, Operator.DIVIDE));

  private static final int COMPARISON_LEVEL = 2;

  private final Tokens tokens;
  private int nesting;
  private int operators;

  /** Reads from these tokens. */
  public TermParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Term expression() {
    nesting = 0;
    operators = 0;
    return binary(0);
  }

  private Term binary(int level) {
    if (level == LEVELS.size()) {
      return operand();
    }
    if (level == COMPARISON_LEVEL && tokens.at("not")) {
      return new Syntax.Unary(operator(), nested(level));
    }
    Term left = binary(level + 1);
    boolean chained = level == COMPARISON_LEVEL && atMembership(0);
    if (chained) {
      left = membership(left);
    } else if (level == COMPARISON_LEVEL && tokens.at("not") && atMembership(1)) {
      String word = tokens.peek(1).text();
      throw tokens.abandon(
          tokens.peek(), "'not' comes before the whole test", "write not (x " + word + " ...)");
    }
    for (Operator found = operatorAt(level); found != null; found = operatorAt(level)) {
      Token sign = operator();
      if (chained && level == COMPARISON_LEVEL) {
        throw tokens.abandon(sign, "comparisons do not chain", "write 'a < b and b < c'");
      }
      if (sign.is("=")) {
        tokens.errors().add(sign, "'=' does not compare", "write '=='");
      }
      left = new Syntax.Binary(sign, found, left, binary(level + 1));
      chained = true;
    }
    if (level == COMPARISON_LEVEL && atMembership(0)) {
      throw tokens.abandon(tokens.peek(), "comparisons do not chain", "join them with 'and'");
    }
    return left;
  }

  /** Neither word is reserved, but nothing else can follow a value like this. */
  private boolean atMembership(int ahead) {
    return tokens.peek(ahead).is("like")
        || (tokens.peek(ahead).is("in") && !tokens.peek(ahead + 1).is("any"));
  }

  private Term membership(Term operand) {
    Token word = operator();
    if (word.is("like")) {
      return new Syntax.Like(
          word, operand, tokens.expect(Kind.STRING, "a pattern", "write like \"*word*\""));
    }
    String fix = "list numbers or strings, as in: code in (\"R01\", \"R09\")";
    tokens.expect("(", fix);
    List<Constant> options = new ArrayList<>();
    do {
      options.add(literal("a literal", fix));
    } while (tokens.accept(","));
    tokens.expect(")", fix);
    return new Syntax.In(word, operand, options);
  }

  private @Nullable Operator operatorAt(int level) {
    for (Operator operator : LEVELS.get(level)) {
      if (tokens.at(operator.symbol()) || (operator == Operator.EQUAL && tokens.at("="))) {
        return operator;
      }
    }
    return null;
  }

  private Token operator() {
    if (++operators > MAX_OPERATORS) {
      throw tokens.abandon(
          tokens.peek(),
          "an expression has at most " + MAX_OPERATORS + " operators",
          "split it over several lines of the state");
    }
    return tokens.take();
  }

  private Term nested(int level) {
    if (++nesting > MAX_NESTING) {
      throw tokens.abandon(
          tokens.previous(),
          "an expression nests at most " + MAX_NESTING + " deep",
          "remove brackets or signs");
    }
    Term inner = binary(level);
    nesting--;
    return inner;
  }

  private Term operand() {
    if (tokens.at("-") && tokens.peek(1).kind() != Kind.NUMBER) {
      return new Syntax.Unary(operator(), nested(LEVELS.size()));
    }
    if (tokens.accept("(")) {
      Term inner = nested(0);
      tokens.expect(")", "close the bracket");
      return inner;
    }
    if (tokens.peek().kind() == Kind.NAME) {
      return tokens.peek(1).is("(") ? function() : new Syntax.Name(tokens.take());
    }
    return literal("a value", "write a field, a variable, a number, a string, true or false");
  }

  private Term function() {
    if (!tokens.at("has") && !tokens.at("abs")) {
      return rounding();
    }
    Token name = operator();
    tokens.take();
    boolean isHas = name.is("has");
    Term call =
        isHas ? new Syntax.Has(name, tokens.name("a field")) : new Syntax.Abs(name, nested(0));
    tokens.expect(")", isHas ? "'has' takes one name" : "'abs' takes one number");
    return call;
  }

  private Term rounding() {
    List<String> words = Arrays.stream(Expr.Rounding.values()).map(Expr.Rounding::word).toList();
    int index = words.indexOf(tokens.peek().text());
    if (index < 0) {
      List<String> all = Stream.concat(Stream.of("abs", "has"), words.stream()).toList();
      throw tokens.expected("a function", all, "the functions are " + String.join(", ", all));
    }
    Token name = operator();
    tokens.take();
    Term operand = nested(0);
    Integer places = null;
    String fix = "write %1$s(x) for an int, or %1$s(x, 2) for 2 places".formatted(name.text());
    if (tokens.accept(",")) {
      Token number = tokens.expect(Kind.NUMBER, "a number of places", fix);
      if (!number.text().matches("[0-6]")) {
        throw tokens.abandon(number, "a decimal has from 0 to 6 places", fix);
      }
      places = Integer.valueOf(number.text());
    }
    tokens.expect(")", fix);
    return new Syntax.Round(name, Expr.Rounding.values()[index], operand, places);
  }

  /** A literal on its own, as a test gives a field. */
  public Expr.Literal value() {
    return literal("a value", "write a number, a \"string\", true or false").value();
  }

  Constant literal(String what, String fix) {
    Token token = tokens.peek();
    if (token.is("-") && tokens.peek(1).kind() == Kind.NUMBER) {
      tokens.take();
      return number(tokens.take(), true);
    }
    if (token.is("true") || token.is("false")) {
      return new Constant(tokens.take(), new Expr.BoolLiteral(token.is("true")));
    }
    return switch (token.kind()) {
      case NUMBER -> number(tokens.take(), false);
      case STRING -> new Constant(tokens.take(), new Expr.TextLiteral(token.text()));
      case DURATION -> new Constant(token, new Expr.IntLiteral(durationNs(1), true));
      default -> throw tokens.expected(what, List.of(), fix);
    };
  }

  private Constant number(Token token, boolean negative) {
    BigDecimal value = new BigDecimal(negative ? "-" + token.text() : token.text());
    if (value.scale() == 0) {
      if (value.unscaledValue().bitLength() >= Long.SIZE) {
        tokens.errors().add(token, "this does not fit an int", "an int is 64 bits");
      }
      return new Constant(token, new Expr.IntLiteral(value.longValue()));
    }
    BigDecimal millionths = value.movePointRight(Values.DECIMAL_PLACES);
    if (millionths.stripTrailingZeros().scale() > 0) {
      tokens.errors().add(token, "a decimal has at most 6 places", "round it");
    } else if (millionths.abs().compareTo(BigDecimal.valueOf(Values.MAX_MILLIONTHS)) > 0) {
      tokens.errors().add(token, "a decimal is under 10^12 in size", "use an int");
    }
    return new Constant(token, new Expr.DecimalLiteral(millionths.longValue()));
  }

  /** Whether a fixed duration comes next, and not an expression that starts like one. */
  boolean atFixedDuration() {
    Kind kind = tokens.peek().kind();
    Token after = tokens.peek(1);
    return (kind == Kind.DURATION || kind == Kind.NUMBER)
        && !(after.is("*") || after.is("/") || after.is("+") || after.is("-"));
  }

  /** A timer's duration, which is in whole milliseconds or larger units. */
  long timerDurationNs() {
    return durationNs(MILLISECOND_NS);
  }

  /** A duration in any unit down to {@code smallestUnitNs}. Past 292 years it stops growing. */
  public long durationNs(long smallestUnitNs) {
    Token token = tokens.peek();
    if (token.kind() != Kind.DURATION && token.kind() != Kind.NUMBER) {
      throw tokens.expected("a duration", List.of(), DURATION_FIX);
    }
    String text = tokens.take().text();
    if (token.kind() == Kind.NUMBER && RuleText.unitNs(tokens.peek().text()) != 0) {
      text += tokens.expect(Kind.NAME, "a unit", DURATION_FIX).text();
    }
    int split = 0;
    while (split < text.length() && "0123456789.".indexOf(text.charAt(split)) >= 0) {
      split++;
    }
    String count = text.substring(0, split);
    long unitNs = RuleText.unitNs(text.substring(split));
    if (unitNs < smallestUnitNs || count.contains(".") || count.replace("0", "").isEmpty()) {
      throw tokens.abandon(token, "'" + text + "' is not a duration", DURATION_FIX);
    }
    BigInteger ns = new BigInteger(count).multiply(BigInteger.valueOf(unitNs));
    return ns.bitLength() < Long.SIZE ? ns.longValue() : Long.MAX_VALUE;
  }

  /** What follows {@code fail}: a plain string, or {@code f"..."} with names in braces. */
  List<Term> message() {
    boolean template = tokens.accept("f");
    Token string = tokens.expect(Kind.STRING, "a message", "write fail \"what went wrong\"");
    if (!template) {
      return List.of(text(string, string.text()));
    }
    List<Term> parts = new ArrayList<>();
    StringBuilder plain = new StringBuilder();
    String source = string.text();
    for (int i = 0; i < source.length(); i++) {
      char c = source.charAt(i);
      int close = c == '{' ? source.indexOf('}', i) : -1;
      if (c != '{' && c != '}') {
        plain.append(c);
      } else if (source.startsWith(c == '{' ? "{{" : "}}", i)) {
        plain.append(source.charAt(i++));
      } else if (close >= 0 && source.substring(i + 1, close).matches("[A-Za-z]\\w*")) {
        parts.add(text(string, plain.toString()));
        parts.add(new Syntax.Name(string.standingFor(Kind.NAME, source.substring(i + 1, close))));
        plain.setLength(0);
        i = close;
      } else {
        throw tokens.abandon(
            string,
            "braces in a message hold one field or variable",
            "write {name} for a value, and {{ or }} for a brace");
      }
    }
    parts.add(text(string, plain.toString()));
    return parts;
  }

  static Term text(Token at, String value) {
    return new Constant(at, new Expr.TextLiteral(value));
  }
}
