package io.slicewatch.simulator.oracle;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Emission;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.load.TenantHistory;
import io.slicewatch.simulator.load.TenantHistory.Cause;
import io.slicewatch.simulator.oracle.RuleHistory.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges what one rule said of its gaps, and has each of its bindings judged. */
final class RuleJudge {
  /** The true trace runs on this far past the verdicts, since the last of them may race. */
  private static final long RUN_ON_NS = SECONDS.toNanos(5);

  /** A reported gap may miss a lost event's time by this much, since only its bounds are known. */
  static final long COVER_NS = SECONDS.toNanos(1);

  private static final int MASS_LOSS = 1_000;

  private final Tenant tenant;
  private final TrueTrace trace;
  private final RuleHistory history;
  private final List<Verdict> verdicts;
  private final List<Verdict> gapReports;
  private final List<Verdict> suspensions;
  private final long untilNs;
  private final TimeScale scale;
  private final List<Lookup> lookups;
  private final List<Verdict> openMatches;
  private final List<Verdict> missReports;
  private final Set<Trigger> triggers = new LinkedHashSet<>();
  private final Set<String> types;
  private final Set<String> changingTypes;
  private final List<TrueEvent> events;

  /** The indexes of the events, by each binding that they have. */
  private final Map<Map<String, String>, List<Integer>> indexes = new LinkedHashMap<>();

  RuleJudge(
      Tenant tenant, TrueTrace trace, RuleHistory history, List<Verdict> verdicts, long untilNs) {
    this.tenant = tenant;
    this.trace = trace;
    this.history = history;
    this.openMatches = verdicts.stream().filter(RuleJudge::tellsOfOpenMatch).toList();
    this.missReports = verdicts.stream().filter(RuleJudge::tellsOfMiss).toList();
    List<Verdict> rest =
        verdicts.stream()
            .filter(verdict -> !tellsOfOpenMatch(verdict) && !tellsOfMiss(verdict))
            .toList();
    this.verdicts = rest.stream().filter(verdict -> !verdict.isAboutWholeRule()).toList();
    this.suspensions = rest.stream().filter(RuleJudge::tellsOfSuspension).toList();
    this.gapReports =
        rest.stream()
            .filter(verdict -> verdict.isAboutWholeRule() && !tellsOfSuspension(verdict))
            .toList();
    this.lookups =
        history.versions().stream().flatMap(version -> version.rule.lookups().stream()).toList();
    this.untilNs = untilNs;
    this.scale = new TimeScale(trace.events(), tenant.history(), tenant.isJudgedInTrueTime());
    history.versions().forEach(version -> triggers.addAll(version.rule.triggers()));
    this.types =
        history.versions().stream()
            .flatMap(version -> version.rule.eventNames().stream())
            .collect(Collectors.toSet());
    Stream<Trigger> feeding =
        triggers.stream()
            .filter(trigger ->
                history.versions().stream().anyMatch(version -> version.rule.feedsWindow(trigger)));
    Stream<Trigger> writing =
        history.versions().stream()
            .flatMap(version -> version.rule.states().stream())
            .flatMap(state -> state.on().stream())
            .filter(line -> line.target() != Transition.STAY || !line.assignments().isEmpty())
            .flatMap(line -> line.triggers().stream());
    this.changingTypes =
        Stream.concat(feeding, writing).map(Trigger::event).collect(Collectors.toSet());
    this.events =
        TrueEvent.joined(
            trace.events().stream()
                .filter(event -> types.contains(event.emission().type()))
                .toList(),
            history.versions().getFirst().file);
    for (int i = 0; i < events.size(); i++) {
      TraceEvent event = events.get(i).at(0);
      for (Trigger trigger : triggers) {
        if (events.get(i).reaches(trigger)) {
          indexes.computeIfAbsent(event.binding(trigger), _ -> new ArrayList<>()).add(i);
        }
      }
    }
  }

  private static boolean tellsOfOpenMatch(Verdict verdict) {
    return !verdict.suspect() && verdict.reason().startsWith(Lookups.UNSURE);
  }

