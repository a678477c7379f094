package io.slicewatch.rules.syntax;

import static java.util.Objects.requireNonNull;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.Syntax.EventDecl;
import io.slicewatch.rules.syntax.Syntax.RuleDecl;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Compiles rule files as one scope: parses each, gathers the events, then checks each rule. */
public final class RuleCompiler {
  private static final int MAX_DECLARATIONS = 30_000;
  private static final int MAX_FIELDS = 255;

  /** Bounds the memory of a program, which a short text could otherwise blow up. */
  private static final long MAX_TABLE_CELLS = 8_000_000;

  private final Errors errors = new Errors();

  /** The events as rules see them, with the fields that they look up. */
  private final Map<String, EventDeclaration> joined = new HashMap<>();

  private final Map<String, EventSchema> events = new LinkedHashMap<>();
  private final Map<String, EventDeclaration> declarations = new LinkedHashMap<>();
  private final Map<String, List<EventDecl>> eventsBySpelling = new HashMap<>();
  private final Map<String, EventDecl> written = new LinkedHashMap<>();
  private final Set<String> brokenEvents = new HashSet<>();
  private final Map<String, Token> ruleNames = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private final long cellsInMemory;
  private long tableCells;

  private RuleCompiler(long cellsInMemory) {
    this.cellsInMemory = cellsInMemory;
  }

  /** The event types by name, their whole declarations, and the rules, in the order written. */
  public record Compiled(
      Map<String, EventSchema> events,
      Map<String, EventDeclaration> declarations,
      List<Rule> rules) {}

  /**
   * Compiles files as one scope.
   *
   * @param cellsInMemory the most {@linkplain Rule#tableCells table cells} that there is room for
   * @throws RuleException with every error found
   */
  public static Compiled compile(List<RuleFile> files, long cellsInMemory) {
    RuleCompiler compiler = new RuleCompiler(cellsInMemory);
    List<RuleDecl> declared = new ArrayList<>();
    long size = 0;
    for (RuleFile file : files) {
      size += file.text().length();
      if (size > RuleFile.MAX_BYTES) {
        throw RuleFile.tooLarge(file.name());
      }
      Parser parser = new Parser(file, compiler.errors);
      parser.events.forEach(compiler::declare);
      declared.addAll(parser.rules);
    }
    LookupChecker lookups = compiler.checkLookups();
    declared.forEach(rule -> compiler.check(rule, lookups));
    compiler.errors.throwIfAny();
    compiler.declarations.forEach((name, event) -> compiler.events.put(name, event.schema()));
    return new Compiled(
        Collections.unmodifiableMap(compiler.events),
        Collections.unmodifiableMap(compiler.declarations),
        List.copyOf(compiler.rules));
  }

  /** Whether a file has nothing but comments and blank space. */
  public static boolean isBlank(RuleFile file) {
    return new Tokens(file, new Errors()).atEnd();
  }

  private LookupChecker checkLookups() {
    LookupChecker lookups = new LookupChecker(written, declarations, brokenEvents, errors);
    declarations.forEach((name, event) -> joined.put(name, event.joined()));
    joined.forEach((name, event) -> events.put(name, event.schema()));
    events.keySet().removeAll(brokenEvents);
    return lookups;
  }

  private static List<?> lookupWords(EventDecl event) {
    return event.lookups().stream().map(Syntax.LookupDecl::words).toList();
  }

  /** The names of the events that a file declares, whatever errors it has. */
  public static List<String> eventsIn(RuleFile file) {
    return new Parser(file, new Errors())
        .events.stream().map(event -> event.name().text()).toList();
  }

  /** The declarations of a file's events as they are written, by name. */
  public static Map<String, String> textsOfEvents(RuleFile file) {
    Map<String, String> texts = new HashMap<>();
    new Parser(file, new Errors())
        .events.forEach(event -> texts.put(event.name().text(), event.text()));
    return texts;
  }

  /** The text of a rule, if this file has it. */
  public static Optional<String> textOfRule(RuleFile file, String name) {
    return new Parser(file, new Errors())
        .rules.stream()
            .filter(rule -> rule.name().text().equals(name))
            .map(RuleDecl::text)
            .findFirst();
  }

  private void declare(EventDecl event) {
    String name = event.name().text();
    if (event.broken()) {
      brokenEvents.add(name);
      return;
    }
    long optional = event.fields().stream().filter(Syntax.FieldDecl::isOptional).count();
    String limit =
        MAX_FIELDS + " fields" + (optional == 0 ? "" : ", and an optional one counts twice");
    int taken = event.lookups().stream().mapToInt(lookup -> lookup.taken().size()).sum();
    refuseIf(
        event.fields().size() + optional + taken > MAX_FIELDS, event.name(), "an event", limit);
    EventDeclaration declaration = EventChecker.check(event, errors);
    EventDeclaration earlier = declarations.putIfAbsent(name, declaration);
    events.putIfAbsent(name, declaration.schema());
    EventDecl first = written.computeIfAbsent(name, _ -> event);
    List<EventDecl> namesakes =
        eventsBySpelling.computeIfAbsent(declaration.spelling(), _ -> new ArrayList<>());
    EventDecl namesake =
        namesakes.stream()
            .filter(other -> !other.name().text().equals(name))
            .filter(other ->
                !declaration.canShareRecordsWith(
                    requireNonNull(declarations.get(other.name().text()))))
            .findFirst()
            .orElse(null);
    namesakes.add(event);
    boolean looksUpAlike = lookupWords(first).equals(lookupWords(event));
    if (earlier != null && !(earlier.equals(declaration) && looksUpAlike)) {
      errors.add(
          event.name(),
          "event '" + name + "' is declared differently at " + first.name().place(),
          looksUpAlike
              ? "remove one, or make both 'event " + earlier + "'"
              : "remove one, or give both the same look-ups");
    } else if (namesake != null) {
      errors.add(
          event.spelling(),
          "event "
              + namesake.name().describe()
              + " at "
              + namesake.name().place()
              + " is spelled like this too",
          "give each an 'if' after its fields, or declare only one");
    }
    refuseIf(
        events.size() > MAX_DECLARATIONS, event.name(), "a rule set", MAX_DECLARATIONS + " events");
  }

