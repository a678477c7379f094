package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Instance;
import io.slicewatch.rules.ast.ClockUse;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What reasoning about gaps needs to know of a rule's text. */
public final class RuleShape {
  /** A time by which everything that can happen to an instance may have. */
  private static final long FAR_NS = Long.MAX_VALUE / 2;

  final RuleVersion version;
  final int[] levels;
  final World fresh;
  final RepeatedAssignments repeatedAssignments;
  final Anything anything;
  final RequiredPredecessors requiredPredecessors;

  /**
   * The triggers that can change an instance or a window. Missing any other event causes no doubt.
   */
  final int[] writers;

  /** The masks of the triggers, once each. */
  final int[] masks;

  /** Those that lack a parameter. */
  final int[] partMasks;

  /**
   * Whether a binding with no instance can fail, so that it is worth noting when one has ended. Its
   * mark, if it has one, is then always of its last step.
   */
  final boolean marksEveryEnd;

  /** Whether no instance ever ends, and no running total is ever set afresh. */
  final boolean keepsTotals;

  /** Whether a line or a deadline computes with the time. */
  final boolean readsTime;

  /** Whether a guard does. */
  final boolean testsTime;

  final ClockUse clock;

  /** Whether a line that fails may leave its instance alive. */
  final boolean mayOutliveFailure;

  /** The bits of the types that have a line with a {@code fail} and no arrow. */
  final long typesFailingInPlace;

  /** Where only a {@link QuietKeys} can end doubt, how long that takes. Otherwise it is never. */
  final long quietNs;

  /** See {@link LastEvents}. */
  final long memoryNs;

  final boolean staysInFirstState;

  private final List<Route> mintingRoutes;
  private final int[] maskByTrigger;
  private final long[] bitByTrigger;
  private final BitSet fieldReaders = new BitSet();
  private final List<Integer> scopes = new ArrayList<>();
  private final long[] staysNs;
  private final Arrows allArrows;
  private final Arrows timerArrows;
  private final long longestStayNs;
  private final long lifetimeNs;
  private final long quietLifetimeNs;
  private @Nullable Long savingTypes;
  private final Map<Long, Arrows> arrows = new HashMap<>();
  private final Map<Long, Boolean> freezes = new HashMap<>();
  private final Map<Boolean, States> states = new HashMap<>();
  private final Map<Integer, Long> lifeAfterPartNs = new HashMap<>();
  private final Map<RuleVersion, RuleShape> earlier = new HashMap<>();

