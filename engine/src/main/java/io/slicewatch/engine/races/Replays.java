package io.slicewatch.engine.races;

import static io.slicewatch.engine.Verdict.Kind.VIOLATION;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.races.SliceReplay.Matched;
import io.slicewatch.engine.races.SliceReplay.OtherTotals;
import io.slicewatch.engine.races.SliceReplay.Step;
import io.slicewatch.engine.races.SliceReplay.Stretch;
import io.slicewatch.engine.races.SliceReplay.Tried;
import io.slicewatch.engine.races.Slices.Match;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replays the bindings of one rule that were picked for a stretch, one at a time. A parent may have
 * millions of children, so what they come to waits off the heap until the stretch is certain.
 *
 * <p>Children with no event of their own have the same slice. Those that ignore all of it need no
 * replay, and the rest share one if they differ only in {@linkplain FarDeadlines far deadlines}.
 */
final class Replays {
  private static final int MOST_SHARED_SLICES = 16;
  private static final int MOST_SHARED_RESULTS = 256;

  private record Result(
      RacedBinding kept,
      List<Step> suspects,
      List<Tried> tried,
      List<Matched> matched,
      List<Step> meetingOthers,
      List<OtherTotals> otherTotals,
      List<Long> settlementsNs,
      long frozenNs,
      long undecidedNs) {}

  /** The events of bindings that have none of their own, and their results by how they start. */
  private record SharedSlice(
      List<SliceEvent> events, BitSet heedingStates, Span extent, Map<ByteBuffer, Result> known) {}

  /** A replay that has run out of work. */
  private record Unfinished(ByteBuffer start, SliceReplay replay) {}

  private final EngineCore engine;
  private final RuleRaces races;
  private final Slices slices;
  private final Stretch stretch;

  /** By the parts of a binding that the slice comes from. */
  private final Map<List<Binding>, SharedSlice> shared = new HashMap<>();

  private long undecidedNs = Long.MAX_VALUE;

  /** How many of the picked bindings have been played. */
  private int played;

  private @Nullable Unfinished unfinished;
  private long mostWork;

  /** Nothing changes for later stretches until {@link #keep}. */
  Replays(EngineCore engine, RuleRaces races, Slices slices, Stretch stretch) {
    this.engine = engine;
    this.races = races;
    this.slices = slices;
    this.stretch = stretch;
    races.failures.clear();
    races.settlements.clear();
    races.replayed.clear();
  }

  /** Plays on until {@link ScenarioSteps#work} reaches a limit, and tells whether all are done. */
  boolean play(long untilWork) {
    mostWork = untilWork;
    while (played < races.picked.size()) {
      if (races.steps().work++ >= mostWork || !replay(races.picked.at(played))) {
        return false;
      }
      played++;
    }
    return true;
  }

  /** The time of the first failure that cannot be judged without seeing further, if any. */
  long undecidedNs() {
    return undecidedNs;
  }

  /** Stores where the next replays start. Parents go first, since children take after them. */
  void keep() {
    for (int level : races.rule().levels()) {
      races.replayed.forEach((binding, kept, dueNs) -> {
        if (binding.mask() != level) {
          return;
        } else if (kept.length == 0) {
          races.raced.remove(binding);
        } else if (dueNs == Long.MAX_VALUE) {
          races.keep(binding, kept, stretch.untilNs());
        } else {
          races.raced.put(binding, kept, dueNs);
        }
      });
    }
    races.replayed.empty();
  }

  /** Tells whether it has finished. If not, another call goes on where this one has stopped. */
  private boolean replay(Binding binding) {
    RacedBinding start = races.start(engine, binding);
    List<Match> own = slices.exactly(races.rule(), binding);
    if (!own.isEmpty() || races.storedTimes().has(binding)) {
      List<SliceEvent> events = events(binding, own);
      Result result = postpone(binding, start, events) ? null : play(start, events);
      if (result != null) {
        note(binding, result, result.kept);
      }
      return unfinished == null;
    }
    List<Binding> parts = partsThatMatter(binding);
    if (parts.isEmpty() && postpone(binding, start, List.of())) {
      return true;
    }
    if (shared.size() == MOST_SHARED_SLICES && !shared.containsKey(parts)) {
      shared.clear();
    }
    SharedSlice slice = shared.computeIfAbsent(parts, _ -> share(events(binding, own)));
    return (ignores(start.trace().own(), slice) && !races.raced.has(binding))
        || replayShared(binding, start, slice);
  }

  private boolean postpone(Binding binding, RacedBinding start, List<SliceEvent> events) {
    Postponement postponement = races.postponement();
    Postponement.Outcome outcome =
        postponement == null || binding.mask() != races.rule().fullMask()
            ? null
            : postponement.take(start, events, stretch);
    if (outcome != null) {
      RacedBinding kept = outcome.kept();
      races.replayed.put(binding, kept == null ? new byte[0] : kept.toBytes(), outcome.dueNs());
    }
    return outcome != null;
  }

