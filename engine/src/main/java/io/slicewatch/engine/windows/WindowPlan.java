package io.slicewatch.engine.windows;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.RuleShape;
import io.slicewatch.engine.gaps.Value;
import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Reach;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.rules.program.Condition;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is worked out once for a rule with windows: what feeds each, and which lines read it. */
public final class WindowPlan {
  /**
   * How a route's events enter one window.
   *
   * @param countsLost whether a lost event does too. It is known to have happened, so it counts if
   *     nothing else about it matters, and that can hide no failure of the accepted events
   */
  record Intake(@Nullable Condition condition, int field, boolean countsLost) {}

  /** Two steps' bounds together, and as much again for the events that a pass looks back at. */
  static final long SLACK_NS = 4L * Protocol.MAX_ERROR_NS;

  final RuleVersion version;
  final List<Window> windows;
  final long longestNs;

  /** The masks of the events that lack a parameter, and mint a key. */
  final int[] parentMasks;

  /** Whether any line changes an instance. */
  final boolean keepsInstances;

  /** Whether a window's value can decide what becomes of an instance, and not only if it fails. */
  final boolean steers;

  private final boolean countsLikeEvents;
  private final boolean firstTextCountsLikeEvents;

  /**
   * The longest that an instance lasts without an event of its own binding that changes it, by the
   * first text's timers.
   */
  final long quietLifeNs;

  private final Rule rule;
  private final List<List<List<Transition>>> linesByTriggerAndState;
  private final List<List<Transition>> linesByTrigger;
  private final List<FarLimits> farLimits;
  private final BitSet readers = new BitSet();
  private final BitSet steered = new BitSet();
  private final BitSet dividers = new BitSet();
  private final Map<Route, List<@Nullable Intake>> intakes = new HashMap<>();

  /** Takes a version as it is at some time, which leaves out the edits that are still to come. */
  public WindowPlan(RuleVersion version) {
    this.version = version;
    this.rule = version.written();
    this.windows = rule.windows();
    this.longestNs = windows.stream().mapToLong(Window::durationNs).max().orElse(0);
    this.parentMasks =
        version.routes().stream()
            .filter(route -> route.mask() != rule.fullMask() && RuleShape.mintedMask(route) != 0)
            .mapToInt(Route::mask)
            .distinct()
            .toArray();
    List<State> states =
        Reach.from(version.rule(), 0, _ -> true).stream()
            .mapToObj(version.rule().states()::get)
            .toList();
    this.linesByTriggerAndState =
        rule.triggers().stream()
            .map(trigger -> states.stream().map(state -> lines(state, trigger).toList()).toList())
            .toList();
    this.linesByTrigger =
        linesByTriggerAndState.stream()
            .map(byState -> byState.stream().flatMap(List::stream).toList())
            .toList();
    for (int trigger = 0; trigger < linesByTrigger.size(); trigger++) {
      readers.set(trigger, lines(trigger).stream().anyMatch(this::readsWindow));
      dividers.set(trigger, lines(trigger).stream().anyMatch(this::dividesByWindow));
      steered.set(trigger, writesAfterReading(rule.triggers().get(trigger)));
    }
    this.farLimits =
        linesByTrigger.stream().map(lines -> new FarLimits(lines, anyVariables())).toList();
    this.keepsInstances = !rule.openingTriggers().isEmpty();
    this.steers = keepsInstances && !steered.isEmpty();
    this.firstTextCountsLikeEvents =
        windows.size() == 1
            && windows.getFirst().kind() == Window.Kind.COUNT
            && (rule.triggers().size() == 1 || rule.outline() != null)
            && onlyCounts(rule);
    this.countsLikeEvents =
        firstTextCountsLikeEvents && version.texts().stream().allMatch(this::onlyCounts);
    boolean isFlat =
        rule.triggers().stream().allMatch(trigger -> rule.mask(trigger) == rule.fullMask());
    long[] livesNs = new long[rule.states().size()];
    boolean restsAtStart =
        !rule.variables().isEmpty()
            && rule.states().getFirst().on().stream()
                .anyMatch(line -> line.target() == Transition.STAY && writes(line));
    this.quietLifeNs =
        !isFlat || restsAtStart
            ? Timer.NEVER
            : IntStream.range(0, livesNs.length)
                .mapToLong(state -> lifeAfterNs(state, livesNs))
                .max()
                .orElse(0);
  }

