package io.slicewatch.reference;

import static io.slicewatch.reference.UncertainSlice.END_NS;
import static io.slicewatch.reference.UncertainSlice.START_NS;
import static io.slicewatch.reference.UncertainSlice.STEP_NS;
import static io.slicewatch.reference.UncertainSlice.TICK_NS;

import io.slicewatch.reference.UncertainSlice.Event;
import io.slicewatch.reference.UncertainSlice.Gap;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.RuleException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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

  /** Rules with up to two limits, which an edit can adjust. */
  private static final List<String> LIMITED =
      List.of(
          "var t: int = 0 state s { on a if n > %d fail \"large\" on a set t = t + n"
              + " on b if n > t + %d set t = t - n fail \"short\" on b set t = t - n }",
          "var t: int = 0 state s { on a if n > %d fail \"large\" on a set t = t + n on b if t < %d fail \"short\" }",
          "var t: int = 0 state s { on a if n > %d and t + n > %d fail \"over\" on a set t = t + n on b -> done }",
          "state s { on a if n > %d fail \"large\" on a -> t } state t { on b if n < %d fail \"small\" on b -> done after 20s fail \"t\" -> done }",
          "window w = count(a if n > 1) in any 40s state s { on a if n > %d and w > %d fail \"many\" }",
          "window w = sum(a.n) in any 30s state s { on a or b if n > %d and w > %d fail \"much\" -> t } state t { after 20s -> done }");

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

  /**
   * A small machine that reads windows, looked-up fields or both. Some of its events have an {@code
   * if}.
   */
  public RuleSet indirect(boolean hasWindows, boolean hasLookups) {
    RuleSet rules = firstThatCompiles(() -> indirectText(hasWindows, hasLookups));
    return rules.rules().getFirst().lookups().isEmpty() == hasLookups
        ? indirect(hasWindows, hasLookups)
        : rules;
  }

  /** A machine with a parent, and an event that has only the child's key. */
  public RuleSet machineWithStray() {
    RuleSet rules =
        firstThatCompiles(() -> machineText().replace("event c(k: key, j", "event c(j"));
    Rule rule = rules.rules().getFirst();
    return rule.levels().length > 1 && rule.eventNames().contains("c") ? rules : machineWithStray();
  }

  /** One of {@link RandomRules}, which use the whole language. */
  public RuleSet anyRule() {
    return firstThatCompiles(() -> new RandomRules(random, TICK_NS).file(1));
  }

  /** A slice of one of some rules, with at least two events. */
  public UncertainSlice slice(RuleSet candidates, Mishap mishap, int mostEvents) {
    Rule rule = pick(candidates.rules());
    RuleSet rules = candidates.withRules(List.of(rule));
    List<String> types = rule.eventNames();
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
    return new UncertainSlice(rules, events, gaps, null);
  }

  /** A slice of a rule with limits, which an edit adjusts between two of its ticks. */
  public UncertainSlice adjustedSlice(Mishap mishap, int mostEvents) {
    String text =
        "event a(k: key, n: int) event b(k: key, n: int) rule r per k { " + pick(LIMITED) + " }";
    Supplier<RuleSet> texts =
        () -> RuleSet.compile(text.formatted(random.nextInt(4), random.nextInt(4)));
    UncertainSlice plain = slice(texts.get(), mishap, mostEvents);
    long atNs = START_NS + random.nextInt(5) * TICK_NS + TICK_NS / 4;
    return new UncertainSlice(
        plain.rules(), plain.events(), plain.gaps(), new UncertainSlice.Edit(texts.get(), atNs));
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

  private String indirectText(boolean hasWindows, boolean hasLookups) {
    StringBuilder text = new StringBuilder(indirectEvents(hasLookups));
    boolean hasParent = random.nextInt(5) == 0;
    text.append(hasParent ? "rule r per k, u {" : "rule r per u {");
    List<String> terms = new ArrayList<>(List.of("n"));
    if (random.nextInt(4) == 0) {
      text.append(" var v: int = 0");
      terms.add("v");
    }
    for (int i = hasWindows ? pick(List.of(1, 1, 2)) : 0; i > 0; i--) {
      String kind =
          pick(List.of("count(%s%s)", "count(%s%s)", "sum(%s.n%s)", "max(%s.n%s)", "min(%s.n%s)"));
      String name = (kind.startsWith("m") ? "extreme" : "w") + i;
      text.append(
          " window %s = %s in any %d0s"
              .formatted(
                  name,
                  kind.formatted(pick(List.of("a", "a", "b")), pick(List.of("", "", " if n > 1"))),
                  random.nextInt(1, 5)));
      terms.addAll(List.of(name, name, name));
    }
    int states = random.nextInt(1, 4);
    for (int state = 0; state < states; state++) {
      text.append("\n  state s").append(state).append(" {");
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        String type = pick(List.of("a", "a", "b", hasParent ? "p" : "c"));
        String term = hasLookups && type.equals("a") && random.nextInt(3) == 0 ? "m" : pick(terms);
        text.append(" on ").append(type).append(random.nextInt(3) == 0 ? "" : test(term));
        text.append(
            terms.contains("v") ? pick(List.of("", " set v = v + n", " set v = " + term)) : "");
        text.append(random.nextInt(5) < 2 ? " fail \"f\"" : "");
        text.append(random.nextBoolean() ? "" : arrow(states));
      }
      if (state > 0 && random.nextInt(6) > 0) {
        text.append(" after ").append(random.nextInt(1, 4)).append("0s");
        text.append(random.nextBoolean() ? " fail \"t\"" : "").append(" -> done");
      }
      text.append(" }");
    }
    return text + "\n}";
  }

  /**
   * With look-ups, {@code a} takes its key and {@code m} from {@code o}, perhaps by way of {@code
   * b}.
   */
  private String indirectEvents(boolean hasLookups) {
    Supplier<String> condition = () -> pick(List.of("", "", "", " if n > 0"));
    Supplier<String> plain = () -> "(k: key, u: key, n: int)" + condition.get();
    UnaryOperator<String> asking =
        origin ->
            "(k: key, n: int)%s with u, n as m from last %s by k within %d0s"
                .formatted(condition.get(), origin, random.nextInt(2, 9));
    return "event p(k: key, n: int) event o%s event a%s event b%s event c%s\n"
        .formatted(
            plain.get(),
            hasLookups ? asking.apply(pick(List.of("o", "o", "b"))) : plain.get(),
            hasLookups && random.nextInt(3) == 0 ? asking.apply("o") : plain.get(),
            plain.get());
  }

  private String test(String term) {
    String presence = term.startsWith("extreme") ? "has(" + term + ") and " : "";
    return " if "
        + presence
        + term
        + pick(List.of(" > ", " > ", " < ", " == "))
        + random.nextInt(3);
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
