package io.slicewatch.traces.ruletest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.Errors;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.Spelling;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.rules.syntax.TermParser;
import io.slicewatch.rules.syntax.Token;
import io.slicewatch.rules.syntax.Token.Kind;
import io.slicewatch.rules.syntax.Tokens;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses a file of tests, with the rule language's own words, literals and errors.
 *
 * <pre>
 * test   = "test" STRING [ "for" NAME { "," NAME } ] [ "at" STRING ] "{" { step } "}"
 * step   = [ "lost" ] call | "wait" DURATION | "repeat" NUMBER "{" { step } "}"
 *        | "expect" ( "violation" | "inconclusive" ) call [ STRING ]
 * call   = NAME "(" [ NAME "=" literal { "," NAME "=" literal } ] ")"
 * </pre>
 */
public final class ScriptParser {
  /** 2030-01-01T00:00:00Z. */
  private static final long DEFAULT_START_NS = 1_893_456_000_000_000_000L;

  private static final long MILLION = 1_000_000;
  private static final int MAX_STEPS = 2_000_000;

  private record Argument(Token name, Token token, Expr.Literal value) {}

  private final RuleSet ruleSet;
  private final Errors errors = new Errors();
  private final Tokens tokens;
  private final TermParser terms;
  private List<Rule> rules = List.of();
  private boolean isRepeating;
  private long nowNs;
  private long lastWaitFromNs;

  private ScriptParser(RuleFile file, RuleSet ruleSet) {
    this.ruleSet = ruleSet;
    this.tokens = new Tokens(file, errors);
    this.terms = new TermParser(tokens);
  }

  /**
   * Returns the tests in a file.
   *
   * @throws io.slicewatch.rules.syntax.RuleException with every error found
   */
  public static List<Script> parse(RuleFile file, RuleSet rules) {
    ScriptParser parser = new ScriptParser(file, rules);
    List<Script> scripts = new ArrayList<>();
    while (!parser.tokens.atEnd()) {
      try {
        scripts.add(parser.test());
      } catch (Tokens.Abandon e) {
        while (!parser.tokens.atEnd() && !parser.atTest()) {
          parser.tokens.take();
        }
      }
    }
    parser.errors.throwIfAny();
    return scripts;
  }

  private boolean atTest() {
    return tokens.at("test") && tokens.peek(1).kind() == Kind.STRING;
  }

  private Script test() {
    Token start = tokens.expect("test", "write test \"what it shows\" { ... }");
    String name = tokens.expect(Kind.STRING, "a name", "write test \"what it shows\"").text();
    rules = ruleSet.rules();
    isRepeating = false;
    if (tokens.accept("for")) {
      Map<String, Rule> chosen = new LinkedHashMap<>();
      do {
        Rule rule = rule(tokens.name("a rule"));
        chosen.put(rule.name(), rule);
      } while (tokens.accept(","));
      rules = List.copyOf(chosen.values());
    }
    long startNs = tokens.accept("at") ? time() : DEFAULT_START_NS;
    nowNs = startNs;
    lastWaitFromNs = startNs;
    tokens.expect("{", "put the steps in braces");
    List<Script.Event> events = new ArrayList<>();
    List<Script.Expectation> expectations = new ArrayList<>();
    steps(events, expectations);
    return new Script(name, start.place(), rules, startNs, nowNs, events, expectations);
  }

  /** Reads steps up to a closing brace. */
  private void steps(List<Script.Event> events, List<Script.Expectation> expectations) {
    while (!tokens.accept("}")) {
      if (tokens.peek(1).is("(")) {
        events.add(event(false));
      } else if (tokens.accept("lost")) {
        events.add(event(true));
      } else if (tokens.accept("wait")) {
        pass(terms.durationNs(1));
      } else if (!isRepeating && tokens.accept("repeat")) {
        repeat(events, expectations);
      } else if (tokens.accept("expect")) {
        expectations.add(expectation());
      } else {
        throw tokens.expected(
            "an event, 'lost', 'wait', 'repeat', 'expect' or '}'",
            List.of("lost", "wait", "repeat", "expect"),
            "write an event as hold(hold = \"h1\")");
      }
    }
  }

  private void repeat(List<Script.Event> events, List<Script.Expectation> expectations) {
    String fix = "write repeat 100 { ... }, with a number from 1 to a million and one";
    Token count = tokens.expect(Kind.NUMBER, "a count", fix);
    if (!count.text().matches("[1-9][0-9]{0,5}|100000[01]")) {
      throw tokens.abandon(count, count.describe() + " is not a count", fix);
    }
    tokens.expect("{", fix);
    int start = tokens.position();
    isRepeating = true;
    for (int round = Integer.parseInt(count.text()); round > 0; round--) {
      tokens.rewind(start);
      steps(events, expectations);
      if (events.size() + expectations.size() > MAX_STEPS) {
        throw tokens.abandon(count, "a test has at most " + MAX_STEPS + " steps", "repeat less");
      }
    }
    isRepeating = false;
  }

  private long time() {
    Token text = tokens.expect(Kind.STRING, "a time", "write at \"2027-01-04T10:00:00Z\"");
    try {
      return new TimeParser(TraceOptions.DEFAULT).parse(text.text());
    } catch (DateTimeException e) {
      throw tokens.abandon(text, "the test starts at a value " + e.getMessage(), "");
    }
  }