  static Stream<Transition> lines(State state, Trigger trigger) {
    return state.on().stream().filter(line -> line.triggers().contains(trigger));
  }

  /** A trigger's lines in all states that can be reached, with the rule's edits. */
  List<Transition> lines(int trigger) {
    return linesByTrigger.get(trigger);
  }

  /** The same, for each state in the order in which they are tried. */
  List<List<Transition>> linesByState(int trigger) {
    return linesByTriggerAndState.get(trigger);
  }

  FarLimits farLimits(int trigger) {
    return farLimits.get(trigger);
  }

  /** What is known of the variables of an instance that may be in doubt. */
  Value[] anyVariables() {
    return rule.variables().stream().map(each -> Value.any(each.type())).toArray(Value[]::new);
  }

  /** Whether a window's value can decide what a trigger's step does to an instance. */
  boolean steers(int trigger) {
    return steered.get(trigger);
  }

  private boolean writesAfterReading(Trigger trigger) {
    return rule.states().stream()
        .anyMatch(state ->
            lines(state, trigger)
                .dropWhile(line -> !readsWindow(line))
                .anyMatch(WindowPlan::writes));
  }

  boolean dividesByWindow(int trigger) {
    return dividers.get(trigger);
  }

  private boolean dividesByWindow(Transition line) {
    return windows.stream().anyMatch(window -> window.isInDivisorOf(line));
  }

  boolean readsWindow(int trigger) {
    return readers.get(trigger);
  }

  private boolean readsWindow(Transition line) {
    return readsWindow(line.guard())
        || line.assignments().stream().anyMatch(set -> readsWindow(set.value()));
  }

  private boolean readsWindow(@Nullable Expr expr) {
    return windows.stream().anyMatch(window -> window.isReadIn(expr));
  }

  static boolean writes(Transition line) {
    return line.target() != Transition.STAY || !line.assignments().isEmpty();
  }

  /**
   * Whether its one window counts events that its lines cannot tell apart. Their order among
   * themselves then makes no difference.
   */
  boolean countsLikeEvents(long timeNs) {
    return version.isAtSecondLevel(timeNs) ? countsLikeEvents : firstTextCountsLikeEvents;
  }

  private boolean onlyCounts(Rule text) {
    return rule.triggers().stream().allMatch(trigger -> isOnlyCounted(text, trigger));
  }

  /**
   * Whether a text's lines take only the trigger's counted events, and read nothing else of them.
   */
  private boolean isOnlyCounted(Rule text, Trigger trigger) {
    Window window = windows.getFirst();
    Window.Feed feed = window.feedOf(trigger);
    List<Expr> counted = HandoverSteps.conditions(feed == null ? null : feed.condition());
    List<Expr> read = new ArrayList<>();
    for (Transition line :
        text.states().stream().flatMap(state -> lines(state, trigger)).toList()) {
      List<Expr> tests = new ArrayList<>(HandoverSteps.conditions(line.guard()));
      if (!tests.containsAll(counted)) {
        return false;
      }
      tests.removeAll(counted);
      tests.forEach(test -> test.forEach(read::add));
      line.assignments().forEach(set -> set.value().forEach(read::add));
    }
    return feed != null
        && read.stream()
            .noneMatch(part ->
                part instanceof Expr.Time
                    || (part instanceof Expr.FieldRef && !window.isReadAs(part)));
  }

  /** An instance with no variables that is back in the first state is as good as none. */
  private long lifeAfterNs(int target, long[] livesNs) {
    if (target <= 0) {
      boolean isKept =
          target == 0
              && !rule.variables().isEmpty()
              && rule.states().stream()
                  .flatMap(state -> state.transitions().stream())
                  .anyMatch(line -> line.target() == 0);
      return isKept ? Timer.NEVER : 0;
    } else if (livesNs[target] == 0) {
      livesNs[target] = Timer.NEVER;
      State state = rule.states().get(target);
      if (state.deadline() instanceof Deadline.After after) {
        long restNs =
            state.after().stream()
                .mapToLong(line -> lifeAfterNs(line.target(), livesNs))
                .max()
                .orElse(0);
        livesNs[target] = Times.plus(restNs, after.durationNs());
      }
    }
    return livesNs[target];
  }