  public RuleShape(RuleVersion version) {
    Rule rule = version.rule();
    this.version = version;
    this.levels = version.levels();
    this.repeatedAssignments = new RepeatedAssignments(rule);
    Value[] initial =
        rule.variables().stream().map(v -> Value.of(v.initial())).toArray(Value[]::new);
    this.fresh = new World(0, initial, World.NO_DEADLINE, null);
    List<String> names = version.eventNames();
    this.maskByTrigger = rule.triggers().stream().mapToInt(rule::mask).toArray();
    this.bitByTrigger =
        rule.triggers().stream().mapToLong(t -> 1L << names.indexOf(t.event())).toArray();
    this.masks = Arrays.stream(maskByTrigger).distinct().toArray();
    IntStream feeders =
        IntStream.range(0, maskByTrigger.length)
            .filter(t -> rule.feedsWindow(rule.triggers().get(t)));
    this.writers =
        IntStream.concat(triggersWith(RuleShape::writes), feeders).sorted().distinct().toArray();
    triggersWith(Line::readsFields).forEach(fieldReaders::set);
    List<Transition> all = rule.states().stream().flatMap(s -> s.transitions().stream()).toList();
    List<Expr> parts = new ArrayList<>();
    all.stream()
        .flatMap(line -> Stream.ofNullable(line.guard()))
        .forEach(guard -> guard.forEach(parts::add));
    this.testsTime = parts.stream().anyMatch(Expr.Time.class::isInstance);
    this.clock = new ClockUse(version.written());
    all.forEach(line -> line.forEachExpr(parts::add));
    this.readsTime =
        parts.stream().anyMatch(Expr.Time.class::isInstance)
            || IntStream.range(0, version.stateCount())
                .anyMatch(s -> version.timer(s).isComputed());
    this.mayOutliveFailure =
        all.stream().anyMatch(line -> line.failure() != null && line.target() != Transition.DONE);
    this.typesFailingInPlace = typeBits(triggersWith(l -> l.fails() && l.target() == Line.STAY));
    chooseScopes();
    this.partMasks = Arrays.stream(masks).filter(mask -> mask != version.fullMask()).toArray();
    this.mintingRoutes = version.routes().stream().filter(route -> mintedMask(route) != 0).toList();
    this.keepsTotals =
        !repeatedAssignments.resetsATotal()
            && !mayEnd(Step.TIMER)
            && Arrays.stream(writers).noneMatch(this::mayEnd);
    this.staysNs = StateWaits.longestNs(rule);
    this.allArrows = new Arrows(version, staysNs, _ -> true);
    this.timerArrows = new Arrows(version, staysNs, _ -> false);
    this.staysInFirstState = setsInPlace(0) || allArrows.enters(0);
    this.longestStayNs =
        IntStream.range(0, version.stateCount())
            .mapToLong(state -> version.timer(state).durationNs())
            .max()
            .orElse(0);
    this.anything = new Anything(this);
    this.marksEveryEnd =
        isFlat()
            && Arrays.stream(writers).allMatch(this::isFull)
            && triggersWith(line -> line.state() == 0 && line.fails()).findAny().isPresent();
    this.requiredPredecessors = new RequiredPredecessors(this);
    this.lifetimeNs = longestLifeNs(arrows(Cause.ALL_TYPES));
    this.quietLifetimeNs = longestLifeNs(arrows(0));
    this.quietNs = quietLifetimeNs == Timer.NEVER ? longestLifeNs(timerArrows) : Timer.NEVER;
    this.memoryNs = LastEvents.memoryNs(this);
  }

  /**
   * Extends the levels to a longer chain. Events that can do more than end an instance come first,
   * since an instance that nobody saw may be absent anyway.
   */
  private void chooseScopes() {
    Arrays.stream(levels).forEach(scopes::add);
    Set<Integer> moving =
        triggersWith(Line::keepsCopy).mapToObj(this::mask).collect(Collectors.toSet());
    Comparator<Integer> byWorth =
        Comparator.<Integer, Boolean>comparing(mask -> !moving.contains(mask))
            .thenComparingInt(mask -> -version.layout().prefixLength(mask));
    for (int mask : Arrays.stream(masks).boxed().sorted(byWorth).toList()) {
      if (scopes.stream()
          .allMatch(other -> other != mask && (inside(mask, other) || inside(other, mask)))) {
        scopes.add(mask);
      }
    }
    scopes.sort(Comparator.reverseOrder());
  }

  static boolean inside(int inner, int outer) {
    return (inner & ~outer) == 0;
  }

  /**
   * The masks, largest first, of the events that are followed exactly even for instances that may
   * not exist. They form a chain. An event with any other mask is a <em>stray</em>.
   */
  List<Integer> scopes() {
    return scopes;
  }

  boolean isScope(int mask) {
    return mask == 0 || mask == levels[levels.length - 1] || scopes.contains(mask);
  }

  /** Returns the index of the level with this mask, or -1. */
  int levelOf(int mask) {
    return Math.max(-1, Arrays.binarySearch(levels, mask));
  }

  int mask(int trigger) {
    return maskByTrigger[trigger];
  }

  /** One bit for each event type. Past 64 types some share a bit, which only adds doubt. */
  long typeBit(int trigger) {
    return bitByTrigger[trigger];
  }

