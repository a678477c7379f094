package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.Rehearsal;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The scout's work for one rule: it finds the steps that may fail, and has each rehearsed. */
final class Lookout {
  /** A binding with more events than this since the rule's cut is left to the engine. */
  static final int MAX_HISTORY = 64;

  /** So is an event that matches more instances than this. */
  static final int MAX_MATCHES = 4096;

  /** What the lookouts of one expedition share. */
  record Camp(
      Engine engine,
      Trail trail,
      Threads histories,
      Threads descendants,
      EventBlock history,
      VerdictSink sink) {}

  final RuleVersion rule;
  private final Camp camp;
  private final Rehearsal rehearsal;
  private final Prospects prospects;

  /** The masks of the triggers that write, each with a salt that is the same for like rules. */
  private final Map<Integer, Integer> saltByMask = new TreeMap<>();

  /** The masks of the triggers that may lead to a failure. */
  private final Set<Integer> failingMasks = new TreeSet<>();

  /** For each delay after which a timer may fail, the first event that has not been looked at. */
  private final Map<Long, Integer> cursorByDelay = new TreeMap<>();

  private final List<Integer> numbers = new ArrayList<>();
  private Map<String, Long> overdue = Map.of();
  private boolean isLooking;
  private long blockedUntilNs;

  Lookout(RuleVersion rule, Camp camp) {
    this.rule = rule;
    this.camp = camp;
    this.rehearsal = camp.engine.gaps().rehearse(rule.index());
    this.prospects = new Prospects(rule);
    this.blockedUntilNs = rule.fromNs();
    for (int trigger = 0; trigger < prospects.triggerCount(); trigger++) {
      Route route = rule.route(trigger);
      if (rehearsal.isWriter(trigger)) {
        saltByMask.merge(route.mask(), route.type().name().hashCode(), Integer::sum);
      }
      if (prospects.mayFailOn(trigger) || !prospects.delaysNs(trigger).isEmpty()) {
        failingMasks.add(route.mask());
      }
      prospects.delaysNs(trigger).forEach(delayNs -> cursorByDelay.put(delayNs, 0));
    }
  }

  /** Sets what is overdue for the stretch after a time. */
  void prepare(Map<String, Long> overdueTypes, long afterNs) {
    overdue = overdueTypes;
    isLooking =
        prospects.leavesSomethingCertain(
            overdue.keySet().stream()
                .filter(type -> overdue.getOrDefault(type, afterNs) <= afterNs)
                .toList());
  }

  /** Says that a gap, or a drop, has its place at a time. Only the engine reasons about those. */
  void blockUntil(long timeNs) {
    blockedUntilNs = Math.max(blockedUntilNs, timeNs);
  }

  boolean remembers(Route route) {
    return rehearsal.isWriter(route.trigger());
  }

  /** Threads an event of the trail into the histories that it belongs to. */
  void remember(Route route, Binding binding, int number) {
    camp.histories.add(hash(binding, saltByMask.getOrDefault(binding.mask(), 0)), number);
    for (int mask : failingMasks) {
      if (route.isLevel() && mask != binding.mask() && (mask & ~binding.mask()) == 0) {
        camp.descendants.add(hash(binding.project(mask), 0), number);
      }
    }
  }

  boolean looksAt(Route route) {
    return isLooking && prospects.mayFailOn(route.trigger());
  }

  /** Looks whether an event fails. Everything before it has been remembered. */
  void look(Route route, Binding binding, EventBlock block, int event) {
    long timeNs = block.timeNs(event);
    if (isAhead(timeNs)) {
      forEachMatch(binding, route.isLevel(), match -> ask(match, route, block, event, timeNs));
    }
  }

  /** Looks at the deadlines of a stretch whose events have been remembered. */
  void lookAtTimers(long afterNs, long untilNs) {
    if (isLooking && isAhead(untilNs)) {
      camp.engine.forEachDue(
          rule.index(),
          afterNs,
          untilNs,
          prospects::mayTimeOut,
          row -> askAt(row.binding(), row.deadlineNs()));
    }
    Trail trail = camp.trail;
    cursorByDelay.replaceAll((delayNs, cursor) -> {
      int next = cursor;
      for (; next < trail.size() && trail.timeNs(next) <= untilNs - delayNs; next++) {
        if (isLooking && isAhead(trail.timeNs(next) + delayNs)) {
          lookAfter(next, delayNs);
        }
      }
      return next;
    });
  }

