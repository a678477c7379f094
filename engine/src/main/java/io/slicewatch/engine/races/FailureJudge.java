package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.RaceFacts;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.races.Slices.Match;
import io.slicewatch.wire.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a race that no replay follows makes a failure a suspect. It asks {@link Margins}
 * just as a row raises the failure, while the row is still as the failing event found it.
 */
final class FailureJudge {
  /** Two events further apart than this cannot race. */
  private static final long RACE_NS = 2 * Protocol.MAX_ERROR_NS;

  private static final long RECHECK_NS = 60_000_000_000L;

  /** A slice with this many events is read once for all its failures. */
  private static final int LONG_SLICE = 16;

  /** The slices of a parent's children each repeat the parent's events. */
  private static final int MOST_REMEMBERED_EVENTS = 1 << 17;

  private record Key(int rule, Binding binding) {}

  private record Slice(List<Match> matches, Margins margins) {}

  private final EngineCore engine;
  private final Slices slices;
  private final Map<Key, Slice> longSlices = new HashMap<>();
  final long cutNs;
  private int rememberedEvents;

  /** One step asks about its slice several times in a row. */
  private Map.@Nullable Entry<Key, Slice> lastSlice;

  private @Nullable PartlyLate partlyLate;

  FailureJudge(EngineCore engine, Slices slices, long cutNs) {
    this.cutNs = cutNs;
    this.engine = engine;
    this.slices = slices;
  }

  boolean reads(@Nullable KeyChains chains) {
    return slices.chains.equals(chains);
  }

  /** Whether a race that no replay follows may have spared a violation, or a gap's suspect. */
  boolean isUnsure(RuleRaces races, Verdict verdict) {
    Commutation commutation = races.commutation();
    if (races.frozen.size() + races.busy.size() > 0
        && races.isUntried(Binding.of(races.rule(), verdict.binding()), verdict.timeNs())) {
      return true;
    } else if (verdict.evidence().isEmpty()
        || !(verdict.evidence().getLast() instanceof Evidence.Event)) {
      return commutation.mayFreezeUntried() && mayHaveFrozenInTime(races, verdict);
    } else if (!(commutation.hasGuardsOnTimeOrVariables()
        || commutation.mayFreezeUntried()
        || (commutation.hasWriters() && !partlyLate().isEmpty()))) {
      return false;
    }
    Binding binding = Binding.of(races.rule(), verdict.binding());
    Slice slice = slice(races, binding);
    long timeNs = verdict.timeNs();
    UnaryOperator<VerdictId> asReported =
        id -> verdict.isViolation() ? id : races.underGap(binding, timeNs, id);
    int index = find(slice, binding, timeNs, id -> asReported.apply(id).equals(verdict.id()));
    if (index < 0) {
      return false;
    }
    Match match = slice.matches.get(index);
    InstanceState met = races.steps().met(races.steps().read(engine, binding));
    VerdictId violation = violationId(binding, match);
    Span tried = races.failures.triedAround(violation);
    Crossing earlier = crossing(engine, races, binding);
    long looks = slice.margins.looks;
    Margins.Ruling ruling = slice.margins.judge(index, met, earlier, tried);
    Crossing crossing = ruling.crossing();
    if (crossing != null) {
      races.crossings.put(binding, crossing.toBytes(), crossing.latestNs() + 2 * RACE_NS);
    }
    boolean isUnsure =
        !ruling.stands()
            || races.failures.otherTotalsOf(violation).stream()
                .anyMatch(other -> !slice.margins.judge(index, other, earlier, tried).stands())
            || slice.margins.mayMeetOverflow(index, met)
            || readsForgottenState(commutation, match);
    engine.spend(races.rule().index(), slice.margins.looks - looks);
    return isUnsure;
  }

  /** Notes that a binding may be frozen, if a step's racers may overflow in some order. */
  void weighLargeStep(RuleRaces races, Binding binding, VerdictId step, long timeNs) {
    if (!races.mayBeFrozen(binding, timeNs)) {
      Slice slice = slice(races, binding);
      int index = find(slice, binding, timeNs, step::equals);
      InstanceState met = races.steps().met(races.steps().read(engine, binding));
      Margins margins = slice.margins;
      if (index >= 0 && margins.isLarge(index, met) && margins.mayMeetOverflow(index, met)) {
        races.freeze(binding, timeNs);
      }
    }
  }

  /** The index of the event at a time whose violation would have a wanted ID, or -1. */
  private int find(Slice slice, Binding binding, long timeNs, Predicate<VerdictId> isWanted) {
    return IntStream.range(slice.margins.firstFrom(timeNs), slice.margins.firstFrom(timeNs + 1))
        .filter(index -> isWanted.test(violationId(binding, slice.matches.get(index))))
        .findFirst()
        .orElse(-1);
  }

