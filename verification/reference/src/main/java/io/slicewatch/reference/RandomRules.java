package io.slicewatch.reference;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.RuleException;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes random rule files that compile. The rules of one file share its event types, and have up
 * to three levels, events at no level, readers, variables, overflow, guarded and computed timers,
 * renamed keys and one-line forms.
 */
public final class RandomRules {
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final Map<String, FieldType> VALUES = values();
  private static final int ATTEMPTS = 2_000;

  private final RandomGenerator random;
  private final long tickMs;
  private final List<String> keys;
  private final Map<String, Map<String, FieldType>> events = new LinkedHashMap<>();
  private final Map<String, Map<String, FieldType>> optionalFields = new HashMap<>();
  private final Map<String, String> conditions = new HashMap<>();

  /** By event, its look-ups as text, and the fields that they give it. */
  private final Map<String, String> lookups = new HashMap<>();

  private final Map<String, Set<String>> lookedUp = new HashMap<>();
  private boolean rounds;
  private boolean usesAll;
  private boolean favoursWindows;

  /**
   * Picks the event types that all rules from this generator share.
   *
   * @param tickNs a whole number of milliseconds; durations are up to a dozen ticks
   */
  public RandomRules(RandomGenerator random, long tickNs) {
    this.random = random;
    this.tickMs = tickNs / 1_000_000;
    this.keys = KEYS.subList(0, random.nextInt(1, KEYS.size() + 1));
    for (int i = random.nextInt(2, 5) + keys.size(); i > 0; i--) {
      Map<String, FieldType> fields = new LinkedHashMap<>();
      List<String> names = new ArrayList<>(events.isEmpty() ? keys : someKeys());
      VALUES.keySet().stream().filter(_ -> random.nextBoolean()).forEach(names::add);
      Collections.shuffle(names, random);
      names.forEach(name -> fields.put(name, VALUES.getOrDefault(name, FieldType.KEY)));
      events.put("e" + events.size(), fields);
    }
  }

  /**
   * Has the rules divide and round too. Without this, a seed gives the rules that it always has.
   */
  public RandomRules withRounding() {
    rounds = true;
    return this;
  }

  /**
   * Has the rules use the rest of the language too: optional fields, events' conditions, {@code per
   * all}, {@code in}, {@code like}, {@code abs}, {@code matched by} and windows.
   */
  public RandomRules withWholeLanguage() {
    usesAll = true;
    events.forEach((name, fields) -> {
      Map<String, FieldType> optional = new LinkedHashMap<>(fields);
      optional.keySet().removeIf(field -> KEYS.contains(field) || random.nextInt(4) > 0);
      optionalFields.put(name, optional);
      if (random.nextInt(4) == 0) {
        conditions.put(
            name, " if " + expressionsOf(List.of(name), Map.of(), false).of(FieldType.BOOL, 1));
      }
    });
    return withRounding();
  }

  /** Does the same, but most rules are small ones whose lines test windows. */
  public RandomRules withManyWindows() {
    favoursWindows = true;
    return withWholeLanguage();
  }

  /** Has most events look up keys and values in earlier types, so that chains form too. */
  public RandomRules withLookups() {
    List<String> names = List.copyOf(events.keySet());
    for (int event = 1; event < names.size(); event++) {
      for (int i = random.nextInt(3); i > 0 || (lookups.isEmpty() && i == 0); i--) {
        addLookup(names.get(event), pick(names.subList(0, event)));
      }
    }
    return this;
  }

  private void addLookup(String event, String origin) {
    Map<String, FieldType> own = Objects.requireNonNull(events.get(event));
    Map<String, FieldType> theirs = Objects.requireNonNull(events.get(origin));
    List<String> shared =
        KEYS.stream().filter(own::containsKey).filter(theirs::containsKey).toList();
    StringJoiner taken = new StringJoiner(", ");
    for (String field : shared.isEmpty() ? Set.<String>of() : theirs.keySet()) {
      FieldType type = VALUES.getOrDefault(field, FieldType.KEY);
      String as =
          !own.containsKey(field)
              ? field
              : type == FieldType.KEY ? "other" : type == FieldType.INT ? "m" : field;
      if (!own.containsKey(as) && random.nextInt(4) > 0) {
        taken.add(as.equals(field) ? field : field + " as " + as);
        own.put(as, type);
        lookedUp.computeIfAbsent(event, _ -> new HashSet<>()).add(as);
        if (optionalFields.getOrDefault(origin, Map.of()).containsKey(field)) {
          optionalFields.computeIfAbsent(event, _ -> new LinkedHashMap<>()).put(as, type);
        }
      }
    }
    if (taken.length() > 0) {
      String by = random.nextInt(4) == 0 ? String.join(", ", shared) : pick(shared);
      lookups.merge(
          event,
          " with %s from last %s by %s within %dms"
              .formatted(taken, origin, by, tickMs * random.nextInt(2, 60)),
          String::concat);
    }
  }

