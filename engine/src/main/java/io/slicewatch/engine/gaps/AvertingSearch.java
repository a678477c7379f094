package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.TwoRuns.Pair;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The question whether late events could have averted a violation, asked of its evidence alone.
 *
 * <p>The evidence gives some of the steps that the instance took, and none of the events that it
 * ignored. So the search follows {@link TwoRuns}, without and with the late events, through every
 * history that fits the evidence. The violation stands if both reach its step alike in all of them.
 *
 * @param steps the evidence, of which the last step failed. Interval i is the time before step i
 * @param types those of the late events
 * @param isOneEvent whether there is just one late event
 * @param firstInterval the first interval that may hold a late event
 * @param lastInterval the last that may
 * @param longestWaitNs the longest of the rule's timers that fits between the first late event and
 *     the first step
 * @param mayHaveFailedBefore whether the binding may have had another failure since the late events
 * @param isReplaced whether a newer text had replaced the rule's
 * @param isAstray whether a drop or a gap may have made the true instance other than the row. Then
 *     its events still came, but in any states, and its earlier deadlines may not have
 */
record AvertingSearch(
    RuleVersion rule,
    List<Taken> steps,
    List<String> types,
    boolean isOneEvent,
    int firstInterval,
    int lastInterval,
    long longestWaitNs,
    boolean mayHaveFailedBefore,
    boolean isReplaced,
    boolean isAstray) {

  /** A step between two named states. A deadline has "" for its event. */
  record Taken(String event, String from, String to) {}

  static AvertingSearch of(
      RuleVersion rule, Verdict violation, LateNews news, boolean mayHaveFailedBefore) {
    long fromNs = news.stretch().gap().fromNs();
    // If the true failure may have been an earlier one, the evidence says nothing of it.
    boolean isShown = !violation.reason().equals(Verdicts.PERHAPS_EARLIER);
    List<Evidence> all = isShown ? violation.evidence() : List.of();
    boolean isAstray =
        news.astrayNs() <= Value.later(violation.timeNs(), LateNews.OTHERS_ERROR_NS)
            || all.stream().anyMatch(e -> e.to().isEmpty());
    List<Evidence> known =
        all.stream()
            .filter(e -> !e.from().isEmpty())
            .filter(e -> !isAstray || e.equals(all.getLast()) || isFirm(e, all, news.errorNs()))
            .toList();
    long spanNs = known.isEmpty() ? 0 : known.getFirst().timeNs() - fromNs;
    return new AvertingSearch(
        rule,
        known.stream()
            .map(e -> new Taken(e instanceof Evidence.Event on ? on.event() : "", e.from(), e.to()))
            .toList(),
        news.stretch().gap().types(),
        !news.keys().isEmpty(),
        (int) known.stream().filter(e -> e.timeNs() < fromNs).count(),
        (int) known.stream().filter(e -> e.timeNs() <= news.stretch().untilNs()).count(),
        IntStream.range(0, rule.stateCount())
            .mapToLong(state -> rule.timer(state).durationNs())
            .filter(durationNs -> durationNs <= spanNs)
            .max()
            .orElse(0),
        mayHaveFailedBefore || isAstray,
        violation.timeNs() >= rule.drainFromNs(),
        isAstray);
  }

  /** Whether a step is an event, and surely came before the later ones. */
  private static boolean isFirm(Evidence step, List<Evidence> all, long errorNs) {
    return step instanceof Evidence.Event
        && all.stream()
            .skip(all.indexOf(step) + 1L)
            .noneMatch(later -> later.timeNs() - step.timeNs() < 2 * errorNs);
  }

  boolean isPossible() {
    TwoRuns runs = new TwoRuns(rule);
    int[] late = runs.triggersOf(types::contains);
    if (rule.levels().length > 1 || isReplaced || steps.isEmpty()) {
      // The search does not follow copies of parents, nor a text that makes no more instances.
      return IntStream.of(late).anyMatch(runs::canChangeAnInstance);
    }
    Set<Pair> pairs = runs.alikeInEveryState();
    for (int interval = 0; ; interval++) {
      pairs = across(interval, pairs, runs, late);
      Taken step = steps.get(interval);
      int[] triggers =
          step.event.isEmpty() ? new int[] {Step.TIMER} : runs.triggersOf(step.event::equals);
      pairs.removeIf(pair -> !isAstray && !runs.isIn(pair.judged(), step.from));
      if (interval == steps.size() - 1) {
        pairs.removeIf(pair -> !runs.canFail(pair.judged(), triggers));
        return pairs.isEmpty() || pairs.stream().anyMatch(pair -> !runs.failAlike(pair, triggers));
      }
      pairs =
          pairs.stream()
              .flatMap(pair -> after(step, pair, runs).stream())
              .collect(Collectors.toSet());
    }
  }

  private List<Pair> after(Taken step, Pair pair, TwoRuns runs) {
    List<Pair> next =
        step.event.isEmpty()
            ? runs.afterJudgedDeadline(pair, true)
            : runs.afterEvent(pair, runs.triggersOf(step.event::equals), true);
    return next.stream().filter(each -> isAstray || runs.isIn(each.judged(), step.to)).toList();
  }

  /** Returns all that the pairs may have become by the end of an interval. */
  private Set<Pair> across(int interval, Set<Pair> start, TwoRuns runs, int[] late) {
    boolean holdsLateEvents = firstInterval <= interval && interval <= lastInterval;
    boolean mayFail = mayHaveFailedBefore;
    int[] every = runs.triggersOf(_ -> true);
    return closure(
        start,
        pair -> {
          Set<Pair> next = new HashSet<>(runs.afterEvent(pair, every, mayFail || pair.isAlike()));
          next.addAll(runs.afterTrueDeadline(pair));
          if (interval > 0 || !pair.isTimerNew() || runs.waitNs(pair.judged()) <= longestWaitNs) {
            next.addAll(runs.afterJudgedDeadline(pair, mayFail || pair.isAlike()));
          }
          if (holdsLateEvents && (pair.isAlike() || !isOneEvent)) {
            next.addAll(runs.afterLateEvent(pair, late));
          }
          // The evidence is of one instance, so that did not end between two of its steps.
          next.removeIf(each -> interval > 0 && !isAstray && each.judged() == World.ABSENT);
          return next;
        });
  }

  private static Set<Pair> closure(Set<Pair> start, Function<Pair, Set<Pair>> successors) {
    Set<Pair> found = new HashSet<>(start);
    Deque<Pair> unexplored = new ArrayDeque<>(start);
    while (!unexplored.isEmpty()) {
      successors.apply(unexplored.remove()).stream().filter(found::add).forEach(unexplored::add);
    }
    return found;
  }
}