  /** For each window, how a route's events enter it, or null if they do not. */
  List<@Nullable Intake> intakes(Route route) {
    return intakes.computeIfAbsent(route, this::compile);
  }

  private List<@Nullable Intake> compile(Route route) {
    List<@Nullable Intake> compiled = new ArrayList<>();
    for (Window window : windows) {
      Window.Feed feed = window.feedOf(rule.triggers().get(route.trigger()));
      compiled.add(
          feed == null
              ? null
              : new Intake(
                  feed.condition() == null
                      ? null
                      : new Condition(feed.condition(), route.type().declaration()),
                  feed.field() == null ? -1 : route.type().schema().indexOf(feed.field().name()),
                  feed.condition() == null && feed.field() == null && onlyWorsens(window)));
    }
    return compiled;
  }

  /**
   * For how long an event can bear on a binding that has no other, by the first text's timers, or
   * {@link Timer#NEVER}.
   */
  public long effectNs() {
    return !keepsInstances && windows.isEmpty()
        ? 0
        : Times.plus(Times.plus(keepsInstances ? quietLifeNs : 0, longestNs), SLACK_NS);
  }

  /** By when an instance has ended, if a step at a time was the last to change it. */
  long quietByNs(long timeNs) {
    return quietLifeNs == Timer.NEVER
        ? Timer.NEVER
        : version.prolongedNs(
            Long.MIN_VALUE, Times.plus(timeNs, Times.plus(quietLifeNs, SLACK_NS)));
  }

  /** For how long it is worth knowing when a key was minted. */
  long mintKeptNs() {
    return Times.plus(
        Times.plus(longestNs, SLACK_NS), steers && quietLifeNs != Timer.NEVER ? quietLifeNs : 0);
  }

  /** Whether a message of one of a trigger's lines shows a window. */
  boolean shows(int trigger, Window window) {
    return lines(trigger).stream()
        .flatMap(line -> Stream.ofNullable(line.failure()))
        .anyMatch(parts -> parts.stream().anyMatch(window::isReadIn));
  }

  /** The events that enter some window. */
  List<String> eventsFed() {
    return rule.triggers().stream().filter(rule::feedsWindow).map(Trigger::event).toList();
  }

  /**
   * Whether a gap could have spared a failure through a window. Wrong times may also take events
   * out of one.
   */
  public boolean couldSpare(GapNotice.Stretch news, long failedNs) {
    Gap gap = news.gap();
    boolean isInReach =
        steers || failedNs <= Times.plus(news.untilNs(), Times.plus(longestNs, SLACK_NS));
    return isInReach
        && windows.stream()
            .filter(window ->
                window.feeds().stream()
                    .anyMatch(feed -> gap.types().contains(feed.trigger().event())))
            .anyMatch(window -> gap.reason() == Gap.Reason.CLOCK || !onlyWorsens(window));
  }

  /** Whether more events in a window can only add failures. */
  private boolean onlyWorsens(Window window) {
    return !steers
        && rule.states().stream()
            .flatMap(state -> state.on().stream())
            .allMatch(line -> failsAllTheMore(line, window));
  }

  private static boolean failsAllTheMore(Transition line, Window window) {
    return line.guard() == null
        || !window.isReadIn(line.guard())
        || (line.failure() != null && keepsHolding(line.guard(), window));
  }

  /** Whether a test that holds still does with more events in a window. */
  private static boolean keepsHolding(Expr test, Window window) {
    if (!window.isReadIn(test) || window.isReadAs(test)) {
      return true;
    }
    boolean falls = window.kind() == Window.Kind.MIN;
    return test instanceof Expr.Binary binary
        && switch (binary.operator()) {
          case AND, OR ->
              keepsHolding(binary.left(), window) && keepsHolding(binary.right(), window);
          case GREATER, GREATER_OR_EQUAL -> window.isReadAs(falls ? binary.right() : binary.left());
          case LESS, LESS_OR_EQUAL -> window.isReadAs(falls ? binary.left() : binary.right());
          default -> false;
        }
        && (binary.left().type() == FieldType.BOOL
            || window.isReadIn(binary.left()) != window.isReadIn(binary.right()));
  }
}