  /** Returns the bits of those of these event types that can change an instance or a match. */
  long writerBits(Collection<String> types) {
    long bits = version.written().originBits(types);
    for (int trigger : writers) {
      bits |= types.contains(version.rule().triggers().get(trigger).event()) ? typeBit(trigger) : 0;
    }
    return bits;
  }

  int[] writersOf(long types) {
    return Arrays.stream(writers).filter(trigger -> (typeBit(trigger) & types) != 0).toArray();
  }

  /** The bits of the types that must be allowed for inside a gap. */
  long hiddenBy(Gap gap) {
    return unsettlesOrder(gap) ? Cause.ALL_TYPES : writerBits(gap.types());
  }

  /** Whether accepted events may have happened at any moment of a gap, in any order. */
  public static boolean unsettlesOrder(Gap gap) {
    return gap.reason() == Gap.Reason.DELAYED || gap.reason() == Gap.Reason.CLOCK || gap.isLocal();
  }

  /** Whether the events that a gap may have moved change no instance. */
  boolean onlyMovesReaders(Gap gap) {
    return (gap.reason() == Gap.Reason.DELAYED || gap.reason() == Gap.Reason.CLOCK)
        && writerBits(gap.types()) == 0;
  }

  boolean isWriter(int trigger) {
    return Arrays.binarySearch(writers, trigger) >= 0;
  }

  /**
   * Whether worlds count the failures of a trigger, or of deadlines. An event that changes nothing
   * may be judged by another shard. With variables, a message could show values that no filling
   * has.
   */
  boolean countsFailures(int trigger) {
    return version.variables().count() == 0
        && !version.hasWindowsOrLookups()
        && (trigger == Step.TIMER || isWriter(trigger));
  }

  boolean readsFields(int trigger) {
    return fieldReaders.get(trigger);
  }

  Line[] lines(int trigger, int state) {
    return trigger == Step.TIMER
        ? version.timer(state).lines()
        : version.route(trigger).lines(state);
  }

  /** Returns the lines that a copy for a whole binding may take. */
  Line[] copyLines(int trigger) {
    return isFlat() ? lines(trigger, 0) : allLines(trigger);
  }

  /** Whether only whole bindings have instances. */
  boolean isFlat() {
    return levels.length == 1;
  }

  /** Whether an instance is just a state and the time of its entry, and has no parent. */
  boolean isBareMachine() {
    return isFlat() && version.variables().count() == 0 && !readsTime;
  }

  /** Returns the bits of the writers that lack a parameter, and so reach instances unseen. */
  long partialTypes() {
    return typeBits(Arrays.stream(writers).filter(trigger -> !isFull(trigger)));
  }

  /** Whether a trigger binds every parameter. */
  boolean isFull(int trigger) {
    return mask(trigger) == version.fullMask();
  }

  /** Whether some scope of a flat rule lies strictly between a mask and the whole. */
  boolean hasScopeBetween(int mask) {
    return isFlat()
        && scopes.stream()
            .anyMatch(scope -> scope != mask && scope != levels[0] && inside(mask, scope));
  }

  /**
   * Returns the state in which a trigger starts an instance, if the rule is flat and has no
   * variables, and that is all the trigger ever does. Otherwise returns {@link World#ABSENT}.
   */
  int onlyStarts(int trigger) {
    Line[] lines = allLines(trigger);
    boolean isPlain = isFlat() && version.variables().count() == 0 && !allArrows.enters(0);
    return isPlain
            && lines.length == 1
            && lines[0].state() == 0
            && lines[0].source().guard() == null
        ? Math.max(lines[0].target(), World.ABSENT)
        : World.ABSENT;
  }

  /** Whether events of some types, and all that create instances, only start one in a state. */
  boolean onlyStartIn(int state, long types) {
    return Arrays.stream(writers)
        .filter(
            each -> (typeBit(each) & types) != 0 || states(false).changed(States.ABSENT, each) != 0)
        .allMatch(each -> onlyStarts(each) == state);
  }