  /** Takes back the events' conditions, for a caller that must see every event. */
  public RandomRules withoutConditions() {
    conditions.clear();
    return this;
  }

  /** Expressions over some variables, and the fields that all of some triggers have. */
  private RandomExpressions expressionsOf(
      List<String> triggers, Map<String, FieldType> variables, boolean arithmetic) {
    List<String> named = triggers.stream().map(trigger -> trigger.replaceAll("\\(.*", "")).toList();
    Map<String, FieldType> names =
        new LinkedHashMap<>(
            named.isEmpty() ? Map.of() : events.getOrDefault(named.getFirst(), Map.of()));
    named.forEach(event -> names.keySet().retainAll(events.getOrDefault(event, Map.of()).keySet()));
    Map<String, FieldType> optional = new LinkedHashMap<>(names);
    named.forEach(
        event -> names.keySet().removeAll(optionalFields.getOrDefault(event, Map.of()).keySet()));
    optional.keySet().removeAll(names.keySet());
    names.putAll(variables);
    return new RandomExpressions(random, names, arithmetic, rounds, usesAll ? optional : null);
  }

  /** Returns a file with the event declarations and this many rules, named r0, r1 and so on. */
  public String file(int ruleCount) {
    StringBuilder text = new StringBuilder(declarations());
    for (int i = 0; i < ruleCount; i++) {
      text.append(rule("r" + i));
    }
    return text.toString();
  }

  /** Has about a third of a file's lines that do not fail say {@code resolve}. It draws nothing. */
  public static String resolving(String file) {
    return Pattern.compile("(?m)^( +(?:on|after) (?!.* fail ).*?)( -> \\w+)?$")
        .matcher(file)
        .replaceAll(line ->
            line.group(1).length() % 3 == 0 && !line.group().contains("}") ? "$1 resolve$2" : "$0");
  }

  /** The event declarations, with which any of this generator's rules compile. */
  public String declarations() {
    StringBuilder text = new StringBuilder();
    events.forEach((name, fields) -> {
      StringJoiner line = new StringJoiner(", ", "event " + name + "(", ")");
      Map<String, FieldType> optional = optionalFields.getOrDefault(name, Map.of());
      Map<String, FieldType> own = new LinkedHashMap<>(fields);
      own.keySet().removeAll(lookedUp.getOrDefault(name, Set.of()));
      own.forEach((field, type) ->
          line.add(field + (optional.containsKey(field) ? ": optional " : ": ") + spell(type)));
      text.append(line)
          .append(conditions.getOrDefault(name, ""))
          .append(lookups.getOrDefault(name, ""))
          .append('\n');
    });
    return text.toString();
  }

  /** Returns one rule. Drafts that the compiler refuses, as for their slicing, are thrown away. */
  public String rule(String name) {
    for (int attempt = 1; ; attempt++) {
      String text = new Draft().write(name);
      try {
        Rule rule = RuleSet.compile(declarations() + text).rules().getFirst();
        if (lookups.isEmpty() || !rule.lookups().isEmpty() || random.nextInt(8) == 0) {
          return text;
        }
      } catch (RuleException refused) {
        if (attempt == ATTEMPTS) {
          throw new IllegalStateException("no draft compiles:\n" + declarations() + text, refused);
        }
      }
    }
  }