  private static boolean tellsOfMiss(Verdict verdict) {
    return verdict.reason().startsWith(Lookups.NO_MATCH);
  }

  private static boolean tellsOfSuspension(Verdict verdict) {
    return verdict.isAboutWholeRule()
        && verdict.gaps().stream().anyMatch(gap -> gap.cause().equals("suspended"));
  }

  /** Each suspension is reported as a gap from its time on, and nothing else is called one. */
  private void checkSuspensions() {
    List<Long> toldNs = suspensions.stream().map(Verdict::timeNs).toList();
    Supplier<String> both =
        () ->
            "%s was suspended at %s, and said so at %s"
                .formatted(
                    history.versions().getFirst().rule.name(), history.suspensionsNs(), toldNs);
    Invariant.NO_SILENT_MISS.require(
        history.suspensionsNs().stream().allMatch(atNs -> atNs > untilNs || toldNs.contains(atNs)),
        both);
    Invariant.NO_NEEDLESS_DOUBT.require(history.suspensionsNs().containsAll(toldNs), both);
  }

  OracleTally judge() {
    checkSuspensions();
    BindingJudge.Gaps gaps = gaps();
    checkGapReports(gaps);
    List<TrueEvent> accepted = accepted(events, _ -> false);
    List<TrueEvent> tiesTurned =
        accepted(events, event -> tenant.history().wasGivenUp(event.emission()));
    List<TraceEvent> happened = events.stream().map(event -> event.at(event.timeNs())).toList();
    Map<Map<String, String>, List<Finding>> stamped = atTheirStamps(accepted);
    Map<Map<String, String>, List<Finding>> turned =
        tiesTurned.equals(accepted) ? stamped : atTheirStamps(tiesTurned);
    List<TrueEvent> placed =
        accepted(events.stream().flatMap(trace::withItsPlace).toList(), _ -> false);
    Map<Map<String, String>, List<Finding>> withDrops =
        placed.size() == accepted.size() ? stamped : atTheirStamps(placed);
    Map<Map<String, String>, List<Finding>> truth =
        byBinding(history.interpret(happened, scale.toTrueTime(untilNs) + RUN_ON_NS, true));
    Map<Map<String, String>, List<Verdict>> reported =
        verdicts.stream()
            .filter(verdict -> verdict.timeNs() <= untilNs)
            .collect(groupingBy(Verdict::binding, LinkedHashMap::new, Collectors.toList()));
    Set<Map<String, String>> bindings = new LinkedHashSet<>(stamped.keySet());
    bindings.addAll(truth.keySet());
    bindings.addAll(reported.keySet());
    long datesInDoubtNs = datesInDoubtNs();
    List<UnsureMatches> unsure =
        history.versions().stream().map(version -> new UnsureMatches(version, events)).toList();
    ToLongFunction<Map<String, String>> unsureNs =
        binding -> unsure.stream().mapToLong(each -> each.firstNs(binding)).min().orElseThrow();
    checkOpenMatches(unsureNs, gaps);
    new MissJudge(stamped(accepted), lost(), scale)
        .judge(history, missReports, openMatches, untilNs);
    WithdrawalJudge withdrawals = new WithdrawalJudge(types, scale, this::firstLateGapNs);
    OracleTally tally = OracleTally.NONE;
    for (Map<String, String> binding : bindings) {
      Slice slice = sliceOf(binding);
      List<Verdict> own = reported.getOrDefault(binding, List.of());
      own.stream()
          .filter(verdict -> verdict.withdraws() != null)
          .forEach(verdict -> withdrawals.judge(verdict, mayBeLate(slice)));
      long waitedNs =
          partlyLate(slice, gapReports).stream()
              .filter(this::hasWaited)
              .mapToLong(TrueEvent::earliestNs)
              .reduce(gaps.anyFromNs(), Math::min);
      BindingJudge judge =
          new BindingJudge(
              binding,
              slice,
              scale,
              new BindingJudge.Gaps(waitedNs, gaps.lastingFromNs(), gaps.toldLateFromNs()),
              own);
      judge.checkAgainstAccepted(
          stamped.getOrDefault(binding, List.of()),
          turned.getOrDefault(binding, List.of()),
          withDrops.getOrDefault(binding, List.of()),
          truth.getOrDefault(binding, List.of()));
      judge.checkViolationsAreTrue(
          truth.getOrDefault(binding, List.of()), overflows(truth, binding));
      judge.checkWithdrawals(firstChangeNs(partlyLate(slice, gapReports)));
      List<TrueEvent> late = partlyLate(slice, own);
      judge.checkConclusive(
          history,
          untilNs,
          datesInDoubtNs,
          Math.min(firstChangeNs(late), unsureNs.applyAsLong(binding)),
          late,
          stamped.getOrDefault(binding, List.of()));
      tally = tally.plus(judge.tally());
    }
    return tally;
  }

