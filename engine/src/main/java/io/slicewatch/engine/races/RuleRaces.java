package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.Glimpse;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.BindingMap;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** All that one engine keeps about one rule's races. */
final class RuleRaces {
  /** Holds a {@link RacedBinding} for each binding that needs one. */
  final BindingMap raced;

  /** Holds what {@link Margins} remembers of failures. */
  final BindingMap crossings;

  /** The IDs under which the failures that are only suspects may yet be raised. */
  final Set<VerdictId> suspects = new HashSet<>();

  /**
   * Half of the ID of each binding's suspects that a gap holds back, and that a race bears on too.
   */
  final BindingMap heldBack;

  private final BindingMap badTimes;
  private final Glimpse scratch;
  private StoredTimes storedTimes;
  private ScenarioSteps steps;
  private int[] masks = {};
  private long shortestTimerNs;
  private long longestTimerNs;
  private boolean timersStartTimers;

  RuleRaces(Engine engine, RuleVersion rule, Room room, Glimpse scratch) {
    this.scratch = scratch;
    this.steps = new ScenarioSteps(rule, scratch);
    measure();
    int[] parts = Arrays.stream(masks).filter(mask -> mask != rule.fullMask()).toArray();
    this.raced = new BindingMap(room, engine.program(), parts);
    this.badTimes = new BindingMap(room, engine.program(), new int[0]);
    this.storedTimes = new StoredTimes(rule, badTimes);
    this.heldBack = new BindingMap(room, engine.program(), new int[0]);
    this.crossings = new BindingMap(room, engine.program(), new int[0]);
  }

  /** Moves to the same version in a newer program. */
  void follow(RuleVersion rule) {
    if (!rule.equals(steps.rule)) {
      steps = new ScenarioSteps(rule, scratch);
      storedTimes = new StoredTimes(rule, badTimes);
      measure();
    }
  }

  private void measure() {
    RuleVersion rule = steps.rule;
    masks = rule.routes().stream().mapToInt(Route::mask).distinct().toArray();
    shortestTimerNs = Timer.NEVER;
    longestTimerNs = 0;
    timersStartTimers = false;
    for (int state = 0; state < rule.stateCount(); state++) {
      Timer timer = rule.timer(state);
      if (timer.exists()) {
        shortestTimerNs = Math.min(shortestTimerNs, timer.durationNs());
        longestTimerNs =
            Math.max(longestTimerNs, timer.isComputed() ? Timer.NEVER : timer.durationNs());
        timersStartTimers |=
            Arrays.stream(timer.lines())
                .anyMatch(line -> line.target() >= 0 && rule.timer(line.target()).exists());
      }
    }
  }

  ScenarioSteps steps() {
    return steps;
  }

  StoredTimes storedTimes() {
    return storedTimes;
  }

  RuleVersion rule() {
    return steps.rule;
  }

  Commutation commutation() {
    return steps.commutation;
  }

  /** The sets of parameters that the rule's events bind. */
  int[] masks() {
    return masks;
  }

  /** 0 if a deadline is computed, and {@link Timer#NEVER} if there are no timers. */
  long shortestTimerNs() {
    return shortestTimerNs;
  }

  boolean timersStartTimers() {
    return timersStartTimers;
  }

  /** No deadline after a time follows from an event before the one that this returns. */
  long oldestStartNs(long timeNs) {
    return timersStartTimers || longestTimerNs == Timer.NEVER
        ? Long.MIN_VALUE
        : Times.plus(timeNs, -longestTimerNs);
  }

  /** Whether something is kept about a binding, or about one of its parents. */
  boolean concerns(Binding binding) {
    return raced.size() > 0
        && Arrays.stream(rule().levels())
            .anyMatch(level -> (level & ~binding.mask()) == 0 && raced.has(binding.project(level)));
  }

  /** Returns where a replay of a binding starts, when the engine's rows are at the rule's cut. */
  RacedBinding start(Engine engine, Binding binding) {
    int top = steps.levelOf(binding.mask());
    for (int level = top; level >= 0 && raced.size() > 0; level--) {
      byte[] bytes = raced.get(binding.project(rule().levels()[level]));
      if (bytes != null) {
        RacedBinding kept = RacedBinding.fromBytes(bytes, rule());
        return level == top ? kept : kept.extendedBy(steps.read(engine, binding));
      }
    }
    return new RacedBinding(steps.read(engine, binding), null, List.of());
  }

  /** The ID of the suspect that a gap makes of a violation. */
  VerdictId underGap(Binding binding, long timeNs, VerdictId violation) {
    return Verdicts.id(binding, rule(), timeNs, violation.low());
  }

  void holdBack(Verdict suspect) {
    Binding binding = Binding.of(rule(), suspect.binding());
    byte[] ids = Objects.requireNonNullElse(heldBack.get(binding), new byte[0]);
    ByteBuffer more = ByteBuffer.allocate(ids.length + Long.BYTES).put(ids);
    heldBack.put(binding, more.putLong(suspect.id().low()).array(), Long.MAX_VALUE);
  }

  /** Whether a violation that a gap has let go of is one that a race bears on. */
  boolean isHeldBack(Verdict violation) {
    byte[] ids =
        heldBack.size() == 0 ? null : heldBack.get(Binding.of(rule(), violation.binding()));
    for (int at = 0; ids != null && at < ids.length; at += Long.BYTES) {
      if (ByteBuffer.wrap(ids).getLong(at)
          == underGap(Binding.of(rule(), violation.binding()), violation.timeNs(), violation.id())
              .low()) {
        return true;
      }
    }
    return false;
  }

  private List<BindingMap> maps() {
    return List.of(raced, crossings, heldBack, badTimes);
  }

  void write(ByteWriter out, Predicate<Binding> isWanted) {
    for (BindingMap map : maps()) {
      map.forEach((binding, value, dueNs) -> {
        if (isWanted.test(binding)) {
          out.writeVarint(binding.mask());
          out.writeBytes(binding.keys());
          out.writeBytes(value);
          out.writeLong(dueNs);
        }
      });
      out.writeVarint(Binding.EMPTY.mask());
    }
  }

  void read(ByteReader in, Predicate<Binding> isWanted) {
    for (BindingMap map : maps()) {
      for (int mask; (mask = in.readCount()) != Binding.EMPTY.mask(); ) {
        Binding binding = new Binding(mask, in.readBytes());
        byte[] value = in.readBytes();
        long dueNs = in.readLong();
        if (isWanted.test(binding)) {
          map.put(binding, value, dueNs);
        }
      }
    }
  }

  boolean isEmpty() {
    return raced.size() + crossings.size() + heldBack.size() + badTimes.size() + suspects.size()
        == 0;
  }

  void clear() {
    maps().forEach(BindingMap::clear);
    suspects.clear();
  }
}
