package io.slicewatch.engine.races;

import static io.slicewatch.reference.UncertainSlice.END_NS;
import static io.slicewatch.reference.UncertainSlice.START_NS;
import static io.slicewatch.reference.UncertainSlice.TICK_NS;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.reference.UncertainSlice;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** An {@link UncertainSlice} as the events and notices that tell an engine of it. */
final class ToldSlice {
  private final UncertainSlice slice;
  private final SplittableRandom random;
  private final List<Stamped> events = new ArrayList<>();
  private final Map<Stamped, Long> dropped = new HashMap<>();
  private final Map<Stamped, Long> loggedAfterNs = new HashMap<>();
  private final List<GapNotice> notices = new ArrayList<>();

  /** The engine takes short cuts under an overflow, so for odd seeds each closed gap is one. */
  ToldSlice(UncertainSlice slice, int seed) {
    this.slice = slice;
    this.random = new SplittableRandom(~seed);
    for (UncertainSlice.Event event : slice.events()) {
      events.add(new Stamped(event.stamped(), event.boundNs(), event.boundNs(), Tags.NONE));
      if (event.isDropped()) {
        dropped.put(events.getLast(), event.stamped().timeNs());
      }
    }
    Gap.Reason ifClosed = seed % 2 == 0 ? Gap.Reason.DIED : Gap.Reason.OVERFLOW;
    for (UncertainSlice.Gap given : slice.gaps()) {
      Gap.Reason reason = given.staysOpen() ? Gap.Reason.SILENT : ifClosed;
      Gap gap = gap(given.types(), given.fromNs(), reason);
      notices.add(
          given.staysOpen()
              ? new GapNotice.Opened(given.fromNs(), gap)
              : new GapNotice.Stretch(given.fromNs(), gap, given.untilNs()));
    }
  }

  private Gap gap(List<String> types, long fromNs, Gap.Reason reason) {
    long id = notices.size() + 1L;
    return new Gap(id, "gone" + id, types, fromNs, reason);
  }

  /** Adds a source that is silent for a while, and returns with no event. */
  ToldSlice withEmptySilence() {
    List<Trigger> triggers = slice.rule().triggers();
    String type = triggers.get(random.nextInt(triggers.size())).event();
    Gap gap = gap(List.of(type), later(START_NS), Gap.Reason.SILENT);
    long returnNs = later(gap.fromNs());
    notices.add(new GapNotice.Opened(gap.fromNs(), gap));
    notices.add(new GapNotice.Ended(returnNs, gap.id(), returnNs, true));
    return this;
  }

  /** Makes each closed gap a loss of millions of events. */
  ToldSlice withMassLosses() {
    notices.replaceAll(notice ->
        notice instanceof GapNotice.Stretch small
            ? new GapNotice.Stretch(small.atNs(), small.gap(), small.untilNs(), 2_000_000)
                .adding(2_000_000)
            : notice);
    return this;
  }

  /** Tells of the first gap, if that is closed, only after its time has been judged. */
  ToldSlice withFirstGapLate() {
    if (!notices.isEmpty() && notices.getFirst() instanceof GapNotice.Stretch first) {
      notices.set(0, new GapNotice.Stretch(later(first.untilNs()), first.gap(), first.untilNs()));
    }
    return this;
  }

  /** Has each dropped event arrive after its time has been judged, from a source of its own. */
  ToldSlice withDropsLate() {
    for (Stamped drop : events.stream().filter(dropped::containsKey).toList()) {
      TraceEvent event = drop.event();
      TraceEvent moved =
          TraceEvent.of(
              event.type(), "late" + event.timeNs(), later(event.timeNs()), event.fields());
      Stamped late = new Stamped(moved, drop.earlyNs(), drop.lateNs(), Tags.NONE);
      events.set(events.indexOf(drop), late);
      dropped.put(late, dropped.remove(drop));
    }
    return this;
  }

  /** Has an event arrive when a part of its bound has been judged. */
  ToldSlice withOnePartlyLate() {
    int index = random.nextInt(events.size());
    Stamped event = events.get(index);
    if (event.earlyNs() > 0 && !dropped.containsKey(event)) {
      long judgedNs = event.timeNs() - random.nextInt(2, event.earlyNs());
      Stamped again = event.partlyLate(judgedNs);
      events.add(index + 1, again);
      dropped.put(again, judgedNs - again.lateNs());
      loggedAfterNs.put(again, judgedNs);
      loggedAfterNs.put(event, judgedNs + 1);
    }
    return this;
  }

  private long later(long timeNs) {
    return timeNs + random.nextLong(1, 10 * TICK_NS);
  }

  RacingShards shards(int entryEvents) {
    List<AppliedRules> history = new ArrayList<>(List.of(AppliedRules.always(slice.rules())));
    UncertainSlice.Edit edit = slice.edit();
    if (edit != null) {
      history.add(new AppliedRules(edit.rules(), edit.atNs(), Set.of()));
    }
    long lastNs = events.stream().mapToLong(Stamped::timeNs).reduce(END_NS, Math::max);
    return new RacingShards(
            Program.of(history, 0), events, lastNs + TICK_NS, entryEvents, loggedAfterNs)
        .withGaps(dropped, notices);
  }

  /** The verdicts about the binding, about a part of it, or about the whole rule. */
  List<Verdict> verdicts() {
    return shards(events.size()).whole().verdicts.stream()
        .filter(verdict -> slice.binding().entrySet().containsAll(verdict.binding().entrySet()))
        .toList();
  }

  /** The times, in order, of the binding's violations that are not withdrawn. */
  List<Long> violationsNs() {
    RacingShards shards = shards(events.size()).whole();
    List<Verdict> withdrawn = shards.withdrawn();
    return shards.verdicts.stream()
        .filter(verdict -> verdict.isViolation() && !withdrawn.contains(verdict))
        .filter(verdict -> verdict.binding().equals(slice.binding()) && verdict.timeNs() <= END_NS)
        .map(Verdict::timeNs)
        .sorted()
        .toList();
  }

  @Override
  public String toString() {
    List<Long> placesMs =
        events.stream()
            .filter(dropped::containsKey)
            .map(drop -> UncertainSlice.ms(drop.timeNs()))
            .toList();
    return slice + "\n  told as " + notices + ", with drops at " + placesMs;
  }
}
