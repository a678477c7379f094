package io.slicewatch.engine.judge;

import io.slicewatch.engine.Times;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one binding's events have put in one window, and the range of its value at a step. All
 * possibilities share it, as they would share an engine's log of the window.
 */
final class WindowEntries {
  /** Tells which of the slice's events a history has had, by their numbers. */
  record Progress(LongPredicate hasSurely, LongPredicate mayHave) {}

  /** What one event enters through one trigger. It is sure if it does so with every choice. */
  private record Entry(long event, int trigger, Range time, Range value, boolean isSure) {}

  private final Machine machine;
  private final Window window;
  private final List<Entry> entries = new ArrayList<>();
  private long feeders;

  WindowEntries(Machine machine, Window window) {
    this.machine = machine;
    this.window = window;
    for (Window.Feed feed : window.feeds()) {
      feeders |= 1L << machine.rule.triggers().indexOf(feed.trigger());
    }
  }

  int size() {
    return entries.size();
  }

  void add(long number, Fact event) {
    for (int trigger : event.triggers()) {
      Entry entry =
          entry(
              number,
              trigger,
              event.time(),
              event.choices().stream().map(Fact.Choice::fields).toList(),
              !event.isOptional());
      if (entry != null) {
        entries.add(entry);
      }
    }
  }

  private @Nullable Entry entry(
      long number, int trigger, Range time, List<long[]> choices, boolean isSure) {
    Window.Feed feed = window.feedOf(machine.trigger(trigger));
    if (feed == null) {
      return null;
    }
    RangeEvaluator values = new RangeEvaluator(machine, time, true);
    Expr test = feed.condition();
    Expr field = feed.field();
    boolean mayBeLeftOut =
        !isSure || (test != null && !values.assume(test, false, choices).isEmpty());
    return (test == null ? choices : values.assume(test, true, choices))
        .stream()
            .map(scope -> field == null ? Range.of(1) : values.value(field, scope))
            .reduce(Range::hull)
            .map(value -> new Entry(number, trigger, time, value, !mayBeLeftOut))
            .orElse(null);
  }

  void forgetBefore(long timeNs) {
    entries.removeIf(entry -> entry.time.high() < Times.plus(timeNs, -window.durationNs()));
  }

  /**
   * Writes the window's value into the fields of a step.
   *
   * @param event the step's number, or -1 if it is unknown
   * @param turns its triggers so far, of which the last is the step's
   */
  void read(long[] fields, long event, int[] turns, Range time, Progress past, List<Unknown> gaps) {
    Range farEnd = time.plus(-window.durationNs());
    Total total = new Total();
    for (Entry entry : entries) {
      if (entry.event != event
          && entry.time.high() >= farEnd.low()
          && past.mayHave.test(entry.event)) {
        boolean isBefore = past.hasSurely.test(entry.event) || entry.time.high() < time.low();
        total.add(entry.value, entry.isSure && isBefore && entry.time.low() >= farEnd.high());
      }
    }
    for (int trigger : turns) {
      Entry own = entry(event, trigger, time, List.of(fields), true);
      if (own != null) {
        total.add(own.value, own.isSure);
      }
    }
    for (Unknown gap : gaps) {
      if ((gap.triggers() & feeders) != 0 && gap.time().meets(farEnd.hull(time))) {
        boolean counts = window.kind() == Window.Kind.COUNT;
        total.add(counts ? new Range(0, Long.MAX_VALUE) : Machine.any(window.type()), false);
      }
    }
    total.put(fields);
  }

  private final class Total {
    /** For a min or a max, over the sure entries. Otherwise the range of the sum. */
    private long low = window.kind().mayBeAbsent() ? Long.MIN_VALUE : 0;

    private long high = window.kind().mayBeAbsent() ? Long.MAX_VALUE : 0;
    private @Nullable Range hull;
    private boolean isPresent;
    private boolean mayNotFit;

    void add(Range value, boolean isSure) {
      hull = hull == null ? value : hull.hull(value);
      isPresent |= isSure;
      switch (window.kind()) {
        case MIN -> high = isSure ? Math.min(high, value.high()) : high;
        case MAX -> low = isSure ? Math.max(low, value.low()) : low;
        case COUNT, SUM -> {
          // An end that has stopped stays there.
          Range added = isSure ? value : value.hull(Range.of(0));
          low = added.low() == Long.MIN_VALUE ? Long.MIN_VALUE : Times.plus(low, added.low());
          high = added.high() == Long.MAX_VALUE ? Long.MAX_VALUE : Times.plus(high, added.high());
          mayNotFit |= low == Long.MAX_VALUE || high == Long.MIN_VALUE;
        }
      }
    }

    void put(long[] fields) {
      Range any = Machine.any(window.type());
      Range value = new Range(low, high);
      Range second;
      if (window.kind().mayBeAbsent()) {
        value = hull == null ? any : hull.within(low, high);
        second = new Range(isPresent ? 1 : 0, hull == null ? 0 : 1);
      } else {
        // A line reads the sum plus its excess, so it overflows if that may be other than 0.
        value = mayNotFit || !any.meets(value) ? any : value.within(any.low(), any.high());
        second =
            mayNotFit
                ? any
                : new Range(low > any.low() ? 0 : any.low(), high < any.high() ? 0 : any.high());
      }
      value.put(fields, machine.indexOf(new Expr.FieldRef(window.name(), window.type())));
      if (window.kind() != Window.Kind.COUNT) {
        second.put(fields, machine.indexOf(Machine.reference(window.fields().getLast())));
      }
    }
  }
}
