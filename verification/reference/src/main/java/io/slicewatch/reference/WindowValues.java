package io.slicewatch.reference;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Works out windows by going through all the events that they have ever had, at every step. */
final class WindowValues {
  private static final BigDecimal GREATEST_DECIMAL = new BigDecimal("999999999999.999999");

  private record Entry(String window, Map<String, String> binding, long timeNs, BigDecimal value) {}

  private final List<Entry> entries = new ArrayList<>();

  void addAll(WindowValues other) {
    entries.addAll(other.entries);
  }

  /** Whether one of a binding's windows held an event from before a time, at that time. */
  boolean heldAny(Rule rule, Map<String, String> binding, long timeNs) {
    return rule.windows().stream()
        .anyMatch(window ->
            entries.stream()
                .anyMatch(entry ->
                    entry.window.equals(window.name())
                        && entry.binding.equals(binding)
                        && entry.timeNs < timeNs
                        && timeNs - entry.timeNs <= window.durationNs()));
  }

  /** Forgets the entries that no step after a time can read. */
  void forget(Rule rule, long timeNs) {
    for (Window window : rule.windows()) {
      entries.removeIf(entry ->
          entry.window.equals(window.name()) && timeNs - entry.timeNs >= window.durationNs());
    }
  }

  /** The order in which events entered makes no difference to any later value. */
  Map<?, Long> state() {
    return entries.stream().collect(groupingBy(entry -> entry, counting()));
  }

  /** Enters an event in its windows, and returns its fields with the values of all windows. */
  Map<String, Object> take(Rule rule, TraceEvent event, Trigger trigger) {
    if (rule.windows().isEmpty()) {
      return event.fields();
    }
    Map<String, Object> fields = new HashMap<>(event.fields());
    Evaluator own = new Evaluator(event.fields(), List.of(), event.timeNs());
    for (Window window : rule.windows()) {
      for (Window.Feed feed : window.feeds()) {
        if (feed.trigger().equals(trigger)
            && (feed.condition() == null || own.holds(feed.condition()))) {
          BigDecimal value =
              feed.field() == null ? BigDecimal.ONE : new BigDecimal(own.text(feed.field()));
          entries.add(new Entry(window.name(), event.binding(trigger), event.timeNs(), value));
        }
      }
      Stream<BigDecimal> values =
          entries.stream()
              .filter(entry ->
                  entry.window.equals(window.name())
                      && entry.binding.equals(event.binding(trigger)))
              .filter(entry -> event.timeNs() - entry.timeNs <= window.durationNs())
              .map(Entry::value);
      Optional<BigDecimal> result =
          switch (window.kind()) {
            case COUNT, SUM -> Optional.of(values.reduce(BigDecimal.ZERO, BigDecimal::add));
            case MIN -> values.min(Comparator.naturalOrder());
            case MAX -> values.max(Comparator.naturalOrder());
          };
      result.ifPresent(exact -> put(window, exact, fields));
    }
    return fields;
  }

  private static void put(Window window, BigDecimal exact, Map<String, Object> fields) {
    boolean isInt = window.type() == FieldType.INT;
    BigDecimal fitting =
        isInt
            ? exact.min(BigDecimal.valueOf(Long.MAX_VALUE)).max(BigDecimal.valueOf(Long.MIN_VALUE))
            : exact.min(GREATEST_DECIMAL).max(GREATEST_DECIMAL.negate());
    fields.put(window.name(), isInt ? (Object) fitting.longValueExact() : fitting);
    fields.put(window.excess().name(), exact.subtract(fitting));
  }
}