  private void pass(long durationNs) {
    lastWaitFromNs = nowNs;
    nowNs += durationNs;
    if (nowNs < lastWaitFromNs || nowNs == Long.MAX_VALUE) {
      throw tokens.abandon(tokens.previous(), "time ends in the year 2262", "wait less");
    }
  }

  private Rule rule(Token name) {
    for (Rule rule : rules) {
      if (TeamNames.shortName(rule.name()).equals(name.text())) {
        return rule;
      }
    }
    throw unknown(name, "a rule under test", rules.stream().map(Rule::name).toList());
  }

  private Tokens.Abandon unknown(Token name, String what, Collection<String> known) {
    String some = String.join(", ", known.stream().limit(10).toList());
    return tokens.abandon(
        name,
        name.describe() + " is not " + what,
        Spelling.suggest(name.text(), known, "use one of: " + some));
  }

  private Map<String, Argument> arguments(String what, Collection<String> known) {
    Map<String, Argument> arguments = new LinkedHashMap<>();
    tokens.expect("(", "give the values, as in (hold = \"h1\")");
    while (!tokens.accept(")")) {
      if (!arguments.isEmpty()) {
        tokens.expect(",", "put ',' between values and ')' after the last");
      }
      Token name = tokens.name(what);
      if (!known.contains(name.text())) {
        throw unknown(name, what, known);
      }
      tokens.expect("=", "write " + name.text() + " = VALUE");
      Token token = tokens.peek();
      if (arguments.put(name.text(), new Argument(name, token, terms.value())) != null) {
        errors.add(name, name.describe() + " is given twice", "keep one");
      }
    }
    return arguments;
  }

  private Script.Event event(boolean lost) {
    Token name = tokens.name("an event");
    EventSchema type = ruleSet.events().get(name.text());
    if (type == null) {
      throw unknown(name, "an event", ruleSet.events().keySet());
    }
    List<String> fields = type.declaredFields().stream().map(EventSchema.Field::name).toList();
    Map<String, Argument> given = arguments("a field of " + name.describe(), fields);
    Set<String> needed = NeededFields.fields(rules, type);
    ByteWriter encoded = new ByteWriter(64);
    for (EventSchema.Field field : type.fields()) {
      Argument argument = given.get(field.name());
      if (lost && field.type() != FieldType.KEY) {
        continue;
      } else if (field.isPresence()) {
        encoded.writeVarint(given.containsKey(field.declaredName()) ? 1 : 0);
        continue;
      }
      if (argument == null && needed.contains(field.name())) {
        errors.add(name, "a rule under test uses field '" + field.name() + "'", "give it a value");
      }
      encode(field.type(), argument, encoded);
    }
    return new Script.Event(type, nowNs, lost, encoded.toArray());
  }

  /** A field that nothing uses may be left out, and then gets any value. */
  private void encode(FieldType type, @Nullable Argument argument, ByteWriter target) {
    if (type == FieldType.KEY) {
      byte[] packed = Keys.pack(argument == null ? "unused" : key(argument));
      target.writeRaw(packed, 0, packed.length);
      return;
    }
    switch (argument == null ? null : argument.value()) {
      case null -> target.writeVarint(0);
      case Expr.TextLiteral text when type == FieldType.TEXT -> target.writeString(text.value());
      case Expr.BoolLiteral bool when type == FieldType.BOOL ->
          target.writeVarint(bool.value() ? 1 : 0);
      case Expr.IntLiteral whole when type == FieldType.INT ->
          target.writeVarint(Varints.zigzag(whole.value()));
      case Expr.IntLiteral whole when type == FieldType.DECIMAL && widens(whole.value()) ->
          target.writeVarint(Varints.zigzag(whole.value() * MILLION));
      case Expr.DecimalLiteral decimal when type == FieldType.DECIMAL ->
          target.writeVarint(Varints.zigzag(decimal.millionths()));
      default -> throw mistyped(requireNonNull(argument), type.keyword());
    }
  }

  private static boolean widens(long whole) {
    return whole >= -Values.MAX_MILLIONTHS / MILLION && whole <= Values.MAX_MILLIONTHS / MILLION;
  }

  private String key(Argument argument) {
    String key =
        switch (argument.value()) {
          case Expr.TextLiteral text -> text.value();
          case Expr.IntLiteral whole -> Long.toString(whole.value());
          default -> "";
        };
    if (key.isEmpty() || key.getBytes(UTF_8).length > Keys.MAX_KEY_BYTES) {
      throw mistyped(argument, "a key: a string of 1 to 512 bytes");
    }
    return key;
  }

  private Tokens.Abandon mistyped(Argument argument, String wanted) {
    return tokens.abandon(
        argument.token(), argument.name().describe() + " is " + wanted, "change this value");
  }

  private Script.Expectation expectation() {
    Token start = tokens.previous();
    boolean violation = tokens.accept("violation");
    if (!violation && !tokens.accept("inconclusive")) {
      throw tokens.expected(
          "'violation' or 'inconclusive'",
          List.of("violation", "inconclusive"),
          "a test with no 'expect' already demands that there is no verdict");
    }
    Rule rule = rule(tokens.name("a rule"));
    Map<String, String> binding = new LinkedHashMap<>();
    arguments("a parameter of '" + rule.name() + "'", rule.parameters())
        .forEach((parameter, argument) -> binding.put(parameter, key(argument)));
    String message = tokens.peek().kind() == Kind.STRING ? tokens.take().text() : null;
    return new Script.Expectation(
        violation, rule.name(), binding, message, lastWaitFromNs, nowNs, start.place());
  }
}