  /** Whether a row of a flat rule has had no step that it remembers, but the one that made it. */
  boolean hasOnlyOpened(Instance.Story story) {
    return isFlat()
        && !staysInFirstState
        && story.enteredNs() == story.openedNs()
        && story.enteredFrom() == 0
        && story.changedNs() == Instance.Story.NO_TIME;
  }

  /**
   * Returns the bits of the types that always end an instance in a state, or put off its deadline.
   */
  long typesThatStopTimer(int state) {
    long types = 0;
    for (int trigger : writers) {
      Line[] lines = lines(trigger, state);
      int target =
          lines.length == 0 || lines[0].source().guard() != null ? Line.STAY : lines[0].target();
      boolean stops =
          target == Line.DONE
              || (target >= 0
                  && !version.timer(target).isComputed()
                  && staysNs[target] > staysNs[state]);
      types |= stops && !lines[0].fails() ? typeBit(trigger) : 0;
    }
    return types;
  }

  boolean mayEnd(int trigger) {
    return IntStream.range(0, version.stateCount()).anyMatch(state -> mayEnd(trigger, state));
  }

  boolean mayEnd(int trigger, int state) {
    for (Line line : lines(trigger, state)) {
      if (line.target() == Line.DONE) {
        return true;
      }
    }
    return false;
  }

  /** Whether a state has a line that sets variables and has no arrow. */
  boolean setsInPlace(int state) {
    return Arrays.stream(writers)
        .mapToObj(trigger -> lines(trigger, state))
        .flatMap(Arrays::stream)
        .anyMatch(line -> line.sets() && line.target() == Line.STAY);
  }

  /** Whether steps of any kind can lead from a state back to it. */
  boolean loops(int state) {
    return allArrows.loops(state);
  }

  /** Whether timers and events that lack a parameter can. */
  boolean loopsByPartialEvents(int state) {
    return arrows(0).loops(state);
  }

  boolean loopsByTimers(int state) {
    return timerArrows.loops(state);
  }

  /** Returns the longest that an instance lives after entering a state. */
  long lifeNs(int state) {
    return allArrows.lifeNs(state);
  }

  /** Does the same if its only events are of some types, or lack a parameter. */
  long lifeNs(int state, long types) {
    return arrows(types).lifeNs(state);
  }

  /** The same for each of many states. */
  IntToLongFunction livesNs(long types) {
    return arrows(types)::lifeNs;
  }

  /** Returns the longest that any instance lives, or {@link Timer#NEVER}. */
  long lifetimeNs() {
    return lifetimeNs;
  }

  /** Does the same if it has no more events, but for those that lack a parameter. */
  public long quietLifetimeNs() {
    return quietLifetimeNs;
  }

  /** Returns the longest fixed duration of any state. */
  long longestStayNs() {
    return longestStayNs;
  }

  /** Returns until when a writer with this mask, at a time, can bear on the rows that open. */
  long partEndNs(int mask, long timeNs) {
    RuleShape then =
        version.addedWaitNs(timeNs, version.nextEditNs() - 1) == 0 ? this : asOf(timeNs);
    long lifeNs = Value.later(then.lifeAfterPartNs(mask), 2L * Protocol.MAX_ERROR_NS);
    return version.prolongedNs(timeNs, Value.later(timeNs, lifeNs));
  }

  /** Returns this without the edits after a time. */
  RuleShape asOf(long timeNs) {
    RuleVersion then = version.asOf(timeNs);
    return then.equals(version) ? this : earlier.computeIfAbsent(then, RuleShape::new);
  }

  private long lifeAfterPartNs(int mask) {
    States states = states(true);
    return lifeAfterPartNs.computeIfAbsent(
        mask,
        _ ->
            Arrays.stream(writers)
                .filter(trigger -> mask(trigger) == mask)
                .mapToLong(
                    trigger -> states.lifeNs(states.after(states.all, trigger), Cause.ALL_TYPES))
                .max()
                .orElse(0));
  }