  /**
   * Whether an observer or a sum that may have come before a deadline overflows on its instance.
   */
  private boolean mayHaveFrozenInTime(RuleRaces races, Verdict timeout) {
    Binding binding = Binding.of(races.rule(), timeout.binding());
    InstanceState due = races.steps().read(engine, binding).own();
    return due.deadlineNs() == timeout.timeNs()
        && slice(races, binding).margins.mayMeetOverflow(due);
  }

  /** An event that can change an instance needs no such check: its late record is a gap there. */
  private boolean readsForgottenState(Commutation commutation, Match match) {
    return commutation.hasWriters()
        && commutation.isObserver(match.route().trigger())
        && partlyLate().has(slices.chains.block(), match);
  }

  private PartlyLate partlyLate() {
    if (partlyLate == null) {
      partlyLate = new PartlyLate(engine.sources(), slices.chains.block());
    }
    return partlyLate;
  }

  /** See {@link Margins#hasRival}. */
  boolean hasRacer(
      RuleRaces races,
      Binding binding,
      VerdictId step,
      long timeNs,
      boolean countsSums,
      RaceFacts.Racers racers) {
    Slice slice = slice(races, binding);
    int index = find(slice, binding, timeNs, step::equals);
    return index >= 0 && slice.margins.hasRival(index, countsSums, racers);
  }

  /** See {@link RaceFacts#mayBeOvertaken}. */
  boolean mayBeOvertaken(RuleRaces races, Binding binding, long deadlineNs) {
    Margins margins = slice(races, binding).margins;
    return margins.slice.stream()
        .skip(margins.firstFrom(deadlineNs + 1))
        .takeWhile(event -> event.timeNs() - deadlineNs <= 2L * Protocol.MAX_ERROR_NS)
        .anyMatch(event ->
            event.span().firstNs() <= deadlineNs
                && !races.commutation().isObserver(event.trigger()));
  }

  AlikeRacers alikeRacers(RuleRaces races, Binding binding) {
    return slice(races, binding).margins.alikeRacers();
  }

  private Slice slice(RuleRaces races, Binding binding) {
    Key key = new Key(races.rule().index(), binding);
    Slice slice =
        lastSlice != null && lastSlice.getKey().equals(key)
            ? lastSlice.getValue()
            : longSlices.get(key);
    if (slice == null) {
      List<Match> matches =
          slices.after(races, binding, slices.exactly(races.rule(), binding), Long.MIN_VALUE);
      List<SliceEvent> events = races.storedTimes().mark(binding, slices.events(matches), cutNs);
      slice = new Slice(matches, new Margins(races.steps(), events));
      if (matches.size() >= LONG_SLICE) {
        rememberedEvents += matches.size();
        if (rememberedEvents > MOST_REMEMBERED_EVENTS) {
          longSlices.clear();
          rememberedEvents = matches.size();
        }
        longSlices.put(key, slice);
      } else {
        lastSlice = Map.entry(key, slice);
      }
    }
    return slice;
  }

  private VerdictId violationId(Binding binding, Match match) {
    return Verdicts.id(
        Verdict.Kind.VIOLATION,
        binding,
        match.route(),
        engine.sources(),
        slices.chains.block(),
        match.event());
  }

  /**
   * What a binding's earlier failures left, with no slack if its instance is newer than they are.
   */
  private static Crossing crossing(EngineCore engine, RuleRaces races, Binding binding) {
    byte[] bytes = races.crossings.get(binding);
    Crossing crossing =
        bytes == null ? Crossing.none(races.rule().variables().count()) : Crossing.fromBytes(bytes);
    if (!crossing.hasSlack()) {
      return crossing;
    }
    Instance row = engine.find(races.rule().index(), binding);
    return row != null && row.story().openedNs() <= crossing.latestNs() + RACE_NS
        ? crossing
        : crossing.withoutSlack();
  }

  /** Forgets the failures that no longer bear on any other. */
  static void forgetCrossings(EngineCore engine, RuleRaces races, long cutNs) {
    for (Binding binding; (binding = races.crossings.firstDueBy(cutNs)) != null; ) {
      Crossing crossing = crossing(engine, races, binding);
      if (crossing.hasSlack()) {
        races.crossings.put(binding, crossing.toBytes(), cutNs + RECHECK_NS);
      } else {
        races.crossings.remove(binding);
      }
    }
    races.crossings.trim();
  }
}
