package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.gaps.Case.Outcome;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.Line;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the state that a late event met at its own time, where its instance has since moved on or
 * ended.
 *
 * <p>A row tells of its own life. An instance that has ended leaves nothing, so while a silent
 * source may yet send late events, those that an event ends are noted here, if one of that source's
 * types would have failed in them. Timers end far too many for that.
 */
final class Hindsight {
  /** A source that stays silent must not fill the memory. */
  static final long WATCHED_FOR_NS = 300_000_000_000L;

  private static final int MOST_STAYS = 8;
  private static final int UNKNOWN = -1;

  /** The last state of an instance that has ended. */
  private record Stay(int state, long fromNs, long untilNs, long keptUntilNs) {
    static void write(ByteWriter out, Stay stay) {
      out.writeVarint(stay.state);
      out.writeLong(stay.fromNs);
      out.writeLong(stay.untilNs);
      out.writeLong(stay.keptUntilNs);
    }

    static Stay read(ByteReader in) {
      return new Stay(in.readCount(), in.readLong(), in.readLong(), in.readLong());
    }
  }

  private final Cases cases;
  private final BindingMap stays;

  /** By state. It follows from the open gaps, and so is not stored. */
  private final long[] watchedUntilNs;

  Hindsight(Cases cases, BindingMap stays) {
    this.cases = cases;
    this.stays = stays;
    this.watchedUntilNs = new long[cases.shape().version.mostStates()];
  }

  /** Takes the gaps that are going on, and tells whether other states are now watched. */
  boolean watch(List<Stretch> gaps, long nowNs) {
    long[] before = watchedUntilNs.clone();
    Arrays.fill(watchedUntilNs, 0);
    for (Stretch stretch : gaps) {
      long untilNs = Value.later(stretch.gap().fromNs(), WATCHED_FOR_NS);
      for (int state = 0; state < cases.shape().version.stateCount(); state++) {
        if (stretch.untilNs() == Timeline.OPEN
            && untilNs >= nowNs
            && mayFailUnseen(stretch.gap().types(), state)) {
          watchedUntilNs[state] = Math.max(watchedUntilNs[state], untilNs);
        }
      }
    }
    return !Arrays.equals(before, watchedUntilNs);
  }

  private boolean mayFailUnseen(List<String> types, int state) {
    RuleShape shape = cases.shape();
    return Arrays.stream(shape.writers).anyMatch(trigger -> shape.mayEnd(trigger, state))
        && IntStream.range(0, shape.version.rule().triggers().size())
            .filter(trigger -> types.contains(shape.version.rule().triggers().get(trigger).event()))
            .anyMatch(trigger -> alwaysFails(trigger, state));
  }

  private boolean alwaysFails(int trigger, int state) {
    Line[] lines = cases.shape().lines(trigger, state);
    return lines.length > 0 && lines[0].fails() && lines[0].source().guard() == null;
  }

  boolean watches(int state) {
    return watchedUntilNs[state] != 0;
  }

  boolean isIdle() {
    return stays.size() == 0 && Arrays.stream(watchedUntilNs).allMatch(untilNs -> untilNs == 0);
  }

  /** Forgets what is over by a time, and tells whether fewer states are now watched. */
  boolean pass(long timeNs) {
    for (Binding due = stays.firstDueBy(timeNs); due != null; due = stays.firstDueBy(timeNs)) {
      stays.remove(due);
    }
    stays.trim();
    boolean hasEnded = false;
    for (int state = 0; state < watchedUntilNs.length; state++) {
      if (watches(state) && watchedUntilNs[state] <= timeNs) {
        watchedUntilNs[state] = 0;
        hasEnded = true;
      }
    }
    return hasEnded;
  }

  /** Takes an event that is about to end its own binding's row. */
  void ending(Occasion.Event event, int state) {
    long timeNs = event.timeNs();
    Binding binding = event.binding();
    Instance row = timeNs <= watchedUntilNs[state] ? cases.rowOf(binding) : null;
    if (row != null) {
      List<Stay> all = new ArrayList<>(staysOf(binding, timeNs));
      all.add(new Stay(state, row.story().enteredNs(), timeNs, watchedUntilNs[state]));
      ByteWriter out = new ByteWriter(64);
      DoubtCodec.writeAll(
          out, all.subList(Math.max(0, all.size() - MOST_STAYS), all.size()), Stay::write);
      stays.put(binding, out.toArray(), all.stream().mapToLong(Stay::keptUntilNs).max().orElse(0));
    }
  }

