package io.slicewatch.simulator.oracle;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the steps of one slice at which a window's value may be a range: an event that could be in
 * it was lost, races with the step, or lies within the bounds of its far end. Only there may a
 * failure of every order be a suspect, since a range is wider than what the orders give.
 */
final class UnsureWindows {
  private final Rule rule;
  private final Map<String, String> binding;
  private final List<TrueEvent> slice;
  private final List<TrueEvent> readers = new ArrayList<>();
  private final List<TrueEvent> unsure = new ArrayList<>();

  UnsureWindows(Rule rule, Map<String, String> binding, List<TrueEvent> slice) {
    this.rule = rule;
    this.binding = binding;
    this.slice = slice;
    for (int step = 0; step < slice.size() && !rule.windows().isEmpty(); step++) {
      if (linesFromFirstRead(slice.get(step)).findAny().isPresent()) {
        readers.add(slice.get(step));
        if (isUnsure(step)) {
          unsure.add(slice.get(step));
        }
      }
    }
  }

  /** Whether the rule remembers nothing but its windows, so that doubt ends with their reach. */
  boolean areAllThatIsKept() {
    return !rule.windows().isEmpty()
        && rule.states().stream()
            .flatMap(state -> state.on().stream())
            .noneMatch(UnsureWindows::writes);
  }

  /** The earliest time at which a range can have decided what became of the instance. */
  long firstSteeredNs() {
    return unsure.stream()
        .filter(event -> linesFromFirstRead(event).anyMatch(UnsureWindows::writes))
        .mapToLong(TrueEvent::earliestNs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The earliest time at which a sum overflows only if an event at its window's far end is inside,
   * or a divisor may be 0. The clocks allow that, and the instance then has no more failures, but
   * no order shows it.
   */
  long firstFrozenByAnEdgeNs() {
    return unsure.stream()
        .filter(reader ->
            rule.windows().stream()
                .anyMatch(each -> edgeMayOverflow(each, reader) || mayDivideByZero(each, reader)))
        .mapToLong(TrueEvent::earliestNs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean edgeMayOverflow(Window window, TrueEvent reader) {
    if (window.kind() != Window.Kind.SUM
        || linesFromFirstRead(reader).noneMatch(line -> reads(line, window))) {
      return false;
    }
    BigDecimal sure = BigDecimal.ZERO;
    List<BigDecimal> atEdge = new ArrayList<>();
    for (TrueEvent event : slice.subList(0, slice.indexOf(reader) + 1)) {
      for (Window.Feed feed : window.feeds()) {
        Object value = event.fields().get(Objects.requireNonNull(feed.field()).name());
        if (!(value instanceof Number) || !reaches(event, feed.trigger())) {
          continue;
        }
        BigDecimal amount = new BigDecimal(value.toString());
        if (event.equals(reader) || event.earliestNs() >= reader.latestNs() - window.durationNs()) {
          sure = sure.add(amount);
        } else if (event.latestNs() >= reader.earliestNs() - window.durationNs()) {
          atEdge.add(amount);
        }
      }
    }
    BigDecimal most = atEdge.stream().filter(n -> n.signum() > 0).reduce(sure, BigDecimal::add);
    BigDecimal least = atEdge.stream().filter(n -> n.signum() < 0).reduce(sure, BigDecimal::add);
    return !atEdge.isEmpty() && !(fits(most, window) && fits(least, window));
  }

  private boolean mayDivideByZero(Window window, TrueEvent reader) {
    if (linesFromFirstRead(reader).noneMatch(window::isInDivisorOf)) {
      return false;
    }
    BigDecimal least = BigDecimal.ZERO;
    BigDecimal most = BigDecimal.ZERO;
    int step = slice.indexOf(reader);
    for (int other = 0; other < slice.size(); other++) {
      TrueEvent event = slice.get(other);
      boolean mayBeInside =
          event.latestNs() >= reader.earliestNs() - window.durationNs()
              && event.earliestNs() <= reader.latestNs();
      boolean isInside =
          other == step
              || (other < step
                  && event.isAccepted()
                  && !race(step, other)
                  && event.earliestNs() >= reader.latestNs() - window.durationNs());
      for (Window.Feed feed : window.feeds()) {
        Object value = feed.field() == null ? 1 : event.fields().get(feed.field().name());
        if (mayBeInside && value instanceof Number && reaches(event, feed.trigger())) {
          BigDecimal amount = new BigDecimal(value.toString());
          boolean isSure = isInside && feed.condition() == null && !window.kind().mayBeAbsent();
          least = isSure || amount.signum() < 0 ? least.add(amount) : least;
          most = isSure || amount.signum() > 0 ? most.add(amount) : most;
        }
      }
    }
    return least.signum() <= 0 && most.signum() >= 0;
  }

  private static boolean fits(BigDecimal total, Window window) {
    return window.type() == FieldType.INT
        ? total.toBigInteger().bitLength() < Long.SIZE
        : total.abs().compareTo(BigDecimal.valueOf(Values.MAX_MILLIONTHS, Values.DECIMAL_PLACES))
            <= 0;
  }

  /**
   * Whether a failure may be a suspect, because its step is unsure or, if the rule has instances,
   * races with a later one that reads a window.
   *
   * @param step null for a deadline
   * @param latestNs the last moment at which it may have come
   */
  boolean excuses(@Nullable TrueEvent step, long earliestNs, long latestNs) {
    return unsure.contains(step)
        || (!areAllThatIsKept()
            && readers.stream()
                .filter(other -> other.earliestNs() < latestNs && earliestNs < other.latestNs())
                .anyMatch(
                    other -> step == null || race(slice.indexOf(step), slice.indexOf(other))));
  }

  private boolean isUnsure(int step) {
    TrueEvent reader = slice.get(step);
    for (Window window : rule.windows()) {
      for (int other = 0; other < slice.size(); other++) {
        TrueEvent event = slice.get(other);
        boolean mayBeInside =
            event.latestNs() >= reader.earliestNs() - window.durationNs()
                && event.earliestNs() <= reader.latestNs();
        if (other != step
            && mayBeInside
            && window.feeds().stream().anyMatch(feed -> reaches(event, feed.trigger()))
            && (!event.isAccepted()
                || race(step, other)
                || event.earliestNs() < reader.latestNs() - window.durationNs())) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean race(int one, int other) {
    return !slice.get(Math.min(one, other)).plainlyPrecedes(slice.get(Math.max(one, other)));
  }

  private boolean reaches(TrueEvent event, Trigger trigger) {
    return event.reaches(trigger) && event.at(0).binding(trigger).equals(binding);
  }

  /** In each state, an event's lines from the first that reads a window on. */
  private Stream<Transition> linesFromFirstRead(TrueEvent event) {
    return rule.triggers().stream()
        .filter(trigger -> reaches(event, trigger))
        .flatMap(trigger ->
            rule.states().stream()
                .flatMap(state ->
                    state.on().stream()
                        .filter(line -> line.triggers().contains(trigger))
                        .dropWhile(line -> !readsWindow(line))));
  }

  private boolean readsWindow(Transition line) {
    return rule.windows().stream().anyMatch(window -> reads(line, window));
  }

  private static boolean reads(Transition line, Window window) {
    return window.isReadIn(line.guard())
        || line.assignments().stream().anyMatch(set -> window.isReadIn(set.value()));
  }

  private static boolean writes(Transition line) {
    return line.target() != Transition.STAY || !line.assignments().isEmpty();
  }
}
