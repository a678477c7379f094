package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.Rehearsal;
import io.slicewatch.engine.races.EarlyJudge;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.scout.EventLists.Lists;
import io.slicewatch.engine.scout.EventLists.Strand;
import io.slicewatch.engine.scout.PendingFailures.Suspect;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The scout's work for one rule: it finds the steps that fail so far, and has each rehearsed. */
final class RuleScout {
  /** An event that matches more instances than this is left to the engine. */
  private static final int MAX_MATCHES = 4096;

  /** Looking at this many matches is part of an event's usual cost. */
  private static final int FREE_MATCHES = 2;

  /** What the rule scouts of one group share. */
  record Camp(Engine engine, EventLists eventLists, GatheredEvents history, VerdictSink sink) {}

  final RuleVersion rule;
  final FailurePoints failurePoints;
  private final Camp camp;
  private final Rehearsal rehearsal;
  private final EarlyJudge races;

  /** Suspects whose own error bounds reach past what is known, so that they must wait. */
  private final List<Suspect> tooRecent = new ArrayList<>();

  private final RoutesByType routes;
  private final BindingReplay replay;
  private final List<String> types;
  private final Map<Route, List<Strand>> strandsByRoute = new HashMap<>();

  /** The events that can change an instance, for each of their masks. */
  private final Lists[] writers;

  /** For each partial mask that may lead to a failure, the events that may create its matches. */
  private final Map<Integer, Lists> creatorsByMask = new TreeMap<>();

  /** For each delay after which a timer may fail, how far the trail has been looked through. */
  private final Map<Long, Integer> cursorByDelay = new TreeMap<>();

  /** Null if no event binds every parameter. */
  private final @Nullable DueRows dueRows;

  private final WorkAllowance allowance = new WorkAllowance();
  private final PendingFailures upcoming = new PendingFailures();
  private PendingFailures uncertain = new PendingFailures();
  private Map<String, Long> overdue = Map.of();

  /** For each event type, the starts of the gaps that the engine may have yet to reach. */
  private final Map<String, TreeSet<Long>> gapStarts = new HashMap<>();

  private long blockedUntilNs;
  private long lateUntilNs = Long.MIN_VALUE;

  /** Every event that is neither overdue nor threaded truly happened after this. */
  private long knownNs = Long.MIN_VALUE;

  /** Deadlines up to here have been looked at. */
  private long horizonNs;

  RuleScout(RuleVersion rule, Camp camp) {
    this.rule = rule;
    this.camp = camp;
    this.rehearsal = camp.engine.gaps().rehearse(rule.index());
    this.races = camp.engine.races().earlyJudge(rule.index());
    this.failurePoints = new FailurePoints(rule);
    this.routes = new RoutesByType(rule);
    this.replay = new BindingReplay(camp.engine, rule, routes);
    this.types = rule.eventNames();
    this.blockedUntilNs = rule.fromNs();
    this.horizonNs = cutNs();
    this.writers =
        rule.routes().stream()
            .filter(this::isWriter)
            .map(Route::mask)
            .distinct()
            .map(mask -> lists(mask, route -> route.mask() == mask))
            .toArray(Lists[]::new);
    this.dueRows =
        Arrays.stream(writers)
            .filter(lists -> lists.mask() == rule.fullMask())
            .findAny()
            .map(own -> new DueRows(camp.eventLists, routes, own, this::lookAt))
            .orElse(null);
    for (Route route : rule.routes()) {
      long[] delaysNs = failurePoints.delaysNs(route.trigger());
      Arrays.stream(delaysNs).forEach(delayNs -> cursorByDelay.put(delayNs, Trail.NONE));
      int mask = route.mask();
      Predicate<Route> creates =
          other -> other.isLevel() && other.mask() != mask && (mask & ~other.mask()) == 0;
      if ((failurePoints.mayFailOn(route.trigger()) || delaysNs.length > 0)
          && rule.routes().stream().filter(this::isWriter).anyMatch(creates)) {
        creatorsByMask.computeIfAbsent(mask, _ -> lists(mask, creates));
      }
    }
  }

  boolean isWriter(Route route) {
    return rehearsal.isWriter(route.trigger());
  }

  private Lists lists(int mask, Predicate<Route> wanted) {
    List<Route> some = rule.routes().stream().filter(this::isWriter).filter(wanted).toList();
    Lists lists = camp.eventLists.lists(some, mask);
    for (int i = 0; i < some.size(); i++) {
      strandsByRoute
          .computeIfAbsent(some.get(i), _ -> new ArrayList<>())
          .add(lists.strands().get(i));
    }
    return lists;
  }

  /** The lists that a route's events must be put on, that of their own binding first. */
  Strand[] strands(Route route) {
    return strandsByRoute.getOrDefault(route, List.of()).toArray(Strand[]::new);
  }

