package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.Sources;
import java.util.Arrays;

/** The receiving end of {@link SourceNames}: from an input's numbers to this process's. */
final class SourceRefs {
  /** One more than the number in {@link Sources}, so that 0 is a source that was never named. */
  private int[] numbers = new int[64];

  void learn(ByteReader definitions, Sources sources) {
    while (definitions.hasMore()) {
      int ref = definitions.readCount();
      long incarnation = definitions.readLong();
      int nameLength = definitions.readCount();
      int name = definitions.skip(nameLength);
      if (ref >= numbers.length) {
        numbers = Arrays.copyOf(numbers, Math.max(ref + 1, numbers.length * 2));
      }
      if (numbers[ref] == 0) {
        numbers[ref] = 1 + sources.intern(definitions.array(), name, nameLength, incarnation);
      }
    }
  }

  int source(int ref) {
    if (numbers[ref] == 0) {
      throw new IllegalStateException("a batch uses source " + ref + ", which none has named");
    }
    return numbers[ref] - 1;
  }
}
