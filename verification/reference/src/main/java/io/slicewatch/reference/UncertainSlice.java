package io.slicewatch.reference;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.wire.EventSchema;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that a checker is told about one binding: its events, each with an error bound, and the gaps.
 *
 * <p>Times lie on a grid, so that {@link EveryHistory} can try them all. Each is a whole number of
 * <em>ticks</em> after the start, give or take a few <em>steps</em>, which are far shorter. The
 * rule's durations are whole ticks.
 *
 * @param rules has one rule
 * @param events in the trace's order
 */
public record UncertainSlice(
    RuleSet rules, List<Event> events, List<Gap> gaps, @Nullable Edit edit) {
  public static final long START_NS = 1_800_000_000_000_000_000L;
  public static final long TICK_NS = 10_000_000_000L;
  public static final int STEP_NS = 10_000_000;

  /** No bound reaches a further step from its tick than this. */
  public static final int MOST_STEPS = 4;

  public static final long END_NS = START_NS + 24 * TICK_NS + TICK_NS / 4;

  /** How many values a field may have. */
  static final int VALUES = 6;

  /**
   * The only key that may differ from the binding's, so that a look-up has a choice of bindings.
   */
  static final String VARIED_KEY = "u";

  private static final String KEY = "k";
  private static final List<Long> NUMBERS = List.of(0L, 1L, 2L, 3L, -9L, 9L);
  private static final List<String> TEXTS = List.of("", "x", "0", "é", KEY, "y");

  /**
   * An event that happened within a bound of its time. Of a dropped one only the keys are known.
   */
  public record Event(TraceEvent stamped, int boundNs, boolean isDropped) {
    long earliestNs() {
      return stamped.timeNs() - boundNs;
    }

    long latestNs() {
      return stamped.timeNs() + boundNs;
    }
  }

  /** A stretch, with both its ends, that may hold any events of some types. */
  public record Gap(List<String> types, long fromNs, long untilNs) {
    public boolean staysOpen() {
      return untilNs >= END_NS;
    }
  }

  /** An adjustment of the rule's limits, at a time that no bound reaches. */
  public record Edit(RuleSet rules, long atNs) {}

  public Rule rule() {
    return rules.rules().getFirst();
  }

  public Map<String, String> binding() {
    return rule().parameters().stream().collect(Collectors.toMap(name -> name, _ -> KEY));
  }

  /** The fields of an event of the binding, given which of its values each has. */
  static Map<String, Object> fields(EventSchema schema, IntSupplier choices) {
    Map<String, Object> fields = new TreeMap<>();
    for (EventSchema.Field field : schema.fields()) {
      int choice = choices.getAsInt();
      fields.put(
          field.name(),
          switch (field.type()) {
            case KEY -> field.name().equals(VARIED_KEY) && choice % 3 == 2 ? "another" : KEY;
            case TEXT -> TEXTS.get(choice);
            case INT -> NUMBERS.get(choice);
            case DECIMAL -> BigDecimal.valueOf(NUMBERS.get(choice));
            case BOOL -> choice % 2 == 0;
          });
    }
    return fields;
  }

  /** A time in milliseconds from the start, as {@link #toString} shows it. */
  public static long ms(long timeNs) {
    return (timeNs - START_NS) / 1_000_000;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(rule().text());
    rule()
        .lookups()
        .forEach(lookup -> text.append("\n  " + lookup.event() + " " + RuleText.lookup(lookup)));
    rule().conditions().keySet().forEach(event -> text.append("\n  " + event + " has an `if`"));
    if (edit != null) {
      text.append(
          "%n  from %d ms: %s".formatted(ms(edit.atNs), edit.rules.rules().getFirst().text()));
    }
    for (Event event : events) {
      TraceEvent stamped = event.stamped;
      text.append(
          "%n  %d ms +-%d %s%s from %s%s"
              .formatted(
                  ms(stamped.timeNs()),
                  event.boundNs / 1_000_000,
                  stamped.type(),
                  stamped.fields(),
                  stamped.source(),
                  event.isDropped ? ", dropped" : ""));
    }
    for (Gap gap : gaps) {
      text.append(
          "%n  gap of %s, %d to %d ms".formatted(gap.types, ms(gap.fromNs), ms(gap.untilNs)));
    }
    return text.toString();
  }
}