  private void lookAfter(int number, long delayNs) {
    long deadlineNs = camp.trail.timeNs(number) + delayNs;
    for (Route route : routesOf(number)) {
      if (prospects.delaysNs(route.trigger()).contains(delayNs)) {
        forEachMatch(bindingOf(route, number), route.isLevel(), match -> askAt(match, deadlineNs));
      }
    }
  }

  /** Whether the engine has yet to judge a time, and knows of every gap before it. */
  private boolean isAhead(long timeNs) {
    long cutNs = camp.engine.cutNs(rule.index());
    return cutNs < timeNs && cutNs >= blockedUntilNs;
  }

  private void forEachMatch(Binding binding, boolean isLevel, Consumer<Binding> visitor) {
    if (binding.mask() == rule.fullMask()) {
      visitor.accept(binding);
      return;
    }
    Set<Binding> matches = new HashSet<>(isLevel ? Set.of(binding) : Set.of());
    camp.engine.forEachContaining(
        rule.index(),
        binding,
        row -> {
          if (matches.size() <= MAX_MATCHES) {
            matches.add(row.binding());
          }
        });
    camp.descendants.forEach(
        hash(binding, 0),
        number ->
            routesOf(number).stream()
                .filter(Route::isLevel)
                .map(route -> bindingOf(route, number))
                .filter(created -> created.contains(binding))
                .forEach(matches::add));
    if (matches.size() <= MAX_MATCHES) {
      matches.forEach(visitor);
    }
  }

  private void askAt(Binding binding, long deadlineNs) {
    if (deadlineNs < rule.untilNs() && isAhead(deadlineNs)) {
      ask(binding, null, camp.history, 0, deadlineNs);
    }
  }

  /** Rehearses an event's step, or with no route a deadline's. */
  private void ask(
      Binding binding, @Nullable Route route, EventBlock block, int event, long timeNs) {
    if (!gather(binding)) {
      return;
    }
    Trail trail = camp.trail;
    long cutNs = camp.engine.cutNs(rule.index());
    camp.history.clear();
    int last = -1;
    for (int number : numbers) {
      boolean isBefore =
          route == null ? trail.timeNs(number) <= timeNs : trail.compare(number, block, event) < 0;
      if (number != last && isBefore && trail.timeNs(number) > cutNs) {
        Trail.show(trail.block(number), Trail.index(number), camp.history);
      }
      last = number;
    }
    if (route != null) {
      Trail.show(block, event, camp.history);
    }
    Verdict violation =
        rehearsal.certainViolation(
            new Rehearsal.Question(binding, camp.history, route, timeNs), overdue);
    // The engine that holds a binding's first position is the one that reports it.
    if (violation != null && ((route != null && route.isReader()) || owns(binding))) {
      camp.sink.accept(violation);
    }
  }

  /** Lists in order the events that may be inside a binding. Returns false if they are too many. */
  private boolean gather(Binding binding) {
    numbers.clear();
    for (Map.Entry<Integer, Integer> salt : saltByMask.entrySet()) {
      if ((salt.getKey() & ~binding.mask()) == 0
          && !camp.histories.forEach(
              hash(binding.project(salt.getKey()), salt.getValue()), numbers::add)) {
        return false;
      }
    }
    Trail trail = camp.trail;
    numbers.sort((a, b) -> trail.compare(a, trail.block(b), Trail.index(b)));
    return numbers.size() <= MAX_HISTORY;
  }

  private boolean owns(Binding binding) {
    return camp.engine.range().contains(binding.range(camp.engine.program(), rule).first());
  }

  private List<Route> routesOf(int number) {
    int type = camp.trail.block(number).type(Trail.index(number));
    return Arrays.stream(camp.engine.program().type(type).routes())
        .filter(route -> route.rule().index() == rule.index())
        .filter(route -> route.appliesAt(camp.trail.timeNs(number)))
        .toList();
  }

  private Binding bindingOf(Route route, int number) {
    return Binding.of(route, camp.trail.block(number), Trail.index(number));
  }

  private int hash(Binding binding, int salt) {
    return (int) camp.engine.program().hashKey(binding.keys(), 0, binding.keys().length) + salt;
  }
}
