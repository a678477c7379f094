package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.Sources;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The receiving end of one {@link SourceNames}: from an input's numbers to this process's. Threads
 * share it, and each looks up only the sources that it has itself {@linkplain #learn learnt}.
 */
final class SourceRefs {
  static final long[] NONE_PASSING = {};

  private static final VarHandle NUMBER = MethodHandles.arrayElementVarHandle(int[].class);

  /** One more than the number in {@link Sources}, so that 0 is a source that was never named. */
  private volatile int[] numbers = new int[64];

  /**
   * Takes a batch's definitions. It returns those of its passing sources, in rising order: each has
   * the batch's number in its high half, and this process's in its low one.
   */
  long[] learn(ByteReader definitions, Sources sources) {
    LongStream.Builder passing = null;
    while (definitions.hasMore()) {
      int ref = definitions.readCount();
      long incarnation = definitions.readLong();
      int nameLength = definitions.readCount();
      int name = definitions.skip(nameLength);
      int source = sources.intern(definitions.array(), name, nameLength, incarnation);
      int[] known = numbers;
      if (ref >= SourceNames.FIRST_PASSING) {
        passing = (passing == null ? LongStream.builder() : passing).add((long) ref << 32 | source);
      } else if (ref >= known.length || (int) NUMBER.getAcquire(known, ref) != source + 1) {
        // An input that has lost its end gives out that end's numbers again.
        put(ref, source);
      }
    }
    return passing == null ? NONE_PASSING : passing.build().toArray();
  }

  private synchronized void put(int ref, int source) {
    int[] known = numbers;
    if (ref >= known.length) {
      known = Arrays.copyOf(known, Math.max(ref + 1, known.length * 2));
      numbers = known;
    }
    NUMBER.setRelease(known, ref, source + 1);
  }

  /** Replaces the input's numbers by this process's, in some {@linkplain EventHead senders}. */
  void translate(long[] senders, int from, int to, long[] passing) {
    int[] known = numbers;
    int all = 0;
    for (int i = from; i < to; i++) {
      int ref = EventHead.source(senders[i]);
      int source = ref < SourceNames.FIRST_PASSING ? known[ref] - 1 : numberOf(ref, passing);
      all |= source;
      senders[i] = EventHead.withSource(senders[i], source);
    }
    if (all < 0) {
      throw new IllegalStateException("a batch uses a source that is unnamed");
    }
  }

  private static int numberOf(int ref, long[] passing) {
    int at = Arrays.binarySearch(passing, (long) ref << 32);
    return (int) passing[at < 0 ? ~at : at];
  }
}
