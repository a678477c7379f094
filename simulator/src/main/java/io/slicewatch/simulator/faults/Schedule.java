package io.slicewatch.simulator.faults;

import io.slicewatch.simulator.oracle.ClockLimits;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What every kind of fault needs: chance, a way to be undone later, and a record. */
final class Schedule {
  private final SimulatedWorld world;
  private final ClockLimits limits;
  private final RandomGenerator random;
  private final Consumer<String> history;
  private final Set<Runnable> undos = new LinkedHashSet<>();

  Schedule(SimulatedWorld world, ClockLimits limits, Consumer<String> history) {
    this.limits = limits;
    this.world = world;
    this.random = world.newRandom();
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
        () -> {
          note("  over: " + what);
          calm.run();
          undo.run();
        };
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