  private List<Stay> staysOf(Binding binding, long nowNs) {
    byte[] bytes = stays.get(binding);
    List<Stay> all =
        bytes == null ? List.of() : new ByteReader(bytes, 0, bytes.length).readAll(Stay::read);
    return all.stream().filter(stay -> stay.keptUntilNs >= nowNs).toList();
  }

  /** Whether an event at an earlier time would have met what one meets now. */
  boolean hasStoodSince(Binding binding, long timeNs, long nowNs) {
    RuleShape shape = cases.shape();
    if (staysOf(binding, nowNs).stream().anyMatch(stay -> stay.untilNs >= timeNs)) {
      return false;
    }
    for (int level = shape.levelOf(binding.mask()); level >= 0 && !shape.readsTime; level--) {
      Instance row = cases.rowOf(binding.project(shape.levels[level]));
      if (row != null) {
        Instance.Story story = row.story();
        return Math.max(story.openedNs(), Math.max(story.enteredNs(), story.changedNs())) <= timeNs;
      }
    }
    return shape.writers.length == 0 && !shape.readsTime;
  }

  /** Returns a late event's step at its own time, if that is known to have failed. */
  @Nullable Outcome failedStep(Binding binding, Occasion.Event event, long eventNs) {
    RuleShape shape = cases.shape();
    int state = stateAt(binding, eventNs, event.timeNs());
    if (state == UNKNOWN || !alwaysFails(event.route().trigger(), state)) {
      return null;
    }
    Value[] values = new Value[shape.version.variables().count()];
    Arrays.setAll(values, i -> Value.any(shape.version.variables().type(i)));
    List<Move> moves = new ArrayList<>();
    event
        .step(shape)
        .move(new World(state, values, World.NO_DEADLINE, null), 0, Case.nothing(shape), moves);
    return moves.stream()
        .filter(Move::fails)
        .findFirst()
        .map(move -> new Outcome(move, List.of(move), false))
        .orElse(null);
  }

  /**
   * Whether the state that it met may have named it. An event at no level may have met instances
   * that have ended, whose other keys are forgotten. Its own keys stand for them if it can fail.
   */
  boolean mayHaveMattered(Binding binding, Occasion.Event event, long eventNs) {
    RuleShape shape = cases.shape();
    int met = stateAt(binding, eventNs, event.timeNs());
    return IntStream.range(0, shape.version.stateCount())
        .filter(state -> met == UNKNOWN || state == met)
        .mapToObj(state -> shape.lines(event.route().trigger(), state))
        .flatMap(Arrays::stream)
        .anyMatch(line -> line.fails() || (line.keepsCopy() && shape.levelOf(binding.mask()) >= 0));
  }

  /** The state of a binding's instance at an earlier time, or of the one that it would copy. */
  private int stateAt(Binding binding, long timeNs, long nowNs) {
    RuleShape shape = cases.shape();
    int own = shape.levelOf(binding.mask());
    for (int level = own; level >= 0; level--) {
      Binding part = binding.project(shape.levels[level]);
      Instance row = cases.rowOf(part);
      if (row != null && row.story().openedNs() <= timeNs) {
        return stateAt(row, timeNs);
      }
      for (Stay stay : staysOf(part, nowNs)) {
        if (stay.fromNs <= timeNs && timeNs <= stay.untilNs) {
          return stay.state;
        }
      }
      if (shape.mayEnd(Step.TIMER) || Arrays.stream(shape.writers).anyMatch(shape::mayEnd)) {
        return UNKNOWN;
      }
    }
    return own < 0 ? UNKNOWN : 0;
  }

  private int stateAt(Instance row, long timeNs) {
    Instance.Story story = row.story();
    if (row.overflowed()) {
      return UNKNOWN;
    } else if (story.enteredNs() <= timeNs) {
      return row.state();
    }
    int first = story.openedState();
    return story.enteredFrom() == first && !cases.shape().loops(first) ? first : UNKNOWN;
  }

  BindingMap map() {
    return stays;
  }
}