  private void check(RuleDecl declared, LookupChecker lookups) {
    Token name = declared.name();
    Token first = ruleNames.putIfAbsent(name.text(), name);
    if (first != null) {
      errors.add(
          name,
          "rule " + name.describe() + " is already defined at " + first.place(),
          "rename one, or give the file only once");
    }
    refuseIf(ruleNames.size() > MAX_DECLARATIONS, name, "a rule set", MAX_DECLARATIONS + " rules");
    int variables = declared.machine().variables().size();
    int states = declared.machine().states().size();
    int parameters = declared.parameters().size();
    refuseIf(parameters > Rule.MAX_PARAMETERS, name, "a rule", Rule.MAX_PARAMETERS + " parameters");
    refuseIf(states > Rule.MAX_STATES, name, "a rule", Rule.MAX_STATES + " states");
    refuseIf(variables > Rule.MAX_VARIABLES, name, "a rule", Rule.MAX_VARIABLES + " variables");
    refuseIf(
        declared.machine().windows().size() > Rule.MAX_WINDOWS,
        name,
        "a rule",
        Rule.MAX_WINDOWS + " windows");
    if (declared.form() != null
        && declared.form().sentence() instanceof Form.Distinct distinct
        && !countsText(distinct)) {
      return;
    }
    if (declared.form() != null && declared.form().sentence() instanceof Form.MatchedBy match) {
      declared = declared.withMachine(FormMachine.outline(declared.form(), typesOf(match)));
    }
    RuleChecker checker = new RuleChecker(declared, events, joined, brokenEvents, errors);
    Rule rule = checker.check();
    if (rule != null && declared.form() != null) {
      RuleDecl exact =
          declared.withMachine(
              FormMachine.exact(
                  declared.form(), checker.triggers(), typesOf(declared.form().sentence())));
      Rule machine = new RuleChecker(exact, events, joined, brokenEvents, errors).check();
      rule =
          machine == null
              ? null
              : rule.asOutlineOf(machine.states(), checker.triggers().asWritten());
    }
    if (rule != null) {
      rules.add(lookups.addTo(rule));
      refuseIf(
          rules.getLast().lookups().size() > Rule.MAX_LOOKUPS,
          name,
          "a rule",
          Rule.MAX_LOOKUPS + " look-ups");
      tableCells += rule.tableCells();
      refuseIf(tableCells > MAX_TABLE_CELLS, name, "a rule set", MAX_TABLE_CELLS + " table cells");
      refuseIf(
          tableCells > cellsInMemory,
          name,
          "with the nodes' --memory, a rule set",
          cellsInMemory + " table cells");
    }
  }

  /** The types in which the fields that a sentence compares are kept. */
  private Map<String, FieldType> typesOf(Form.Sentence sentence) {
    Map<String, FieldType> types = new HashMap<>();
    if (sentence instanceof Form.MatchedBy match) {
      Stream.concat(match.one().refs().stream(), match.other().refs().stream())
          .map(ref -> events.get(ref.name().text()))
          .filter(Objects::nonNull)
          .flatMap(event -> event.fields().stream())
          .forEach(field ->
              types.merge(field.name(), field.type(), (a, b) -> TermChecker.takes(b, a) ? b : a));
    }
    return types;
  }

  /** Without this, the error would be about a variable that the user never wrote. */
  private boolean countsText(Form.Distinct distinct) {
    Token name = distinct.field();
    for (Syntax.EventRef ref : distinct.counted().refs()) {
      EventSchema event = events.get(ref.name().text());
      int field = event == null ? -1 : event.indexOf(name.text());
      if (event != null
          && (field < 0 || !TermChecker.takes(FieldType.TEXT, event.types()[field]))) {
        errors.add(
            name,
            "event '%s' has no key or text field %s".formatted(event.name(), name.describe()),
            "declare it as a key, which also takes whole numbers");
        return false;
      }
    }
    return true;
  }

  /** Stops at once: checking something far too large could itself take long. */
  private void refuseIf(boolean overLimit, Token at, String whole, String limit) {
    if (overLimit) {
      errors.add(at, whole + " has at most " + limit, "split it, or remove what is not needed");
      errors.throwIfAny();
    }
  }
}
