package io.slicewatch.simulator.faults;

import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The random numbers of a run's faults. They come from one stream, and each {@link FaultStep} notes
 * the positions of those that it took. A step that is replayed gets the numbers at its positions,
 * so it does the same whichever other steps there are, and whatever they draw.
 */
final class StepRandom implements RandomGenerator {
  /** A copy of the stream. An int and a long each take one position of it. */
  private static final class Cursor {
    private final SplittableRandom numbers;
    private int position;

    Cursor(SplittableRandom numbers) {
      this.numbers = numbers;
    }

    /** After the last of the positions, it goes on with the numbers that follow. */
    void skipToNextOf(BitSet positions) {
      for (int wanted = positions.nextSetBit(position); position < wanted; position++) {
        numbers.nextLong();
      }
    }
  }

  private final Supplier<SplittableRandom> stream;
  private final Cursor shared;
  private final IdentityHashMap<FaultStep, Cursor> replayed = new IdentityHashMap<>();
  private @Nullable FaultStep step;

  StepRandom(Supplier<SplittableRandom> stream) {
    this.stream = stream;
    this.shared = new Cursor(stream.get());
  }

  /** Has a step read its positions, and no longer note them. */
  void replay(FaultStep saved) {
    replayed.put(saved, new Cursor(stream.get()));
  }

  /** The step that is drawing now. */
  @Nullable FaultStep step() {
    return step;
  }

  <T> T during(@Nullable FaultStep drawer, Supplier<T> task) {
    FaultStep outer = step;
    step = drawer;
    try {
      return task.get();
    } finally {
      step = outer;
    }
  }

  @Override
  public int nextInt() {
    return atNextNumber().nextInt();
  }

  @Override
  public long nextLong() {
    return atNextNumber().nextLong();
  }

  private SplittableRandom atNextNumber() {
    Cursor cursor = replayed.getOrDefault(step, shared);
    if (step != null && replayed.containsKey(step)) {
      cursor.skipToNextOf(step.draws());
    } else if (step != null) {
      step.draws().set(cursor.position);
    }
    cursor.position++;
    return cursor.numbers;
  }
}
