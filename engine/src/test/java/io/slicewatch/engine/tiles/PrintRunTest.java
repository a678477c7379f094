package io.slicewatch.engine.tiles;

import static io.slicewatch.engine.tiles.PrintRun.SLOT_BITS;
import static io.slicewatch.engine.tiles.PrintRun.SLOT_MASK;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.memory.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A run must agree with a list, at every width and however its prints crowd together. */
class PrintRunTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final PrintRun.Scratch scratch = new PrintRun.Scratch();
  private int bits;
  private long first;
  private long span;
  private int slots;

  @Test
  void entriesAreFoundUntilTheyAreVoidedThroughEveryCopy() {
    int copies = 0;
    for (int round = 0; round < 1500; round++) {
      bits = random.nextInt(8, 35);
      first = random.nextLong(1L << 34) >>> bits << bits;
      span = 1L << (random.nextInt(3) == 0 ? random.nextInt(bits) : bits);
      slots = 1 << random.nextInt(1, SLOT_BITS + 1);
      long[] entries = entries(random.nextInt(1, 2 << random.nextInt(10)));
      List<Long> model = new ArrayList<>(LongStream.of(entries).boxed().toList());
      PrintRun run = PrintRun.of(first, bits, entries, 0, entries.length, scratch);
      for (int step = 0; step < 4; step++) {
        if (!model.isEmpty()) {
          run.voidAt(indexOf(run, model.remove(random.nextInt(model.size()))));
        }
        long[] more = entries(random.nextInt(1 + run.size / 6));
        if (run.suits(more, more.length)) {
          LongStream.of(more).forEach(model::add);
          PrintRun before = run;
          run = run.with(more, more.length);
          before.free();
          copies++;
        }
        assertSame(run, model);
      }
      run.free();
    }
    assertThat(copies).isGreaterThan(1000);
  }

  private long[] entries(int count) {
    long lastOfTheRange = random.nextBoolean() ? (1L << bits) - 1 : 0;
    return random
        .longs(count, 0, span)
        .map(low -> (first | (low ^ lastOfTheRange)) << SLOT_BITS | random.nextInt(1, slots))
        .toArray();
  }

  private static void assertSame(PrintRun run, List<Long> model) {
    long[] unpacked = new long[run.size];
    int count = run.unpack(unpacked, 0);
    assertThat(Arrays.stream(unpacked, 0, count).sorted().toArray())
        .isEqualTo(model.stream().mapToLong(entry -> entry).sorted().toArray());
    assertThat(model.stream().allMatch(entry -> indexOf(run, entry) >= 0)).isTrue();
  }

  private static int indexOf(PrintRun run, long entry) {
    long print = entry >>> SLOT_BITS;
    int start = run.startOf(print, Memory.getInt(run.countAddress(print)));
    int index = run.oneIfMayHave(print, start) == 1 ? run.find(print, start) : -1;
    while (index >= 0 && run.slotAt(index) != (entry & SLOT_MASK)) {
      index = run.find(print, index + 1);
    }
    return index;
  }
}