  /** From when, in the cluster's time, this rule may suspect because wall clocks disagree. */
  private long datesInDoubtNs() {
    long wrongNs = trace.firstSkewNs();
    return wrongNs != Long.MAX_VALUE && history.computesDeadlinesOrReadsTime()
        ? scale.toClusterTime(wrongNs - COVER_NS)
        : Long.MAX_VALUE;
  }

  /**
   * The accepted events in the order of their stamps. A post that its client gave up can overlap
   * the next, and get the same stamp. They are then sorted by incarnations that the cluster draws
   * and does not show.
   *
   * @param isOvertaken whether an event goes after its client's later posts of the same stamp
   */
  private static List<TrueEvent> accepted(
      List<TrueEvent> events, Predicate<TrueEvent> isOvertaken) {
    Comparator<TrueEvent> bySource = Comparator.comparing(event -> event.emission().source());
    return events.stream()
        .filter(TrueEvent::isAccepted)
        .sorted(
            Comparator.comparingLong(TrueEvent::stampNs)
                .thenComparing(event ->
                    isPost(event) ? event.emission().client() + "#" : event.emission().source())
                .thenComparing(isOvertaken::test)
                .thenComparing((one, other) ->
                    (isOvertaken.test(one) ? bySource.reversed() : bySource).compare(one, other)))
        .toList();
  }

  private static boolean isPost(TrueEvent event) {
    return event.emission().timing() == Emission.Timing.ARRIVAL;
  }

  private Map<Map<String, String>, List<Finding>> atTheirStamps(List<TrueEvent> accepted) {
    return byBinding(history.interpret(stamped(accepted), untilNs, false));
  }

  private static List<TraceEvent> stamped(List<TrueEvent> accepted) {
    return accepted.stream().map(event -> event.at(event.stampNs())).toList();
  }

  private List<TrueEvent> lost() {
    return events.stream().filter(event -> !event.isAccepted()).toList();
  }

  /**
   * A gap with unknown keys excuses doubt only if a fault allowed it, and the rule reported one.
   */
  private BindingJudge.Gaps gaps() {
    if (gapReports.isEmpty()) {
      return BindingJudge.Gaps.NONE;
    }
    long pastNs =
        history.versions().stream()
            .filter(version -> !version.knowsItsPast)
            .mapToLong(version -> version.fromNs)
            .min()
            .orElse(Long.MAX_VALUE);
    // A late event that a look-up needs is a gap with unknown keys.
    long lookupLossNs = firstLossOfLookupsNs();
    long keysLostNs = Math.min(massLossNs(), lookupLossNs);
    return new BindingJudge.Gaps(
        Math.min(Math.min(pastNs, keysLostNs), firstGapNs(_ -> true)),
        Math.min(keysLostNs, firstGapNs(gap -> gap.cause() == Cause.LOSS)),
        Math.min(lookupLossNs, firstGapNs(gap -> gap.cause() != Cause.SILENCE)));
  }