  /** Sets what is overdue, and asks again about the steps for which that is now less. */
  void setOverdue(Map<String, Long> overdueTypes) {
    Map<String, Long> before = overdue;
    overdue = overdueTypes;
    if (before.equals(overdue)) {
      return;
    }
    PendingFailures waiting = uncertain;
    uncertain = new PendingFailures();
    waiting.takeUntil(
        Long.MAX_VALUE,
        suspect -> {
          long latestNs = suspect.timeNs() + marginNs(suspect);
          if (overdueAt(overdue, latestNs) < overdueAt(before, latestNs)) {
            rehearse(suspect);
          } else if (isAhead(suspect.timeNs())) {
            uncertain.add(suspect);
          }
        });
  }

  /** How many of the rule's types may yet have an event at or before a time. */
  private long overdueAt(Map<String, Long> frontiers, long timeNs) {
    return types.stream().filter(type -> frontiers.getOrDefault(type, timeNs) < timeNs).count();
  }

  /** Says that a gap, or a drop, has its place at a time. Only the engine reasons about those. */
  void blockUntil(long timeNs) {
    blockedUntilNs = Math.max(blockedUntilNs, timeNs);
  }

  /**
   * Says that any events of some types may be missing from a time on. Until the engine gets there,
   * that is as if they were overdue.
   */
  void mayMissFrom(List<String> gapTypes, long timeNs) {
    gapTypes.forEach(type -> gapStarts.computeIfAbsent(type, _ -> new TreeSet<>()).add(timeNs));
  }

  /** Says that a late event has its place at a time. */
  void lateAt(long timeNs) {
    lateUntilNs = Math.max(lateUntilNs, timeNs);
  }

  /** The engine doubts a failure of an event whose bound reached into judged time. */
  private boolean mayBePartlyLate(EventBlock event) {
    long earliestNs = event.earliestNs(0);
    return earliestNs < event.timeNs(0) && earliestNs < Math.max(cutNs(), lateUntilNs);
  }

  /** The lists that have the events inside a route's bindings. */
  Lists[] listsInside(Route route) {
    return Arrays.stream(writers)
        .filter(lists -> (lists.mask() & ~route.mask()) == 0)
        .toArray(Lists[]::new);
  }

  /**
   * Looks whether an event fails. Every known event before it has been threaded.
   *
   * @param isNew whether to take it that the engine has no row for its binding
   */
  void look(Route route, EventBlock block, int event, boolean isNew) {
    long timeNs = block.timeNs(event);
    if (!isAhead(timeNs)) {
      return;
    }
    Binding binding = Binding.of(route, block, event);
    if (binding.mask() == rule.fullMask()) {
      look(binding, route, block, event, isNew);
    } else {
      matches(binding, route).forEach(match -> look(match, route, block, event, false));
    }
  }

  private void look(Binding binding, Route route, EventBlock block, int event, boolean isNew) {
    if (!upcoming.isFull()
        && gather(binding)
        && replay.fails(
            binding, camp.history.endingWith(block, event), route, block.timeNs(event), isNew)) {
      upcoming.add(PendingFailures.of(binding, route, block, event));
    }
  }

  /**
   * Rehearses the suspects up to a time, up to which the known events have been looked at, but for
   * those that a later event could race with.
   *
   * @param earlyNs how long before its time any such event may have happened
   */
  void reach(long timeNs, int earlyNs) {
    knownNs = Times.plus(timeNs, -earlyNs);
    allowance.reach(timeNs);
    if (horizonNs < timeNs) {
      lookAtTimers(timeNs + failurePoints.foresightNs());
    }
    upcoming.takeUntil(Times.plus(knownNs, -races.reachNs()), this::rehearse);
    tooRecent.forEach(upcoming::add);
    tooRecent.clear();
  }

  /** Finding what is due reads many rows that are not, so it is done seldom and a little early. */
  private void lookAtTimers(long untilNs) {
    if (isAhead(untilNs) && failurePoints.mayTimeOut()) {
      camp.engine.forEachDue(
          rule.index(),
          horizonNs,
          untilNs,
          failurePoints::mayTimeOut,
          dueRows == null ? this::lookAt : row -> dueRows.add(row, cutNs()));
      if (dueRows != null) {
        dueRows.flush(cutNs());
      }
    }
    horizonNs = untilNs;
    cursorByDelay.replaceAll(this::lookAtTimersStarted);
  }

  /** Looks at the deadlines that events of the trail have started, and returns the next place. */
  private int lookAtTimersStarted(long delayNs, int from) {
    Trail trail = camp.eventLists.trail;
    int place = from;
    for (int cell; (cell = trail.recordFrom(place)) != Trail.NONE; place = trail.after(cell)) {
      long body = trail.body(cell);
      long startNs = Trail.timeNs(body);
      if (startNs > horizonNs - delayNs) {
        break;
      }
      for (Route route : routes.of(Trail.type(body))) {
        if (failurePoints.starts(route.trigger(), delayNs) && isAhead(startNs)) {
          camp.history.clear();
          camp.history.gather(body);
          Binding binding = Binding.of(route, camp.history.until(startNs), 0);
          matches(binding, route).forEach(match -> lookAt(match, startNs + delayNs));
        }
      }
    }
    return place;
  }