  private boolean replayShared(Binding binding, RacedBinding start, SharedSlice slice) {
    FarDeadlines far = new FarDeadlines(races.rule(), start, slice.extent);
    RacedBinding alike = far.hide(start);
    if (slice.known.size() == MOST_SHARED_RESULTS) {
      slice.known.clear();
    }
    Result result =
        slice.known.computeIfAbsent(
            ByteBuffer.wrap(alike.toBytes()), _ -> play(alike, slice.events));
    RacedBinding kept = result == null ? null : far.restore(result.kept);
    if (result != null && kept == null) {
      result = play(start, slice.events);
    }
    if (result != null) {
      note(binding, result, kept == null ? result.kept : kept);
    }
    return result != null;
  }

  /** The smaller parts of a binding that have events in the block, or a badly timed stored time. */
  private List<Binding> partsThatMatter(Binding binding) {
    List<Binding> parts = new ArrayList<>(2);
    for (int mask : races.masks()) {
      if ((mask & ~binding.mask()) == 0 && mask != binding.mask()) {
        Binding part = binding.project(mask);
        if (races.storedTimes().has(part) || !slices.exactly(races.rule(), part).isEmpty()) {
          parts.add(part);
        }
      }
    }
    return parts;
  }

  /** A binding's slice after the cut, given the events that bind exactly its keys. */
  private List<SliceEvent> events(Binding binding, List<Match> own) {
    List<Match> matches = slices.after(races, binding, own, stretch.cutNs());
    return races.storedTimes().mark(binding, slices.events(matches), stretch.cutNs());
  }

  private SharedSlice share(List<SliceEvent> events) {
    BitSet heeding = new BitSet();
    events.stream()
        .map(SliceEvent::route)
        .distinct()
        .forEach(route -> {
          for (int state = 0; state < races.rule().stateCount(); state++) {
            heeding.set(state, heeding.get(state) || route.lines(state).length > 0);
          }
        });
    Span extent =
        events.stream()
            .map(SliceEvent::span)
            .reduce(new Span(stretch.cutNs(), stretch.horizonNs()), Span::hull);
    return new SharedSlice(events, heeding, extent, new HashMap<>());
  }

  private static boolean ignores(InstanceState own, SharedSlice slice) {
    return own.isLive()
        && !slice.heedingStates.get(own.state())
        && FarDeadlines.isAfter(own.deadline(), slice.extent);
  }

  /** Returns null if it runs out of work. */
  private @Nullable Result play(RacedBinding start, List<SliceEvent> events) {
    SliceReplay replay =
        unfinished != null && unfinished.start.equals(ByteBuffer.wrap(start.toBytes()))
            ? unfinished.replay
            : new SliceReplay(
                races.steps(),
                start,
                events,
                stretch,
                races.mayMeetGaps && !races.hasUnknownTotals);
    if (!replay.play(mostWork)) {
      unfinished = new Unfinished(ByteBuffer.wrap(start.toBytes()), replay);
      return null;
    }
    unfinished = null;
    return new Result(
        replay.kept(),
        replay.suspects,
        replay.tried,
        replay.matched,
        replay.meetingOthers,
        replay.otherTotals,
        replay.settlementsNs,
        replay.frozenNs,
        replay.undecidedNs());
  }

  private void note(Binding binding, Result result, RacedBinding kept) {
    undecidedNs = Math.min(undecidedNs, result.undecidedNs);
    if (undecidedNs != Long.MAX_VALUE) {
      return;
    }
    for (Step step : result.suspects) {
      VerdictId id = violationId(binding, step);
      races.failures.suspect(id);
      races.failures.suspect(races.underGap(binding, step.timeNs(), id));
    }
    result.tried.forEach(
        each -> races.failures.tried(violationId(binding, each.step()), each.group()));
    for (Matched each : result.matched) {
      long timeNs = each.step().timeNs();
      races.failures.matched(violationId(binding, each.step()), each.byNs());
      engine.gaps().mayBeLater(races.rule(), timeNs, each.byNs());
    }
    result.meetingOthers.forEach(step -> races.failures.meetingOthers(violationId(binding, step)));
    result.otherTotals.forEach(
        each -> races.failures.otherTotals(violationId(binding, each.step()), each.met()));
    races.freeze(binding, result.frozenNs);
    races.settlements.put(binding, result.settlementsNs);
    races.replayed.put(binding, kept.toBytes(), Long.MAX_VALUE);
  }

  private VerdictId violationId(Binding binding, Step step) {
    SliceEvent event = step.event();
    return event == null
        ? Verdicts.id(VIOLATION, binding, races.rule(), step.timeNs())
        : Verdicts.id(
            VIOLATION,
            binding,
            event.route(),
            engine.sources(),
            slices.chains.block(),
            event.place());
  }
}