  /** The first gap of one type that has no keys, and that the cluster may hear of late. */
  private long firstLateGapNs(String type) {
    return Math.min(
        massLossNs(),
        firstGapNs(gap -> gap.cause() != Cause.SILENCE && gap.types().contains(type)));
  }

  /** Through a look-up, an event of any keys may bear on a slice. */
  private List<TrueEvent> mayBeLate(Slice slice) {
    return (lookups.isEmpty() ? slice.events() : events)
        .stream()
            .filter(event -> !event.isAccepted() || trace.mayBeLost(event) || hasWaited(event))
            .toList();
  }

  private boolean hasWaited(TrueEvent event) {
    return tenant.history().hasWaited(event.emission());
  }

  /**
   * The whole second of a late event counts as its gap. A drop has its place and its keys, so it
   * excuses only the {@link UnsureMatches}.
   */
  private long firstLossOfLookupsNs() {
    return inLateGaps(events, gapReports)
        .filter(event ->
            !event.isAccepted() || tenant.history().mayBeLost(event.emission()) || hasWaited(event))
        .filter(event ->
            lookups.stream()
                .anyMatch(lookup ->
                    List.of(lookup.event(), lookup.origin()).contains(event.emission().type())))
        .mapToLong(event -> event.earliestNs() - 2 * COVER_NS)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A binding's first report of an open match needs a race, a loss or a gap. */
  private void checkOpenMatches(
      ToLongFunction<Map<String, String>> unsureNs, BindingJudge.Gaps gaps) {
    Set<Map<String, String>> seen = new LinkedHashSet<>();
    for (Verdict report :
        openMatches.stream().sorted(Comparator.comparingLong(Verdict::timeNs)).toList()) {
      Invariant.NO_NEEDLESS_DOUBT.require(
          !seen.add(report.binding())
              || Math.min(unsureNs.applyAsLong(report.binding()), gaps.anyFromNs())
                  <= scale.toTrueTime(report.timeNs()) + COVER_NS,
          () -> "nothing allows " + report.toJson());
    }
  }

  private long massLossNs() {
    LongSummaryStatistics lost =
        trace.events().stream()
            .filter(e -> !e.isAccepted())
            .mapToLong(TrueEvent::earliestNs)
            .summaryStatistics();
    return lost.getCount() > MASS_LOSS ? lost.getMin() : Long.MAX_VALUE;
  }

  private long firstGapNs(Predicate<TenantHistory.PossibleGap> chosen) {
    long firstNs =
        events.stream()
            .filter(trace::mayBeTooUncertain)
            .mapToLong(TrueEvent::earliestNs)
            .min()
            .orElse(Long.MAX_VALUE);
    for (TenantHistory.PossibleGap gap : tenant.history().possibleGaps()) {
      if (chosen.test(gap) && !Collections.disjoint(gap.types(), types)) {
        // A gap starts at the last promise in the log, which may be older than the last answer.
        Emission after = gap.after();
        long bornNs = tenant.isJudgedInTrueTime() ? gap.bornNs() - COVER_NS : 0;
        long fromNs = after == null ? bornNs : trace.of(after).earliestNs() - COVER_NS;
        firstNs = Math.min(firstNs, fromNs - gap.reachNs());
      }
    }
    return firstNs;
  }

  /**
   * Every gap that was reported had a cause, and every lost event lies in one that was reported.
   */
  private void checkGapReports(BindingJudge.Gaps gaps) {
    List<TrueEvent> lost = lost();
    Invariant.NO_NEEDLESS_DOUBT.require(
        gapReports.isEmpty()
            || gaps.anyFromNs() != Long.MAX_VALUE
            || !lost.isEmpty()
            || events.stream().anyMatch(this::hasWaited),
        () -> "no fault allows " + gapReports.getFirst().toJson());
    List<Verdict.Gap> reported =
        gapReports.stream().flatMap(verdict -> verdict.gaps().stream()).distinct().toList();
    for (TrueEvent event : lost) {
      Invariant.NO_SILENT_MISS.require(
          history.versions().stream().noneMatch(version -> reads(version, event))
              || trace.isIgnored(event)
              || reported.stream().anyMatch(gap -> holds(gap, event)),
          () ->
              "%s reported no gap for %s, only %s"
                  .formatted(history.versions().getFirst().rule.name(), event, reported));
    }
  }

  /** An event that was dated by a guess of the time must be in a gap at that date. */
  private boolean holds(Verdict.Gap gap, TrueEvent lost) {
    Long datedNs = tenant.history().timeByGuessNs(lost.emission());
    if (datedNs == null) {
      return gap.fromNs() <= scale.toClusterTime(lost, lost.latestNs()) + COVER_NS
          && gap.untilNs() >= scale.toClusterTime(lost, lost.earliestNs()) - COVER_NS;
    }
    return gap.source().equals(lost.emission().client())
        && gap.fromNs() <= datedNs + COVER_NS
        && gap.untilNs() >= datedNs - COVER_NS;
  }

  private static boolean reads(Version version, TrueEvent event) {
    return version.fromNs <= event.earliestNs()
        && event.latestNs() + COVER_NS < version.replacedNs
        && version.rule.triggers().stream()
            .anyMatch(trigger -> trigger.event().equals(event.emission().type()));
  }

  private Slice sliceOf(Map<String, String> binding) {
    Set<Integer> found = new TreeSet<>();
    Set<Map<String, String>> inside = new LinkedHashSet<>();
    for (Trigger trigger : triggers) {
      Map<String, String> inner = new LinkedHashMap<>(binding);
      inner.keySet().retainAll(trigger.fieldByParameter().keySet());
      inside.add(inner);
    }
    inside.forEach(inner -> found.addAll(indexes.getOrDefault(inner, List.of())));
    return new Slice(found.stream().map(events::get).toList(), tenant.isJudgedInTrueTime());
  }

  /**
   * An event that might rightly have been refused can be accepted, and late for part of its bound.
   */
  private List<TrueEvent> partlyLate(Slice slice, List<Verdict> reports) {
    return inLateGaps(slice.events(), reports)
        .filter(event -> tenant.history().mayBeLost(event.emission()) || hasWaited(event))
        .toList();
  }

  /** Those of some events that may lie in a {@code late} gap of their source. */
  private Stream<TrueEvent> inLateGaps(List<TrueEvent> some, List<Verdict> reports) {
    List<Verdict.Gap> late =
        reports.stream()
            .flatMap(verdict -> verdict.gaps().stream())
            .filter(gap -> gap.cause().equals("late"))
            .distinct()
            .toList();
    return some.stream()
        .filter(event ->
            late.stream()
                .anyMatch(gap ->
                    gap.source().equals(event.emission().client())
                        && gap.fromNs() <= inClusterTime(event, event.latestNs())
                        && inClusterTime(event, event.earliestNs()) <= gap.untilNs()));
  }

  /** Converts one end of an event's bounds by the event's own time, so that it keeps its width. */
  private long inClusterTime(TrueEvent event, long endNs) {
    return endNs + scale.toClusterTime(event.timeNs()) - event.timeNs();
  }

  /** The earliest time of those of some events that can change an instance. */
  private long firstChangeNs(List<TrueEvent> some) {
    return some.stream()
        .filter(event -> changingTypes.contains(event.emission().type()))
        .mapToLong(TrueEvent::earliestNs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether an overflow froze the binding's instance, or one that it could have copied. */
  private static boolean overflows(
      Map<Map<String, String>, List<Finding>> truth, Map<String, String> binding) {
    return truth.entrySet().stream()
        .filter(entry -> entry.getValue().stream().anyMatch(finding -> !finding.isViolation()))
        .anyMatch(entry -> binding.entrySet().containsAll(entry.getKey().entrySet()));
  }

  private static Map<Map<String, String>, List<Finding>> byBinding(List<Finding> findings) {
    return findings.stream()
        .collect(groupingBy(Finding::binding, LinkedHashMap::new, Collectors.toList()));
  }
}
