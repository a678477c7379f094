package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.rules.ast.RuleInfo;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.rules.syntax.Syntax.Assign;
import io.slicewatch.rules.syntax.Syntax.EventDecl;
import io.slicewatch.rules.syntax.Syntax.EventRef;
import io.slicewatch.rules.syntax.Syntax.FieldDecl;
import io.slicewatch.rules.syntax.Syntax.LineDecl;
import io.slicewatch.rules.syntax.Syntax.Machine;
import io.slicewatch.rules.syntax.Syntax.RuleDecl;
import io.slicewatch.rules.syntax.Syntax.StateDecl;
import io.slicewatch.rules.syntax.Syntax.Term;
import io.slicewatch.rules.syntax.Syntax.Typed;
import io.slicewatch.rules.syntax.Token.Kind;
import io.slicewatch.rules.syntax.Tokens.Abandon;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses one file by recursive descent.
 *
 * <p>Every declaration and line starts with a reserved word, so after an error the parser skips to
 * the next such word and loses one line at most. Words that the language gained later ({@code
 * expect}, {@code owner}, {@code at}, {@code since} and so on) are not reserved: each is recognised
 * only where a name could never stand.
 */
final class Parser {
  private static final Set<String> DECLARATIONS = Set.of("event", "rule");
  private static final Set<String> RULE_PARTS = Set.of("event", "rule", "var", "state");
  private static final Set<String> ENDS_STATE = Set.of("event", "rule", "state", "}");
  private static final Set<String> STATE_PARTS =
      Set.of("event", "rule", "state", "}", "on", "after");
  private static final Set<String> INFO =
      Set.of("about", "owner", "severity", "runbook", "shadow", "prompt", "show");
  private static final List<String> RULE_WORDS =
      List.of(
          "state",
          "var",
          "window",
          "expect",
          "about",
          "owner",
          "severity",
          "runbook",
          "shadow",
          "prompt",
          "show");
  private static final List<String> TYPES = List.of("key", "text", "int", "decimal", "bool");

  final List<EventDecl> events = new ArrayList<>();
  final List<RuleDecl> rules = new ArrayList<>();
  private final Tokens tokens;
  private final TermParser terms;
  private final Errors errors;
  private boolean skipped;

  Parser(RuleFile file, Errors errors) {
    this.tokens = new Tokens(file, errors);
    this.terms = new TermParser(tokens);
    this.errors = errors;
    while (!tokens.atEnd()) {
      try {
        declaration();
      } catch (Abandon e) {
        tokens.skipTo(DECLARATIONS);
      }
    }
  }

  private void declaration() {
    skipped = false;
    if (tokens.accept("event")) {
      event(tokens.previous());
    } else if (tokens.accept("rule")) {
      rule(tokens.previous());
    } else {
      throw tokens.expected(
          "'event' or 'rule'",
          List.of("event", "rule"),
          tokens.at("}") || tokens.at("state")
              ? "remove the extra '}'"
              : "a file holds only events and rules; a comment starts with #");
    }
  }

  private void event(Token start) {
    Token name = tokens.name("an event's name");
    Token spelling = name;
    Token items = null;
    List<FieldDecl> fields = new ArrayList<>();
    Term condition = null;
    List<Syntax.LookupDecl> lookups = new ArrayList<>();
    try {
      spelling = tokens.accept("from") ? spelling() : name;
      if (tokens.accept("each")) {
        items = tokens.expect(Kind.STRING, "a string", "name the array, as in: each \"items\"");
      }
      tokens.expect("(", "list the fields, as in " + name.text() + "(id: key)");
      if (!tokens.at(")")) {
        do {
          fields.add(field());
        } while (tokens.accept(","));
      }
      tokens.expect(")", "put ',' between fields and ')' after the last");
      condition = tokens.accept("if") ? terms.expression() : null;
      while (tokens.accept("with")) {
        lookups.add(lookup());
      }
    } catch (Abandon e) {
      recover(DECLARATIONS);
    }
    String text = start.file().text().substring(start.start(), tokens.previous().end());
    events.add(new EventDecl(name, spelling, items, fields, condition, lookups, text, skipped));
  }