  private List<String> someKeys() {
    return random.nextInt(4) == 0
        ? List.of(pick(keys), pick(keys))
        : keys.subList(0, random.nextInt(1, keys.size() + 1));
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static String spell(FieldType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  private static Map<String, FieldType> values() {
    Map<String, FieldType> values = new LinkedHashMap<>();
    values.put("n", FieldType.INT);
    values.put("m", FieldType.INT);
    values.put("price", FieldType.DECIMAL);
    values.put("note", FieldType.TEXT);
    values.put("flag", FieldType.BOOL);
    values.put("other", FieldType.KEY);
    return values;
  }

  /** One attempt at a rule. */
  private final class Draft {
    private final List<String> parameters =
        new ArrayList<>(new LinkedHashSet<>(random.nextBoolean() ? keys : someKeys()));
    private final Map<String, FieldType> variables = new LinkedHashMap<>();
    private final List<String> usable = new ArrayList<>();
    private final List<String> readers = new ArrayList<>();
    private final int stateCount = random.nextInt(1, favoursWindows || !lookups.isEmpty() ? 3 : 6);
    private final boolean arithmetic = random.nextBoolean();

    /** Whether the rule keeps a time in the variable {@code t}, and computes deadlines. */
    private final boolean tellsTime = random.nextInt(4) == 0;

    private final Map<String, FieldType> windows = new LinkedHashMap<>();

    /** Those of the windows that are absent when they are empty. */
    private final Map<String, FieldType> extremes = new LinkedHashMap<>();

    private int failures;

    String write(String name) {
      Collections.shuffle(parameters, random);
      if (usesAll && random.nextInt(6) == 0) {
        parameters.clear();
      }
      events.forEach(this::consider);
      if (favoursWindows && usable.size() > 1 && random.nextBoolean()) {
        usable.subList(1, usable.size()).clear();
      }
      if (!lookups.isEmpty() && usable.size() > 2 && random.nextInt(4) > 0) {
        // A gap of a type that is only looked up must cause doubt by that alone.
        usable.removeFirst();
        Collections.shuffle(usable, random);
        usable.subList(2, usable.size()).clear();
      }
      String body = random.nextInt(10) == 0 ? "  expect " + oneLine() + "\n" : machine();
      if (usesAll && !variables.isEmpty() && body.length() % 2 == 0) {
        body = "  show " + String.join(", ", variables.keySet()) + "\n" + body;
      }
      return "rule %s per %s {\n%s}\n"
          .formatted(name, parameters.isEmpty() ? "all" : String.join(", ", parameters), body);
    }

    private void consider(String event, Map<String, FieldType> fields) {
      if (parameters.isEmpty() || parameters.stream().anyMatch(fields::containsKey)) {
        usable.add(event);
      }
      if (fields.containsKey("other") && !parameters.isEmpty() && random.nextInt(5) == 0) {
        usable.add("%s(%s = other)".formatted(event, pick(parameters)));
      }
      if (fields.keySet().containsAll(parameters) && random.nextInt(4) == 0) {
        readers.add(event);
      }
    }

    private String oneLine() {
      String form =
          pick(
              List.of(
                  "%1$s followed by %2$s within %4$s",
                  "%1$s followed by %2$s or %3$s within %4$s, never both for %5$s",
                  "never both %1$s and %2$s within %4$s",
                  "%1$s only after %2$s within %4$s",
                  "no %1$s after %2$s until %3$s",
                  "%1$s at most 2 times",
                  "%1$s at most 3 times in any %4$s",
                  "%1$s every %4$s until %2$s"));
      if (usesAll && random.nextInt(3) == 0) {
        form =
            "%1$s matched by %2$s " + pick(List.of("", "on n ", "on price, note ")) + "within %4$s";
      }
      return form.formatted(pick(usable), pick(usable), pick(usable), duration(), duration());
    }

    private String machine() {
      StringBuilder text = new StringBuilder(tellsTime ? "  var t: int = 0\n" : "");
      for (int i = random.nextInt(-1, 3); i > 0; i--) {
        FieldType type = random.nextBoolean() ? FieldType.INT : pick(List.of(FieldType.values()));
        variables.put("v" + i, type);
        String initial = new RandomExpressions(random, Map.of(), false, false, null).literal(type);
        text.append("  var v%d: %s = %s\n".formatted(i, spell(type), initial));
      }
      for (int i = usesAll ? random.nextInt(favoursWindows ? 1 : -1, 3) : 0; i > 0; i--) {
        text.append(window("w" + i));
      }
      for (int state = 0; state < stateCount; state++) {
        text.append("  state s").append(state).append(" {\n");
        for (int i = random.nextInt(state == 0 ? 1 : 0, 5); i > 0; i--) {
          text.append("    ").append(onLine()).append('\n');
        }
        if (state > 0 && random.nextInt(4) > 0) {
          text.append(timerLines(state));
        }
        text.append("  }\n");
      }
      return text.toString();
    }

    private String window(String name) {
      String event = pick(usable);
      RandomExpressions expressions = expressionsOf(List.of(event), Map.of(), false);
      List<String> numbers =
          Stream.of("n", "m", "price").filter(expressions.names()::containsKey).toList();
      String kind =
          numbers.isEmpty() ? "count" : pick(List.of("count", "sum", "sum", "min", "max"));
      String field = kind.equals("count") ? "" : pick(numbers);
      (kind.startsWith("m") ? extremes : windows)
          .put(name, VALUES.getOrDefault(field, FieldType.INT));
      String condition = random.nextInt(3) == 0 ? " if " + expressions.of(FieldType.BOOL, 0) : "";
      return "  window %s = %s(%s%s%s) in any %s\n"
          .formatted(name, kind, event, field.isEmpty() ? "" : "." + field, condition, duration());
    }

    /** A guard on a window, or now and then a copy of one. */
    private String windowLine(List<String> named, RandomExpressions usual) {
      RandomExpressions reading =
          new RandomExpressions(random, windows, usual.arithmetic(), rounds, extremes);
      String name =
          pick(Stream.concat(windows.keySet().stream(), extremes.keySet().stream()).toList());
      String test =
          "(has(%1$s) and %1$s %2$s %3$d)"
              .formatted(name, pick(List.of(">", ">", ">=", "<")), random.nextInt(5));
      String guard = random.nextInt(4) == 0 ? reading.of(FieldType.BOOL, 1) : test;
      String copy =
          variables.get("v1") == FieldType.INT ? " set v1 = " + reading.of(FieldType.INT, 0) : "";
      String effects =
          random.nextInt(4) > 0
              ? fail(usual)
              : random.nextBoolean() ? copy : effects(usual) + arrow(0);
      return "on " + String.join(" or ", named) + " if " + guard + effects;
    }

    private String onLine() {
      List<String> named =
          random.nextInt(4) == 0
              ? List.of(pick(usable), pick(usable)).stream().distinct().toList()
              : List.of(pick(usable));
      boolean reads = named.stream().anyMatch(readers::contains);
      RandomExpressions expressions = expressionsOf(named, variables, arithmetic && !reads);
      if (windows.size() + extremes.size() > 0 && random.nextInt(6) < (favoursWindows ? 5 : 2)) {
        return windowLine(named, expressions);
      }
      String guard = random.nextInt(3) == 0 ? " if " + expressions.of(FieldType.BOOL, 1) : "";
      if (tellsTime && !reads && random.nextInt(4) == 0) {
        guard = " if time - t <= " + duration();
      }
      String arrow = random.nextInt(4) > 0 ? arrow(0) : "";
      String effects = reads ? fail(expressions) : effects(expressions) + arrow;
      return "on " + String.join(" or ", named) + guard + effects;
    }

    /** A computed deadline may be due at once, so its arrows lead forward and form no cycle. */
    private String timerLines(int state) {
      boolean computed = tellsTime && random.nextBoolean();
      String head = "    " + (computed ? computedDeadline(state) : "after " + duration());
      int leastTarget = computed ? state + 1 : 0;
      RandomExpressions expressions = expressionsOf(List.of(), variables, arithmetic);
      StringBuilder lines = new StringBuilder();
      while (!variables.isEmpty() && random.nextInt(3) == 0) {
        lines.append(head).append(" if ").append(expressions.of(FieldType.BOOL, 1));
        lines.append(effects(expressions)).append(arrow(leastTarget)).append('\n');
      }
      return lines + head + effects(expressions) + arrow(leastTarget) + "\n";
    }

    private String computedDeadline(int state) {
      if (variables.get("v1") == FieldType.INT && random.nextBoolean()) {
        return "after v1 * " + tickMs + "ms";
      }
      return random.nextBoolean()
          ? "at t + " + duration()
          : "after " + duration() + " since s" + random.nextInt(1, state + 1);
    }

    private String effects(RandomExpressions expressions) {
      StringJoiner sets = new StringJoiner(", ", " set ", "").setEmptyValue("");
      variables.forEach((name, type) -> {
        if (random.nextInt(3) == 0) {
          boolean counts = type == FieldType.INT && random.nextInt(3) == 0;
          sets.add(name + " = " + (counts ? name + " + 1" : expressions.of(type, 1)));
        }
      });
      if (tellsTime && random.nextInt(3) == 0) {
        sets.add("t = time");
      }
      return sets + (random.nextInt(3) == 0 ? fail(expressions) : "");
    }

    private String arrow(int leastTarget) {
      boolean ends = leastTarget == stateCount || random.nextInt(4) == 0;
      return " -> " + (ends ? "done" : "s" + random.nextInt(leastTarget, stateCount));
    }

    private String fail(RandomExpressions expressions) {
      List<String> names = List.copyOf(expressions.names().keySet());
      return names.isEmpty() || random.nextInt(5) > 0
          ? " fail \"f%d\"".formatted(failures++)
          : " fail f\"f%d saw {%s}\"".formatted(failures++, pick(names));
    }

    private String duration() {
      return tickMs * random.nextInt(1, 13) + "ms";
    }
  }
}