  private void lookAt(Instance row) {
    lookAt(row.binding(), row.deadlineNs());
  }

  private void lookAt(Binding binding, long deadlineNs) {
    if (deadlineNs < rule.untilNs()
        && isAhead(deadlineNs)
        && !upcoming.isFull()
        && gather(binding)
        && replay.fails(binding, camp.history.until(deadlineNs), null, deadlineNs, false)) {
      upcoming.add(new Suspect(binding, null, null, deadlineNs));
    }
  }

  long cutNs() {
    return camp.engine.cutNs(rule.index());
  }

  /** Whether the engine has yet to judge a time, and knows of every gap before it. */
  private boolean isAhead(long timeNs) {
    long cutNs = cutNs();
    return cutNs < timeNs && cutNs >= blockedUntilNs;
  }

  /** Returns the bindings that an event with this one may step, or none if they are too many. */
  private Set<Binding> matches(Binding binding, Route route) {
    if (binding.mask() == rule.fullMask()) {
      return Set.of(binding);
    }
    Set<Binding> matches = new HashSet<>(route.isLevel() ? Set.of(binding) : Set.of());
    Lists creators = creatorsByMask.get(binding.mask());
    camp.history.clear();
    if (allowance.isSpent()
        || (creators != null && !camp.history.gather(creators, binding, cutNs(), MAX_MATCHES))) {
      return Set.of();
    }
    EventBlock creating = camp.history.until(Long.MAX_VALUE);
    for (int event = 0; event < creating.size(); event++) {
      for (Route each : routes.of(creating.type(event))) {
        Binding created = Binding.of(each, creating, event);
        if (each.isLevel() && created.contains(binding)) {
          matches.add(created);
        }
      }
    }
    camp.engine.forEachContaining(
        rule.index(),
        binding,
        row -> {
          if (matches.size() <= MAX_MATCHES) {
            matches.add(row.binding());
          } else {
            allowance.spend(1);
          }
        });
    allowance.spend(Math.max(0, matches.size() - FREE_MATCHES));
    if (creators != null && matches.size() > MAX_MATCHES) {
      camp.eventLists.abandon(creators, binding);
    }
    return matches.size() <= MAX_MATCHES ? matches : Set.of();
  }

  /** Gathers the events that may be inside a binding. Returns false if they are too many. */
  private boolean gather(Binding binding) {
    camp.history.clear();
    for (Lists lists : writers) {
      if ((lists.mask() & ~binding.mask()) == 0
          && !camp.history.gather(lists, binding, cutNs(), allowance.longestList())) {
        return false;
      }
    }
    allowance.read(camp.history.size());
    return true;
  }

  /** Reports a suspect that fails whatever is overdue, and keeps one that may yet do so. */
  private void rehearse(Suspect suspect) {
    Binding binding = suspect.binding();
    long timeNs = suspect.timeNs();
    Route route = suspect.route();
    if (allowance.isSpent() || !isAhead(timeNs) || !reports(binding, route) || !gather(binding)) {
      return;
    }
    EventBlock event = suspect.event();
    if (event != null && mayBePartlyLate(event)) {
      return;
    } else if (event != null && event.latestNs(0) > knownNs) {
      tooRecent.add(suspect);
      return;
    }
    allowance.spend(WorkAllowance.REHEARSAL);
    EventBlock history =
        event == null ? camp.history.until(timeNs) : camp.history.endingWith(event, 0);
    // An overdue event may truly have come before a step that is a little earlier in the trace.
    long marginNs = marginNs(suspect);
    Map<String, Long> earlier = new HashMap<>(overdue);
    gapStarts.forEach((type, starts) -> {
      starts.headSet(cutNs(), true).clear();
      if (!starts.isEmpty()) {
        earlier.merge(type, starts.first() - 1, Math::min);
      }
    });
    earlier.replaceAll((_, frontierNs) -> Times.plus(frontierNs, -marginNs));
    Verdict violation =
        rehearsal.certainViolation(
            new Rehearsal.Question(binding, history, route, timeNs), earlier);
    EventBlock known =
        event == null ? camp.history.until(Long.MAX_VALUE) : camp.history.including(event, 0);
    if (violation != null && races.isClear(binding, known, timeNs, knownNs)) {
      camp.sink.accept(violation);
    } else if (overdueAt(earlier, timeNs) > 0) {
      uncertain.add(suspect);
    }
  }

  private long marginNs(Suspect suspect) {
    EventBlock event = suspect.event();
    return Math.max(races.reachNs(), event == null ? 0 : event.latestNs(0) - event.timeNs(0));
  }

  /** The engine that holds a binding's first position reports it, but for a reader's step. */
  private boolean reports(Binding binding, @Nullable Route route) {
    return (route != null && route.isReader())
        || camp.engine.range().contains(binding.range(camp.engine.program(), rule).first());
  }

  long bytes() {
    return upcoming.bytes() + uncertain.bytes();
  }
}