  /**
   * Returns the bits of the types whose events may spare a binding a failure: see {@link
   * FailureAdvancingTypes}.
   */
  long savingTypes() {
    if (savingTypes == null) {
      savingTypes = ~FailureAdvancingTypes.types(this);
    }
    return savingTypes;
  }

  /** Whether a world has lost track of a running total. */
  boolean hasLostTotal(World world) {
    return IntStream.range(0, world.variables().length)
        .anyMatch(i -> repeatedAssignments.isTotal(i) && world.variables()[i].isUnbounded());
  }

  /**
   * Returns the parameters whose keys an event of a trigger mints at a time, so that no earlier
   * event names them.
   */
  int mintedMask(int trigger, long timeNs) {
    for (Route route : mintingRoutes) {
      if (route.trigger() == trigger && route.appliesAt(timeNs)) {
        return mintedMask(route);
      }
    }
    return 0;
  }

  /** The parameters that a route binds to a {@code new key}. */
  public static int mintedMask(Route route) {
    int minted = 0;
    for (int rest = route.mask(); rest != 0; rest &= rest - 1) {
      int field = route.fieldOf(Integer.numberOfTrailingZeros(rest));
      minted |= route.type().isNewKey(field) ? Integer.lowestOneBit(rest) : 0;
    }
    return minted;
  }

  /** Returns the bits of the writers that bind none of some parameters. */
  long typesLacking(int mask) {
    return typeBits(Arrays.stream(writers).filter(trigger -> (mask(trigger) & mask) == 0));
  }

  private long typeBits(IntStream triggers) {
    return triggers.mapToLong(this::typeBit).reduce(0, (left, right) -> left | right);
  }

  /** Whether events of some types can give a whole binding an instance. */
  boolean mayCreate(long types) {
    return Arrays.stream(writersOf(types))
        .filter(this::isFull)
        .anyMatch(trigger -> states(true).changed(States.ABSENT, trigger) != 0);
  }

  /** Whether events of some types alone can make a step overflow. */
  boolean canFreeze(long types) {
    return freezes.computeIfAbsent(
        types,
        _ ->
            Arrays.stream(Anything.reachable(this, types, FAR_NS))
                .flatMap(belief -> belief.worlds().stream())
                .anyMatch(world -> world.state() == World.FROZEN));
  }

  States states(boolean isDraining) {
    return states.computeIfAbsent(isDraining, _ -> new States(this, isDraining));
  }

  private Arrows arrows(long types) {
    return arrows.computeIfAbsent(
        types,
        _ ->
            new Arrows(
                version, staysNs, trigger -> !isFull(trigger) || (typeBit(trigger) & types) != 0));
  }

  private long longestLifeNs(Arrows taken) {
    long longestNs = canFreeze(Cause.ALL_TYPES) ? Timer.NEVER : 0;
    for (int state = 0; state < version.stateCount(); state++) {
      boolean isKept = state > 0 || staysInFirstState;
      longestNs = Math.max(longestNs, isKept ? taken.lifeNs(state) : 0);
    }
    return longestNs;
  }

  private Line[] allLines(int trigger) {
    return IntStream.range(0, version.stateCount())
        .mapToObj(state -> lines(trigger, state))
        .flatMap(Arrays::stream)
        .toArray(Line[]::new);
  }

  private IntStream triggersWith(Predicate<Line> test) {
    return IntStream.range(0, maskByTrigger.length)
        .filter(trigger -> Arrays.stream(allLines(trigger)).anyMatch(test));
  }

  static boolean writes(Line line) {
    Expr guard = line.source().guard();
    return line.target() != Line.STAY
        || line.sets()
        || (guard != null && Expr.hasArithmetic(guard));
  }
}
