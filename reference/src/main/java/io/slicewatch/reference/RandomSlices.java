package io.slicewatch.reference;

import static io.slicewatch.reference.UncertainSlice.END_NS;
import static io.slicewatch.reference.UncertainSlice.START_NS;
import static io.slicewatch.reference.UncertainSlice.STEP_NS;
import static io.slicewatch.reference.UncertainSlice.TICK_NS;

import io.slicewatch.reference.UncertainSlice.Event;
import io.slicewatch.reference.UncertainSlice.Gap;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.syntax.RuleException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws small rules, and {@link UncertainSlice}s of them that are short enough for brute force. */
public final class RandomSlices {
  /** What makes a slice uncertain. */
  public enum Mishap {
    RACES,
    DROPS,
    CLOSED_GAPS,
    OPEN_GAP,
    /** Races, drops and closed gaps. */
    ALL
  }

  /** Bounds and gaps reach so far past the grid, so that no true time is at the very end of one. */
  private static final int MARGIN_NS = 1_000_000;

  private static final List<String> FORMS =
      List.of(
          "expect a followed by b within 30s",
          "expect a followed by b or c within 30s, never both for 80s",
          "expect never both a and b within 50s",
          "expect b only after a within 30s",
          "expect no b after a until c",
          "expect a at most once",
          "expect a at most 2 times",
          "expect a at most 2 times in any 40s",
          "expect a every 30s until b",
          "var t: int = 0 state s { on a if t + n > 3 fail \"over\" on a set t = t + n on b -> done }",
          "var t: int = 0 state s { on a if n < t fail \"stale\" on a set t = n }");

  private final RandomGenerator random;

  public RandomSlices(RandomGenerator random) {
    this.random = random;
  }

  /** A one-line form, a running total, or a number that must not fall. */
  public RuleSet form() {
    return RuleSet.compile(
        "event a(k: key, n: int) event b(k: key) event c(k: key) rule r per k { %s }"
            .formatted(pick(FORMS)));
  }

  /** Two to four states, with a parent in half the rules and a variable in a third. */
  public RuleSet machine() {
    return firstThatCompiles(this::machineText);
  }

  /** One of {@link RandomRules}, which use the whole language. */
  public RuleSet anyRule() {
    return firstThatCompiles(() -> new RandomRules(random, TICK_NS).file(1));
  }

  /** A slice of one of some rules, with at least two events. */
  public UncertainSlice slice(RuleSet candidates, Mishap mishap, int mostEvents) {
    Rule rule = pick(candidates.rules());
    RuleSet rules = candidates.withRules(List.of(rule));
    List<String> types = rule.triggers().stream().map(Trigger::event).distinct().toList();
    boolean races = mishap == Mishap.RACES || mishap == Mishap.ALL;
    int dropsInEight = mishap == Mishap.DROPS ? 2 : mishap == Mishap.ALL ? 1 : 0;
    List<Event> events = new ArrayList<>();
    for (long timeNs : timesNs(random.nextInt(2, mostEvents + 1), races)) {
      String type = pick(types);
      Map<String, Object> fields =
          UncertainSlice.fields(rules.event(type), () -> random.nextInt(4));
      events.add(
          new Event(
              TraceEvent.of(type, "s" + random.nextInt(4), timeNs, fields),
              races ? random.nextInt(3) * STEP_NS + MARGIN_NS : 0,
              random.nextInt(8) < dropsInEight));
    }
    List<Gap> gaps =
        switch (mishap) {
          case RACES, DROPS -> List.of();
          case OPEN_GAP -> List.of(gap(types, near(1), END_NS));
          case CLOSED_GAPS, ALL ->
              Stream.generate(() -> closedGap(types)).limit(random.nextInt(1, 3)).toList();
        };
    return new UncertainSlice(rules, events, gaps);
  }

  private Set<Long> timesNs(int count, boolean areCrowded) {
    Set<Long> timesNs = new TreeSet<>();
    for (int tick = random.nextInt(1, 5); timesNs.size() < count; ) {
      timesNs.add(near(tick));
      tick += random.nextInt(areCrowded ? 2 : 5) == 0 ? 0 : random.nextInt(1, 4);
    }
    return timesNs;
  }

  private Gap closedGap(List<String> types) {
    int tick = random.nextInt(1, 12);
    long fromNs = near(tick);
    return gap(types, fromNs, Math.max(fromNs, near(tick + random.nextInt(3))));
  }

  private Gap gap(List<String> types, long fromNs, long untilNs) {
    List<String> hidden =
        Stream.generate(() -> pick(types)).limit(random.nextInt(1, 3)).distinct().sorted().toList();
    return new Gap(hidden, fromNs - MARGIN_NS, untilNs + MARGIN_NS);
  }

  private long near(int tick) {
    return START_NS + tick * TICK_NS + random.nextLong(-2, 3) * STEP_NS;
  }

  private static RuleSet firstThatCompiles(Supplier<String> texts) {
    try {
      return RuleSet.compile(texts.get());
    } catch (RuleException refused) {
      return firstThatCompiles(texts);
    }
  }

  private String machineText() {
    String keys = random.nextBoolean() ? "k: key" : "k: key, j: key";
    boolean hasVariable = random.nextInt(3) == 0;
    int states = random.nextInt(2, 5);
    StringBuilder text = new StringBuilder("event p(k: key, n: int)\n");
    for (String type : List.of("a", "b", "c")) {
      text.append("event %s(%s, n: int)\n".formatted(type, keys));
    }
    text.append("rule r per ").append(keys.replace(": key", "")).append(" {");
    text.append(hasVariable ? " var v: int = 0" : "");
    for (int state = 0; state < states; state++) {
      text.append("\n  state s").append(state).append(" {");
      for (String type : List.of("a", "b", "c", "p")) {
        if (random.nextBoolean()) {
          text.append(" on ").append(type).append(hasVariable ? guardAndAssignment() : "");
          text.append(random.nextInt(state == 0 ? 8 : 3) == 0 ? " fail \"f\"" : "");
          text.append(random.nextInt(4) == 0 ? "" : arrow(states));
        }
      }
      if (state > 0 && random.nextInt(4) > 0) {
        text.append(" after ").append(random.nextInt(1, 6)).append("0s");
        text.append(random.nextBoolean() ? " fail \"t\"" : "").append(arrow(states));
      }
      text.append(" }");
    }
    return text + "\n}";
  }

  private String guardAndAssignment() {
    return pick(List.of("", "", "", " if n > v", " if n == v", " if v > 1"))
        + pick(List.of("", "", " set v = n", " set v = v + 1"));
  }

  private String arrow(int states) {
    int target = random.nextInt(1, states + 1);
    return target == states ? " -> done" : " -> s" + target;
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
