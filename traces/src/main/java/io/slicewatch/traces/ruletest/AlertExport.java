package io.slicewatch.traces.ruletest;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Writes a violation as a test that plays its evidence again.
 *
 * <p>Evidence is an instance's last few steps, and not all of them have their fields. Where the
 * start is missing, the test first takes the shortest way to the state in which the evidence
 * begins. Where a value is missing, it puts a zero and says so. Such a test may need editing before
 * it passes, so the caller should run it.
 */
public final class AlertExport {
  private final RuleSet ruleSet;
  private final Rule rule;
  private final Map<String, String> binding = new LinkedHashMap<>();
  private final TimeParser times = new TimeParser(TraceOptions.DEFAULT);
  private final StringBuilder steps = new StringBuilder();
  private long nowNs;

  private AlertExport(RuleSet ruleSet, Rule rule) {
    this.ruleSet = ruleSet;
    this.rule = rule;
  }

  /**
   * Returns the test for a verdict in JSON.
   *
   * @throws IllegalArgumentException if it is no violation of one of these rules
   */
  public static String toTest(JsonNode verdict, RuleSet rules) {
    String name = verdict.path("rule").asString("");
    if (!verdict.path("verdict").asString("").equals("violation")) {
      throw new IllegalArgumentException("only a violation can be exported");
    }
    Rule rule =
        rules
            .rule(name)
            .or(() -> rules.rule(TeamNames.shortName(name)))
            .orElseThrow(() -> new IllegalArgumentException("there is no rule '" + name + "'"));
    return new AlertExport(rules, rule).write(verdict);
  }

  private String write(JsonNode verdict) {
    verdict.path("binding").forEachEntry((name, key) -> binding.put(name, key.asString("")));
    JsonNode evidence = verdict.path("evidence");
    JsonNode first = evidence.isEmpty() ? verdict : evidence.get(0);
    long startNs = timeNs(first);
    nowNs = startNs;
    for (Trigger trigger : pathTo(first.path("from").asString(""))) {
      event(trigger, evidence.path(-1), "not in the evidence: it leads to where that starts");
    }
    for (JsonNode entry : evidence) {
      Trigger trigger = triggerOf(entry);
      if (trigger != null) {
        waitUntil(timeNs(entry));
        event(
            trigger,
            entry.path("fields"),
            "from " + RuleText.quote(entry.path("source").asString("")));
      }
    }
    waitUntil(timeNs(verdict));
    String message = verdict.path("message").asString("");
    return "test %s for %s at \"%s\" {\n%s  %s\n}\n"
        .formatted(
            RuleText.quote("alert " + verdict.path("id").asString("")),
            TeamNames.shortName(rule.name()),
            Instant.EPOCH.plusNanos(startNs),
            steps,
            ScriptRunner.expect(true, TeamNames.shortName(rule.name()), binding, message));
  }

  private long timeNs(JsonNode entry) {
    return times.parse(entry.path("time").asString(""));
  }

  private void waitUntil(long timeNs) {
    if (timeNs > nowNs) {
      steps.append("  wait ").append(RuleText.duration(timeNs - nowNs)).append('\n');
      nowNs = timeNs;
    }
  }

  /** The trigger that makes an entry's move, or else any of its event's. Null for a deadline. */
  private @Nullable Trigger triggerOf(JsonNode entry) {
    String event = entry.path("event").asString("");
    for (State state : rule.states()) {
      for (Transition line : state.on()) {
        boolean moves =
            state.name().equals(entry.path("from").asString(""))
                && line.target() >= 0
                && rule.states().get(line.target()).name().equals(entry.path("to").asString(""));
        for (Trigger trigger : moves ? line.triggers() : List.<Trigger>of()) {
          if (trigger.event().equals(event)) {
            return trigger;
          }
        }
      }
    }
    return rule.triggers().stream().filter(t -> t.event().equals(event)).findFirst().orElse(null);
  }

  /** The fewest events that lead from the first state to another, whatever the guards say. */
  private List<Trigger> pathTo(String stateName) {
    Map<Integer, List<Trigger>> paths = new HashMap<>(Map.of(0, List.of()));
    ArrayDeque<Integer> waiting = new ArrayDeque<>(List.of(0));
    while (!waiting.isEmpty()) {
      int state = waiting.remove();
      List<Trigger> path = paths.getOrDefault(state, List.of());
      if (rule.states().get(state).name().equals(stateName)) {
        return path;
      }
      for (Transition line : rule.states().get(state).on()) {
        if (line.target() >= 0 && !paths.containsKey(line.target())) {
          List<Trigger> longer = new ArrayList<>(path);
          longer.add(line.triggers().getFirst());
          paths.put(line.target(), longer);
          waiting.add(line.target());
        }
      }
    }
    return List.of();
  }

  private void event(Trigger trigger, JsonNode fields, String note) {
    Map<String, String> known = new HashMap<>();
    trigger
        .fieldByParameter()
        .forEach((parameter, field) -> known.put(field, binding.getOrDefault(parameter, "any")));
    fields.forEachEntry((field, value) -> known.put(field, value.asString("")));
    Set<String> needed = NeededFields.fields(List.of(rule), ruleSet.event(trigger.event()));
    StringJoiner values = new StringJoiner(", ", "(", ")");
    StringJoiner unknown = new StringJoiner(", ", "; fill in ", "").setEmptyValue("");
    for (EventSchema.Field field : ruleSet.event(trigger.event()).declaredFields()) {
      String value = known.get(field.name());
      if (value == null && needed.contains(field.name())) {
        unknown.add(field.name());
        value = placeholder(field.type());
      }
      if (value != null) {
        boolean quoted = field.type() == FieldType.KEY || field.type() == FieldType.TEXT;
        values.add(field.name() + " = " + (quoted ? RuleText.quote(value) : value));
      }
    }
    steps.append("  ").append(trigger.event()).append(values);
    steps.append("  # ").append(note).append(unknown).append('\n');
  }

  private static String placeholder(FieldType type) {
    return switch (type) {
      case KEY, TEXT -> "unknown";
      case INT, DECIMAL -> "0";
      case BOOL -> "false";
    };
  }
}