  private Syntax.LookupDecl lookup() {
    String fix = "write with FIELD from last EVENT by KEY within 30d";
    List<Syntax.Taken> taken = new ArrayList<>();
    do {
      Token field = tokens.name("a field");
      taken.add(
          new Syntax.Taken(field, tokens.accept("as") ? tokens.name("a field's name") : field));
    } while (tokens.accept(","));
    tokens.expect("from", fix);
    tokens.expect("last", fix);
    Token origin = tokens.name("an event's name");
    tokens.expect("by", "name the keys that both events have, as in: by order");
    List<Token> by = new ArrayList<>();
    do {
      by.add(tokens.name("a key"));
    } while (tokens.accept(","));
    tokens.expect("within", "say how far back to look, as in: within 30d");
    return new Syntax.LookupDecl(taken, origin, by, terms.timerDurationNs());
  }

  private FieldDecl field() {
    Token name = nameAndColon("a field's name");
    boolean isOptional = tokens.accept("optional");
    boolean isNew = tokens.accept("new");
    if (isNew && !tokens.at("key")) {
      throw tokens.expected("'key'", List.of("key"), "only a key can be new: write 'new key'");
    }
    Typed field = typed(name);
    if (!tokens.accept("from")) {
      return new FieldDecl(field, isOptional, isNew, false, name, pattern());
    }
    boolean isSum = tokens.accept("sum");
    return new FieldDecl(field, isOptional, isNew, isSum, spelling(), pattern());
  }

  private @Nullable Token pattern() {
    return tokens.accept("like")
        ? tokens.expect(Kind.STRING, "a pattern", "write like \"/orders/{}\"")
        : null;
  }

  private Token spelling() {
    String fix = "write from \"NAME\", as the JSON or the table spells it";
    Token spelling = tokens.expect(Kind.STRING, "a string", fix);
    if (spelling.text().isEmpty()) {
      errors.add(spelling, "this name is empty", fix);
    } else if (spelling.text().indexOf(FieldPath.SEPARATOR) >= 0) {
      errors.add(spelling, "this name has a zero byte", fix);
    }
    return spelling;
  }

  private Token nameAndColon(String what) {
    Token name = tokens.name(what);
    tokens.expect(":", "give the type, as in " + name.text() + ": key");
    return name;
  }

  private Typed typed(Token name) {
    for (FieldType type : FieldType.values()) {
      if (tokens.accept(type.keyword())) {
        return new Typed(name, type);
      }
    }
    throw tokens.expected("a type", TYPES, "use one of " + String.join(", ", TYPES));
  }

