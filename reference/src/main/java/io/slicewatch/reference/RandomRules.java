package io.slicewatch.reference;

import io.slicewatch.rules.RuleException;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/**
 * Writes random rule files that compile. The rules of one file share its event types, and have up
 * to three levels, events at no level, readers, variables, overflow and guarded timers.
 */
public final class RandomRules {
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final Map<String, FieldType> VALUES = values();
  private static final int ATTEMPTS = 2_000;

  private final RandomGenerator random;
  private final long tickMs;
  private final List<String> keys;
  private final Map<String, Map<String, FieldType>> events = new LinkedHashMap<>();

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

  /** Returns a file with the event declarations and this many rules, named r0, r1 and so on. */
  public String file(int ruleCount) {
    StringBuilder text = new StringBuilder(declarations());
    for (int i = 0; i < ruleCount; i++) {
      text.append(rule("r" + i));
    }
    return text.toString();
  }

  /** The event declarations, with which any of this generator's rules compile. */
  public String declarations() {
    StringBuilder text = new StringBuilder();
    events.forEach((name, fields) -> {
      StringJoiner line = new StringJoiner(", ", "event " + name + "(", ")\n");
      fields.forEach((field, type) -> line.add(field + ": " + spell(type)));
      text.append(line);
    });
    return text.toString();
  }

  /** Returns one rule. Drafts that the compiler refuses, as for their slicing, are thrown away. */
  public String rule(String name) {
    for (int attempt = 1; ; attempt++) {
      String text = new Draft().write(name);
      try {
        RuleSet.compile(declarations() + text);
        return text;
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
        new ArrayList<>(random.nextBoolean() ? keys : someKeys());
    private final Map<String, FieldType> variables = new LinkedHashMap<>();
    private final List<String> usable = new ArrayList<>();
    private final List<String> readers = new ArrayList<>();
    private final int stateCount = random.nextInt(1, 6);
    private final boolean arithmetic = random.nextBoolean();
    private int failures;

    String write(String name) {
      if (parameters.size() == 2 && parameters.getFirst().equals(parameters.getLast())) {
        parameters.removeLast();
      }
      Collections.shuffle(parameters, random);
      events.forEach((event, fields) -> {
        if (parameters.stream().anyMatch(fields::containsKey)) {
          usable.add(event);
        }
        if (fields.keySet().containsAll(parameters) && random.nextInt(4) == 0) {
          readers.add(event);
        }
      });
      StringBuilder text = new StringBuilder();
      text.append("rule %s per %s {\n".formatted(name, String.join(", ", parameters)));
      for (int i = random.nextInt(-1, 3); i > 0; i--) {
        FieldType type = random.nextBoolean() ? FieldType.INT : pick(List.of(FieldType.values()));
        variables.put("v" + i, type);
        String initial = new RandomExpressions(random, Map.of(), false).literal(type);
        text.append("  var v%d: %s = %s\n".formatted(i, spell(type), initial));
      }
      for (int state = 0; state < stateCount; state++) {
        text.append("  state s").append(state).append(" {\n");
        for (int i = random.nextInt(state == 0 ? 1 : 0, 5); i > 0; i--) {
          text.append("    ").append(onLine()).append('\n');
        }
        if (state > 0 && random.nextInt(4) > 0) {
          text.append(afterLines());
        }
        text.append("  }\n");
      }
      return text.append("}\n").toString();
    }

    private String onLine() {
      List<String> named =
          random.nextInt(4) == 0
              ? List.of(pick(usable), pick(usable)).stream().distinct().toList()
              : List.of(pick(usable));
      Map<String, FieldType> names = new LinkedHashMap<>(fieldsOf(named.getFirst()));
      names.keySet().retainAll(fieldsOf(named.getLast()).keySet());
      names.putAll(variables);
      boolean reads = named.stream().anyMatch(readers::contains);
      RandomExpressions expressions = new RandomExpressions(random, names, arithmetic && !reads);
      String guard = random.nextInt(3) == 0 ? " if " + expressions.of(FieldType.BOOL, 1) : "";
      String effects = reads ? fail() : effects(expressions, random.nextInt(4) > 0);
      return "on " + String.join(" or ", named) + guard + effects;
    }

    private String afterLines() {
      RandomExpressions expressions = new RandomExpressions(random, variables, arithmetic);
      String head = "    after " + tickMs * random.nextInt(1, 13) + "ms";
      StringBuilder lines = new StringBuilder();
      while (!variables.isEmpty() && random.nextInt(3) == 0) {
        lines.append(head).append(" if ").append(expressions.of(FieldType.BOOL, 1));
        lines.append(effects(expressions, true)).append('\n');
      }
      return lines.append(head).append(effects(expressions, true)).append('\n').toString();
    }

    private String effects(RandomExpressions expressions, boolean arrow) {
      StringJoiner sets = new StringJoiner(", ", " set ", "").setEmptyValue("");
      variables.forEach((name, type) -> {
        if (random.nextInt(3) == 0) {
          boolean counts = type == FieldType.INT && random.nextInt(3) == 0;
          sets.add(name + " = " + (counts ? name + " + 1" : expressions.of(type, 1)));
        }
      });
      String target = random.nextInt(4) == 0 ? "done" : "s" + random.nextInt(stateCount);
      return sets + (random.nextInt(3) == 0 ? fail() : "") + (arrow ? " -> " + target : "");
    }

    private String fail() {
      return " fail \"f" + failures++ + "\"";
    }

    private Map<String, FieldType> fieldsOf(String event) {
      return events.getOrDefault(event, Map.of());
    }
  }
}
