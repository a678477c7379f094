package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.UncertainTrace.time;

import io.slicewatch.engine.judge.Fact;
import io.slicewatch.engine.judge.FailedStep;
import io.slicewatch.engine.judge.KeyHistory;
import io.slicewatch.engine.judge.Machine;
import io.slicewatch.engine.judge.Outlook;
import io.slicewatch.engine.judge.Range;
import io.slicewatch.engine.judge.Unknown;
import io.slicewatch.engine.races.PossibleMatches.Fields;
import io.slicewatch.engine.races.PossibleMatches.NoValue;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.reference.UncertainSlice;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.EventSchema.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives the one judge a binding's slice, as an engine would. The reference interpreter stands for
 * the rows, which say which steps fail. Nothing here sees the fields of a dropped event.
 */
final class JudgedSlice {
  /** No trace starts this long before its first event or gap. */
  private static final long LEAD_NS = 10_000_000_000L;

  final UncertainTrace trace;
  final Map<String, String> binding;
  final Machine machine;
  final long startNs;
  final List<Unknown> gaps = new ArrayList<>();
  final List<Fact> facts = new ArrayList<>();

  /** The event of each fact. */
  final List<Stamped> events = new ArrayList<>();

  /** In order, the steps that fail in the rows, or in rows that take the dropped events too. */
  final List<FailedStep> failures;

  /** By index in the trace, how many facts there are up to and including that event. */
  private final int[] factsThrough;

  JudgedSlice(UncertainTrace trace, Map<String, String> binding, boolean isRemembered) {
    this.trace = trace;
    this.binding = binding;
    Rule rule = trace.rule();
    int mask =
        binding.keySet().stream().mapToInt(name -> 1 << rule.parameters().indexOf(name)).sum();
    this.machine = new Machine(rule, mask, trace.edits(), isRemembered);
    this.factsThrough = new int[trace.events().size()];
    PossibleMatches matches = new PossibleMatches(trace);
    for (int i = 0; i < factsThrough.length; i++) {
      add(trace.events().get(i), matches.of(i));
      factsThrough[i] = facts.size();
    }
    for (UncertainSlice.Gap gap : trace.gaps()) {
      long triggers =
          Arrays.stream(machine.triggersOf(gap.types())).mapToLong(each -> 1L << each).sum();
      gaps.add(new Unknown(triggers, time(gap), true));
    }
    this.startNs =
        gaps.stream()
                .mapToLong(gap -> gap.time().low())
                .reduce(trace.events().getFirst().timeNs(), Math::min)
            - LEAD_NS;
    this.failures = failures(false);
    List<FailedStep> withDrops = trace.dropped().isEmpty() ? new ArrayList<>() : failures(true);
    failures.forEach(withDrops::remove);
    failures.addAll(withDrops);
    failures.sort(
        Comparator.comparingLong(FailedStep::stampNs).thenComparingLong(FailedStep::events));
  }

  private void add(Stamped event, Set<Fields> possible) {
    String type = event.event().type();
    List<String> lookedUp = trace.rule().lookedUpFields(type).stream().map(Field::name).toList();
    int[] triggers = {};
    List<Fact.Choice> choices = new ArrayList<>();
    boolean isOptional = false;
    for (Fields fields : possible) {
      Map<String, Object> values = fields.values();
      int[] own =
          Arrays.stream(machine.triggersOf(List.of(type)))
              .filter(each -> mayBind(each, values))
              .toArray();
      boolean isSeen =
          own.length > 0
              && lookedUp.stream().noneMatch(name -> values.get(name) == NoValue.MISSING);
      isOptional |=
          !isSeen
              || lookedUp.stream()
                  .anyMatch(
                      name -> binding.containsKey(name) && values.get(name) == NoValue.UNKNOWN);
      if (isSeen) {
        triggers = own;
        choices.add(
            new Fact.Choice(machine.fields(field -> valueOf(field, values)), fields.isLost()));
      }
    }
    if (!choices.isEmpty()) {
      events.add(event);
      facts.add(
          new Fact(
              triggers,
              choices,
              isOptional,
              event.timeNs(),
              time(event),
              event.incarnation(),
              event.after().giver(),
              event.tagNs()));
    }
  }

  private boolean mayBind(int trigger, Map<String, Object> values) {
    return trace.rule().triggers().get(trigger).fieldByParameter().entrySet().stream()
        .allMatch(bound ->
            values.get(bound.getValue()) == NoValue.UNKNOWN
                || Objects.equals(binding.get(bound.getKey()), values.get(bound.getValue())));
  }