  private void rule(Token start) {
    Token name = ruleName();
    List<Token> parameters = new ArrayList<>();
    tokens.expect("per", "name the key that the rule is checked for, as in 'per account'");
    do {
      parameters.add(tokens.name("a parameter"));
    } while (tokens.accept(","));
    tokens.expect("{", "put ',' between parameters and '{' after the last");
    RuleInfo info = RuleInfo.NONE;
    List<Token> shown = new ArrayList<>();
    Machine machine =
        new Machine(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), List.of());
    Form form = null;
    try {
      info = info(shown);
      if (tokens.at("expect")) {
        form = new FormParser(tokens, terms, this).parse();
        machine = FormMachine.outline(form, Map.of());
        tokens.expect("}", "a rule has one 'expect', and nothing after it");
      } else {
        body(machine);
      }
    } catch (Abandon e) {
      recover(DECLARATIONS);
    }
    String file = start.file().text();
    String text =
        file.substring(start.start(), name.start())
            + name.text()
            + file.substring(name.end(), tokens.previous().end());
    rules.add(new RuleDecl(name, parameters, info, shown, machine, form, text, skipped));
  }

  /** Reads a rule's name, and gives it with its team, which is the file's unless it is written. */
  private Token ruleName() {
    Token first = tokens.peek();
    String team = TeamNames.teamOfFile(first.file().name());
    if (first.kind() != Kind.STRING && TeamNames.isTeam(first.text()) && tokens.peek(1).is(".")) {
      team = tokens.take().text();
      tokens.take();
    }
    Token last = tokens.name("a rule's name");
    String name = TeamNames.fullName(team, last.text());
    return new Token(
        last.kind(), name, first.file(), first.start(), last.end(), first.line(), first.column());
  }

  private RuleInfo info(List<Token> shown) {
    Map<String, String> given = new HashMap<>();
    while (!tokens.atEnd() && tokens.atAnyOrEnd(INFO)) {
      Token word = tokens.take();
      Token value = word;
      if (word.is("show")) {
        do {
          shown.add(tokens.name("a variable or a field"));
        } while (tokens.accept(","));
      } else if (word.is("severity") && tokens.peek().kind() == Kind.NAME) {
        value = tokens.take();
      } else if (!word.is("shadow") && !word.is("prompt")) {
        value = tokens.expect(Kind.STRING, "a string", "write " + word.text() + " \"...\"");
      }
      if (!word.is("show") && given.put(word.text(), value.text()) != null) {
        errors.add(word, word.describe() + " is given twice", "keep one");
      } else if (word.is("runbook") && !value.text().matches("https?://\\S+")) {
        errors.add(value, "a runbook is a link", "start it with https://");
      }
    }
    return new RuleInfo(
        given.getOrDefault("about", ""),
        given.getOrDefault("owner", ""),
        given.getOrDefault("severity", ""),
        given.getOrDefault("runbook", ""),
        given.containsKey("shadow"),
        given.containsKey("prompt"));
  }

  private void body(Machine machine) {
    while (!tokens.atAnyOrEnd(DECLARATIONS) && !tokens.at("}")) {
      try {
        if (tokens.at("var")) {
          variable(machine);
        } else if (tokens.at("window")) {
          window(machine);
        } else if (tokens.accept("state")) {
          state(machine.states());
        } else if (tokens.atAnyOrEnd(INFO)) {
          throw tokens.abandon(
              tokens.peek(),
              tokens.peek().describe() + " comes before variables and states",
              "move it to the top of the rule");
        } else {
          throw tokens.expected(
              "'state'", RULE_WORDS, "put lines inside a state: state start { on ... }");
        }
      } catch (Abandon e) {
        recover(RULE_PARTS);
      }
    }
    if (skipped && !tokens.at("}")) {
      return;
    }
    Token end = tokens.expect("}", "close the rule");
    if (machine.states().isEmpty() && !skipped) {
      throw tokens.abandon(end, "a rule needs a state", "add state start { on ... }");
    }
  }

  private void variable(Machine machine) {
    Token start = tokens.take();
    if (!machine.states().isEmpty()) {
      errors.add(start, "variables come before states", "move it above the first state");
    }
    Typed variable = typed(nameAndColon("a variable's name"));
    tokens.expect("=", "give the value that a fresh instance starts with");
    machine
        .variables()
        .add(
            new Syntax.VarDecl(
                variable,
                terms.literal("a literal", "start with a number, a string, true or false")));
  }

  private void window(Machine machine) {
    String fix = "write window NAME = count(EVENT) in any 1h, or sum, min or max of EVENT.FIELD";
    Token start = tokens.take();
    if (!machine.states().isEmpty()) {
      errors.add(start, "windows come before states", "move it above the first state");
    }
    Token name = tokens.name("a window's name");
    tokens.expect("=", fix);
    List<String> words = Arrays.stream(Window.Kind.values()).map(Window.Kind::word).toList();
    if (words.stream().noneMatch(tokens::at)) {
      throw tokens.expected("'count', 'sum', 'min' or 'max'", words, fix);
    }
    Window.Kind kind = Window.Kind.values()[words.indexOf(tokens.take().text())];
    tokens.expect("(", fix);
    List<EventRef> named = eventRefs();
    Token field = null;
    if (kind != Window.Kind.COUNT) {
      tokens.expect(".", "name the field too, as in " + kind.word() + "(pay.amount)");
      field = tokens.name("a field");
    }
    Term condition = tokens.accept("if") ? terms.expression() : null;
    tokens.expect(")", field == null ? "a count takes an event, and perhaps an 'if'" : fix);
    tokens.expect("in", "give its length, as in: in any 1h");
    tokens.expect("any", "give its length, as in: in any 1h");
    machine
        .windows()
        .add(new Syntax.WindowDecl(name, kind, named, field, condition, terms.timerDurationNs()));
  }

  private void state(List<StateDecl> states) {
    StateDecl state =
        new StateDecl(tokens.name("a state's name"), new ArrayList<>(), new ArrayList<>());
    states.add(state);
    tokens.expect("{", "put the state's lines in braces");
    while (!tokens.atAnyOrEnd(ENDS_STATE)) {
      try {
        line(state);
      } catch (Abandon e) {
        recover(STATE_PARTS);
      }
    }
    tokens.expect("}", "close state '" + state.name().text() + "'");
  }

  private void line(StateDecl state) {
    Token start = tokens.peek();
    if (tokens.accept("on")) {
      if (!state.after().isEmpty()) {
        errors.add(start, "'on' lines come before 'after' lines", "move this line up");
      }
      state.on().add(effects(start, eventRefs(), null));
    } else if (tokens.accept("after") || tokens.accept("at")) {
      LineDecl line = effects(start, List.of(), waitOf(start));
      if (line.target() == null) {
        throw tokens.expected(
            "'->'", List.of("set", "fail", "since"), "a timer's line ends with -> done or a state");
      }
      state.after().add(line);
    } else {
      throw tokens.expected(
          "'on', 'after' or '}'",
          List.of("on", "after", "if", "set", "fail", "resolve"),
          "a line is: on EVENT if TEST set NAME = VALUE fail \"MESSAGE\" -> STATE, in this order");
    }
  }

  private Syntax.Wait waitOf(Token start) {
    if (start.is("at") || !terms.atFixedDuration()) {
      return new Syntax.Computed(terms.expression(), start.is("after"));
    }
    long durationNs = terms.timerDurationNs();
    return new Syntax.Fixed(durationNs, tokens.accept("since") ? tokens.name("a state") : null);
  }

  List<EventRef> eventRefs() {
    List<EventRef> named = new ArrayList<>();
    do {
      Token name = tokens.name("an event's name");
      List<Syntax.Rename> renames = new ArrayList<>();
      if (tokens.accept("(")) {
        String fix = "write " + name.text() + "(PARAMETER = FIELD), or just " + name.text();
        do {
          Token parameter = tokens.expect(Kind.NAME, "a parameter", fix);
          tokens.expect("=", fix);
          renames.add(new Syntax.Rename(parameter, tokens.name("a field")));
        } while (tokens.accept(","));
        tokens.expect(")", fix);
      }
      named.add(new EventRef(name, renames));
    } while (tokens.accept("or"));
    return named;
  }

  private LineDecl effects(Token start, List<EventRef> named, Syntax.@Nullable Wait waits) {
    Term guard = tokens.accept("if") ? terms.expression() : null;
    List<Assign> assignments = new ArrayList<>();
    if (tokens.accept("set")) {
      do {
        Token variable = tokens.name("a variable");
        tokens.expect("=", "write set " + variable.text() + " = VALUE");
        assignments.add(new Assign(variable, terms.expression()));
      } while (tokens.accept(","));
    }
    List<Term> failure = tokens.accept("fail") ? terms.message() : null;
    boolean resolves = tokens.accept("resolve");
    if (resolves && (failure != null || tokens.at("fail"))) {
      throw tokens.abandon(tokens.previous(), "a line cannot both fail and resolve", "keep one");
    }
    Token target = null;
    if (tokens.accept("->")) {
      target = tokens.at("done") ? tokens.take() : tokens.name("a state or 'done'");
    }
    return new LineDecl(start, named, waits, guard, assignments, failure, resolves, target);
  }

  private void recover(Set<String> words) {
    skipped = true;
    tokens.skipTo(words);
  }
}
