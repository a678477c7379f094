package io.slicewatch.simulator.faults;

import io.slicewatch.simulator.oracle.ClockLimits;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What every kind of fault needs: chance, a way to be undone later, and a record. */
final class Schedule {
  private final SimulatedWorld world;
  private final ClockLimits limits;
  private final StepRandom random;
  private final Consumer<String> history;
  private final Set<Runnable> undos = new LinkedHashSet<>();
  private final List<FaultStep> steps = new ArrayList<>();
  private final IdentityHashMap<FaultStep, String> firstNotes = new IdentityHashMap<>();

  Schedule(SimulatedWorld world, ClockLimits limits, Consumer<String> history) {
    this.limits = limits;
    this.world = world;
    this.random = new StepRandom(world.newRepeatableRandom());
    this.history = history;
  }

  RandomGenerator random() {
    return random;
  }

  <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  void note(String what) {
    history.accept(what);
    FaultStep step = random.step();
    if (step != null) {
      firstNotes.putIfAbsent(step, "  # " + what);
    }
  }

  /** Does a new step now. */
  void take(long atNs, @Nullable Fault fault, int node, Runnable effect) {
    FaultStep step = new FaultStep(atNs, fault, node, new BitSet());
    steps.add(step);
    run(step, effect);
  }

  /** Does a saved step now. */
  void repeat(FaultStep step, Runnable effect) {
    random.replay(step);
    steps.add(step);
    run(step, effect);
  }

  /** Makes a task that runs later draw its random numbers as part of the present step. */
  Runnable inThisStep(Runnable task) {
    FaultStep step = random.step();
    return () -> run(step, task);
  }

  /** A chance that is drawn again and again, as part of the present step. */
  BooleanSupplier chance(int percent) {
    FaultStep step = random.step();
    return () -> random.during(step, () -> random.nextInt(100) < percent);
  }

  private void run(@Nullable FaultStep step, Runnable task) {
    random.during(
        step,
        () -> {
          task.run();
          return task;
        });
  }

  /** A line for each step so far, with what it did as a comment. */
  List<String> stepLines() {
    return steps.stream().map(step -> step + firstNotes.getOrDefault(step, "")).toList();
  }

  /** Lengths are spread evenly over their orders of magnitude, from 10 ms on. */
  Duration lengthWithin(Duration longest) {
    double exponent =
        random.nextDouble(StrictMath.log(10), StrictMath.log((double) longest.toMillis()));
    return Duration.ofMillis(
        random.nextBoolean()
            ? (long) StrictMath.exp(exponent)
            : random.nextLong(longest.toMillis()));
  }

  void undoWithin(Duration longest, String what, Runnable undo) {
    undoAfter(lengthWithin(longest), what, Duration.ZERO, undo);
  }

  /**
   * Notes a fault that has begun, and has it undone later.
   *
   * @param clockError how much the fault may add to the error bound of a stamp, besides drift
   */
  void undoAfter(Duration length, String what, Duration clockError, Runnable undo) {
    Runnable calm = limits.begin(clockError);
    note(what + " for " + length.toMillis() + " ms");
    Runnable noted =
        inThisStep(() -> {
          note("  over: " + what);
          calm.run();
          undo.run();
        });
    undos.add(noted);
    world.schedule(
        length.toNanos(),
        () -> {
          if (undos.remove(noted)) {
            noted.run();
          }
        });
  }

  void undoAll() {
    List<Runnable> due = List.copyOf(undos);
    undos.clear();
    due.forEach(Runnable::run);
  }
}