  private static @Nullable Object valueOf(Field field, Map<String, Object> values) {
    Object value = values.get(field.name());
    if (value == null && field.isPresence()) {
      Object declared = values.get(field.declaredName());
      return declared instanceof NoValue ? null : declared != null;
    }
    return value instanceof NoValue ? null : value;
  }

  private List<FailedStep> failures(boolean withDrops) {
    Interpreter rows = trace.rows(binding);
    List<FailedStep> steps = new ArrayList<>();
    List<Integer> indexes = new ArrayList<>();
    List<TraceEvent> given = new ArrayList<>();
    for (int i = 0; i < factsThrough.length; i++) {
      Stamped event = trace.events().get(i);
      if (withDrops || !trace.dropped().contains(event)) {
        indexes.add(i);
        given.add(trace.dropped().contains(event) ? filled(event.event()) : event.event());
      }
    }
    List<TraceEvent> joined = LookupValues.addTo(given, trace.rules());
    for (int i = 0; i < joined.size(); i++) {
      Stamped event = trace.events().get(indexes.get(i));
      failuresIn(rows, () -> rows.advance(event.timeNs() - 1))
          .forEach(ns -> steps.add(deadline(ns)));
      TraceEvent next = joined.get(i);
      if (!Interpreter.failsItsCondition(trace.rules(), next)) {
        for (long timeNs : failuresIn(rows, () -> rows.apply(next))) {
          if (!trace.dropped().contains(event)) {
            steps.add(new FailedStep(factsThrough[indexes.get(i)], false, timeNs, time(event)));
          }
        }
      }
    }
    failuresIn(rows, () -> rows.advance(trace.endNs())).forEach(ns -> steps.add(deadline(ns)));
    return steps;
  }

  /** If a failure is certain, any values of the lost fields lead to one. */
  private TraceEvent filled(TraceEvent dropped) {
    Map<String, Object> fields = new HashMap<>();
    for (Field field : trace.rules().event(dropped.type()).fields()) {
      fields.put(
          field.name(),
          switch (field.type()) {
            case KEY -> dropped.fields().getOrDefault(field.name(), "any");
            case TEXT -> "any";
            case INT -> 1L;
            case DECIMAL -> BigDecimal.ONE;
            case BOOL -> true;
          });
    }
    return TraceEvent.of(dropped.type(), dropped.source(), dropped.timeNs(), fields);
  }

  private List<Long> failuresIn(Interpreter rows, Runnable steps) {
    int known = rows.findings().size();
    steps.run();
    return rows.findings().stream()
        .skip(known)
        .filter(finding -> finding.isViolation() && finding.binding().equals(binding))
        .map(finding -> finding.timeNs())
        .toList();
  }

  /** A deadline has the worst bound of the events before it. */
  private FailedStep deadline(long timeNs) {
    List<Stamped> before = events.stream().filter(event -> event.timeNs() <= timeNs).toList();
    long errorNs =
        before.stream()
            .mapToLong(event -> Math.max(event.earlyNs(), event.lateNs()))
            .max()
            .orElse(0);
    return new FailedStep(
        before.size(), true, timeNs, new Range(timeNs - errorNs, timeNs + errorNs));
  }

  /**
   * The times of the violations, if the whole slice is remembered, and folded at random or never.
   */
  List<Long> violationsNs(@Nullable RandomGenerator folds) {
    return violationsNs(Outlook.unseen(machine, startNs), 0, failures, folds);
  }

  /** Judges some of the failures, given what the binding may be before one of the facts. */
  List<Long> violationsNs(
      Outlook start, int firstFact, List<FailedStep> steps, @Nullable RandomGenerator folds) {
    KeyHistory history = new KeyHistory(start);
    facts.stream().skip(firstFact).forEach(history::add);
    List<Long> violationsNs = new ArrayList<>();
    for (int i = 0; i < steps.size(); i++) {
      FailedStep step = steps.get(i);
      long beforeNs =
          steps.stream().skip(i).mapToLong(each -> each.time().low()).min().orElseThrow();
      if (folds != null) {
        history.fold(gaps, folds.nextBoolean() ? beforeNs : folds.nextLong(startNs, beforeNs));
      }
      if (history.judge(
          new FailedStep(step.events() - firstFact, step.isDeadline(), step.stampNs(), step.time()),
          gaps)) {
        violationsNs.add(step.stampNs());
      }
    }
    return violationsNs;
  }
}
