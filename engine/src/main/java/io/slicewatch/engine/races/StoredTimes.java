package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.ast.ClockUse;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Remembers which bindings may hold a badly timed event's {@code time} in a variable, as a sliding
 * window does. A later guard on the time since then is off by that event's error too.
 *
 * <p>Most events are within {@link #USUAL_ERROR_NS}, which every inexact event allows for. A worse
 * one is remembered for as long as the rule's durations add up to. An exact event learns of usual
 * errors from the instance. If a duration or a deadline is computed, any event learns of any error
 * from there.
 */
final class StoredTimes {
  static final int USUAL_ERROR_NS = 1 << 22;

  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;
  private static final byte[] NO_ENTRIES = {};
  private static final long DAY_NS = 86_400_000_000_000L;

  private final RuleVersion rule;
  private final SpillingMap map;
  private final BitSet storing = new BitSet();

  /** The triggers that can start a timer and leave an older time in a deadline's variable. */
  private final BitSet startingFromOld;

  private final long memoryNs;
  private final boolean keepsErrors;

  private final BitSet storingInPlace;

  /** Whether a state can be entered with a deadline that counts from an earlier step's time. */
  private final boolean decidesDeadlines;

  /**
   * The map holds, for each error that a binding has stored, the last time that it did, and the
   * last before that stretch. An interrupted rule's failures are judged after all of it has been
   * noted.
   */
  StoredTimes(RuleVersion rule, SpillingMap map) {
    this.rule = rule;
    this.map = map;
    Rule text = rule.written();
    List<Transition> lines = text.states().stream().flatMap(s -> s.on().stream()).toList();
    this.startingFromOld = startingFromOld(text);
    this.decidesDeadlines = decidesDeadlines(text);
    this.keepsErrors = keepsErrors(text);
    this.storingInPlace = storingInPlace(text);
    long totalNs =
        parts(text).stream()
            .filter(StoredTimes::isDuration)
            .mapToLong(part -> Math.abs(((Expr.IntLiteral) part).value()))
            .distinct()
            .reduce(0, Times::plus);
    List<State> timed = text.states().stream().filter(state -> state.deadline() != null).toList();
    boolean timersStore =
        timed.stream().flatMap(state -> state.after().stream()).anyMatch(Transition::storesTime);
    long spanNs = timersStore ? Times.plus(totalNs, waitsNs(timed)) : totalNs;
    this.memoryNs =
        Math.max(keepsErrors ? DAY_NS : 0, Times.plus(spanNs, 2 * Protocol.MAX_ERROR_NS));
    ClockUse clock = new ClockUse(text);
    boolean testsTime = lines.stream().anyMatch(on -> clock.hasTest(on.guard()));
    for (Transition line : testsTime || decidesDeadlines ? lines : List.<Transition>of()) {
      boolean startsTimer = line.target() >= 0 && timed.contains(text.states().get(line.target()));
      if (line.storesTime() || (timersStore && startsTimer)) {
        line.triggers().forEach(trigger -> storing.set(text.triggers().indexOf(trigger)));
      }
    }
  }

  /** The sum of some states' waits, of which a computed one counts as a day. */
  private static long waitsNs(List<State> timed) {
    return timed.stream()
        .mapToLong(
            state -> state.deadline() instanceof Deadline.After after ? after.durationNs() : DAY_NS)
        .reduce(0, Times::plus);
  }

  static BitSet startingFromOld(Rule text) {
    Set<Expr> times = timesInDeadlines(text);
    BitSet triggers = new BitSet();
    boolean decides = decidesDeadlines(text);
    // A timer with a fixed wait may lead to one that is computed.
    timerStarts(text)
        .filter(line -> decides && keepsAny(line, List.copyOf(times), times))
        .flatMap(line -> line.triggers().stream())
        .forEach(trigger -> triggers.set(text.triggers().indexOf(trigger)));
    return triggers;
  }

  private static boolean decidesDeadlines(Rule text) {
    Set<Expr> times = timesInDeadlines(text);
    return timerStarts(text)
        .anyMatch(line -> keepsAny(line, deadlineOf(text.states().get(line.target())), times));
  }

  private static Stream<Transition> timerStarts(Rule text) {
    return text.states().stream()
        .flatMap(state -> state.transitions().stream())
        .filter(line -> line.target() >= 0 && text.states().get(line.target()).deadline() != null);
  }

  /** The triggers that can store a deadline's time while another timer goes on running. */
  static BitSet storingInPlace(Rule text) {
    Set<Expr> times = timesInDeadlines(text);
    BitSet triggers = new BitSet();
    text.states().stream()
        .filter(state -> state.after().stream().anyMatch(line -> line.target() >= 0))
        .flatMap(state -> state.on().stream())
        .filter(line ->
            line.target() == Line.STAY
                && line.assignments().stream().anyMatch(set -> times.contains(set.variable())))
        .flatMap(line -> line.triggers().stream())
        .forEach(trigger -> triggers.set(text.triggers().indexOf(trigger)));
    return triggers;
  }

  /** The parts of a state's computed deadline. */
  private static List<Expr> deadlineOf(State state) {
    List<Expr> parts = new ArrayList<>();
    if (state.deadline() instanceof Deadline.At at) {
      at.timeNs().forEach(parts::add);
    }
    return parts;
  }

  /** The variables that hold a step's time, and that some state's deadline counts from. */
  private static Set<Expr> timesInDeadlines(Rule text) {
    Set<Expr> times =
        text.states().stream()
            .flatMap(state -> state.transitions().stream())
            .flatMap(line -> line.assignments().stream())
            .filter(set -> Formulas.reads(set.value(), Expr.Time.class))
            .map(Transition.Assignment::variable)
            .collect(Collectors.toCollection(HashSet::new));
    times.retainAll(text.states().stream().flatMap(state -> deadlineOf(state).stream()).toList());
    return times;
  }

  /** Whether a line leaves one of some variables as it was. */
  private static boolean keepsAny(Transition line, List<Expr> parts, Set<Expr> times) {
    return parts.stream()
        .filter(times::contains)
        .anyMatch(
            time -> line.assignments().stream().noneMatch(set -> set.variable().equals(time)));
  }

  private static boolean isDuration(Expr part) {
    return part instanceof Expr.IntLiteral literal && literal.isDuration();
  }

  private static List<Expr> parts(Rule text) {
    List<Expr> parts = new ArrayList<>();
    text.states()
        .forEach(state -> state.transitions().forEach(line -> line.forEachExpr(parts::add)));
    text.states().forEach(state -> parts.addAll(deadlineOf(state)));
    return parts;
  }

  /** Whether a stored time starts a deadline, or may outlast the sum of the written durations. */
  static boolean keepsErrors(Rule text) {
    List<Transition.Assignment> sets =
        text.states().stream()
            .flatMap(state -> state.transitions().stream())
            .flatMap(line -> line.assignments().stream())
            .toList();
    Set<Expr> times = new HashSet<>(Set.of(new Expr.Time()));
    for (int known = 0; known < times.size(); ) {
      known = times.size();
      sets.stream()
          .filter(set -> Formulas.reads(set.value(), times::contains))
          .forEach(set -> times.add(set.variable()));
    }
    Predicate<Expr> isStored = part -> part instanceof Expr.VariableRef && times.contains(part);
    Predicate<Expr> isData =
        part ->
            part instanceof Expr.FieldRef
                || part instanceof Expr.Round
                || (part instanceof Expr.VariableRef && !times.contains(part))
                || (part instanceof Expr.Binary product
                    && product.operator() == Expr.Operator.MULTIPLY);
    return decidesDeadlines(text)
        || new ClockUse(text).weighsVariables()
        || parts(text).stream().noneMatch(StoredTimes::isDuration)
        || sets.stream()
            .anyMatch(
                set -> Expr.hasArithmetic(set.value()) && Formulas.reads(set.value(), isStored))
        || parts(text).stream()
            .anyMatch(part ->
                part instanceof Expr.Binary pair
                    && pair.left().type() != FieldType.BOOL
                    && Formulas.reads(pair, times::contains)
                    && Formulas.reads(pair, isData));
  }

  /** Whether events with an error must be {@linkplain #note noted}. */
  boolean notes(int errorNs) {
    return errorNs > USUAL_ERROR_NS && !keepsErrors && isNeeded();
  }

  /** No event after a cut meets a time that was stored before the one that this returns. */
  long oldestNs(long cutNs) {
    return keepsErrors ? Long.MIN_VALUE : Times.plus(cutNs, -memoryNs);
  }

  /**
   * Whether an event may leave a deadline less exact than its row knows.
   *
   * @param worstErrorNs that of any stored time
   */
  boolean mayWidenDeadline(int trigger, int errorNs, int worstErrorNs) {
    return decidesDeadlines
        && ((startingFromOld.get(trigger) && errorNs < worstErrorNs)
            || (storingInPlace.get(trigger) && errorNs > 0));
  }

  boolean decidesDeadlines() {
    return decidesDeadlines;
  }

  /** Whether an event with exactly this binding has stored one. */
  boolean has(Binding binding) {
    return map.has(binding);
  }

  boolean isNeeded() {
    return !storing.isEmpty();
  }

  /** Takes note of the events of a stretch that the rule's rows have been given. */
  void note(EngineCore engine, EventBlock block, SliceReplay.Stretch stretch) {
    List<Binding> bindings = new ArrayList<>();
    List<Integer> events = new ArrayList<>();
    List<Route> routes =
        rule.routes().stream().filter(each -> storing.get(each.trigger())).toList();
    for (int event = 0; event < block.size(); event++) {
      for (Route route : routes) {
        Binding binding =
            isNoted(route, block, event, stretch) ? Binding.of(route, block, event) : null;
        if (binding != null && engine.range().overlaps(binding.range(engine.program(), rule))) {
          bindings.add(binding);
          events.add(event);
        }
      }
    }
    map.forEachWarmed(
        bindings,
        i -> {
          int errorNs = ErrorGrade.errorNs(block.errorGrade(events.get(i)));
          note(bindings.get(i), errorNs, block.timeNs(events.get(i)), stretch.cutNs());
        });
  }

  private boolean isNoted(Route route, EventBlock block, int event, SliceReplay.Stretch stretch) {
    return route.type().index() == block.type(event)
        && stretch.holds(block.timeNs(event))
        && route.appliesAt(block.timeNs(event))
        && notes(ErrorGrade.errorNs(block.errorGrade(event)))
        && !block.isOutOfPlace(event);
  }

  private void note(Binding binding, int errorNs, long timeNs, long cutNs) {
    byte[] stored = Objects.requireNonNullElse(map.get(binding), NO_ENTRIES);
    ByteBuffer out = ByteBuffer.allocate(stored.length + ENTRY_BYTES);
    long oldNs = Long.MIN_VALUE;
    long lastNs = timeNs;
    for (ByteBuffer in = ByteBuffer.wrap(stored); in.hasRemaining(); ) {
      int otherErrorNs = in.getInt();
      long otherNs = in.getLong();
      if (otherErrorNs != errorNs) {
        out.putInt(otherErrorNs).putLong(otherNs);
      } else if (otherNs <= cutNs) {
        oldNs = Math.max(oldNs, otherNs);
      } else {
        lastNs = Math.max(lastNs, otherNs);
      }
    }
    if (oldNs != Long.MIN_VALUE) {
      out.putInt(errorNs).putLong(oldNs);
    }
    out.putInt(errorNs).putLong(lastNs);
    map.put(binding, Arrays.copyOf(out.array(), out.position()), Times.plus(lastNs, memoryNs));
  }

  /** Returns a binding's events, each with the worst error of a time that it may meet. */
  List<SliceEvent> mark(Binding binding, List<SliceEvent> events, long cutNs) {
    if (!isNeeded()) {
      return events;
    }
    List<int[]> byLevel =
        Arrays.stream(rule.levels())
            .mapToObj(level -> errorsNs(binding, level & binding.mask(), events, cutNs))
            .toList();
    List<SliceEvent> marked = new ArrayList<>(events);
    for (int i = 0; i < marked.size(); i++) {
      int index = i;
      SliceEvent event = marked.get(index);
      if (byLevel.getLast()[index] > 0) {
        List<Integer> errorsNs = byLevel.stream().map(level -> level[index]).toList();
        marked.set(index, event.meeting(new StoredErrors(errorsNs)));
      }
    }
    return marked;
  }

  /** That error for each event, in the instance that has only some of the binding's keys. */
  private int[] errorsNs(Binding binding, int keys, List<SliceEvent> events, long cutNs) {
    Map<Integer, Long> lastNsByError = new TreeMap<>();
    rule.routes().stream()
        .mapToInt(Route::mask)
        .filter(mask -> map.size() > 0 && (mask & ~keys) == 0)
        .distinct()
        .forEach(mask -> read(binding.project(mask), cutNs, lastNsByError));
    int[] worstNs = new int[events.size()];
    for (int i = 0; i < worstNs.length; i++) {
      SliceEvent event = events.get(i);
      for (Map.Entry<Integer, Long> stored : lastNsByError.entrySet()) {
        worstNs[i] =
            Times.plus(stored.getValue(), memoryNs) > event.timeNs() ? stored.getKey() : worstNs[i];
      }
      if (notes(event.errorNs())
          && storing.get(event.trigger())
          && (event.route().mask() & ~keys) == 0) {
        lastNsByError.merge(event.errorNs(), event.timeNs(), Math::max);
      }
    }
    return worstNs;
  }

  private void read(Binding binding, long untilNs, Map<Integer, Long> lastNsByError) {
    byte[] bytes = map.get(binding);
    for (ByteBuffer in = ByteBuffer.wrap(bytes == null ? new byte[0] : bytes);
        in.hasRemaining(); ) {
      int errorNs = in.getInt();
      long lastNs = in.getLong();
      if (lastNs <= untilNs) {
        lastNsByError.merge(errorNs, lastNs, Math::max);
      }
    }
  }

  /** Forgets what no event after a cut can meet. */
  void forget(long cutNs) {
    for (long byNs = Long.MIN_VALUE; byNs < cutNs && map.size() > 0; ) {
      List<Binding> due = new ArrayList<>();
      byNs = map.forEachDue(byNs, cutNs, due::add);
      map.forEachWarmed(due, i -> map.remove(due.get(i)));
    }
    map.trim();
  }
}
