package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.engine.memory.SpillSpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each record starts with its number, which is also its time. */
final class PileTest {
  private static final int RECORDS = 5_000;

  private final Slabs slabs = new Slabs();
  private final Pages pages = new Pages(slabs);
  private final SpillSpace space = new SpillSpace(slabs, pages);
  private final Pile pile = new Pile(space);
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void fill() {
    pages.spillTo(new HeapTileFiles().newFolder());
    space.limitTo(new MemoryBudget(1));
    space.budget().add(2, 2);
    IntStream.range(0, RECORDS).forEach(this::add);
  }

  @AfterEach
  void everyPageIsFreed() {
    pile.clear();
    assertThat(pages.nextInUse(0)).isNegative();
    pages.close();
    slabs.close();
  }

  @Test
  void recordsComeBackFromDiskInOrder() {
    assertThat(pages.residentPages()).isLessThanOrEqualTo(16);
    List<Integer> taken = new ArrayList<>();
    while (!pile.isEmpty()) {
      pile.takeFirst().forEach(record -> taken.add(number(record)));
    }

    assertThat(taken).isEqualTo(IntStream.range(0, RECORDS).boxed().toList());
  }

  @Test
  void aCopyKeepsItsRecordsWhileThePileChanges() {
    Pile.Copy before = pile.copy();
    add(RECORDS);
    pile.edit(0, 0, record -> number(record) % 2 == 0 ? record : null).finish();

    assertThat(numbers(before)).isEqualTo(IntStream.range(0, RECORDS).boxed().toList());
    assertThat(numbers(pile.copy()))
        .isEqualTo(IntStream.rangeClosed(0, RECORDS / 2).mapToObj(half -> 2 * half).toList());
  }

  @Test
  void anEditSkipsOldBundles() {
    List<Integer> shown = new ArrayList<>();
    pile.edit(
            RECORDS - 500,
            0,
            record -> {
              shown.add(number(record));
              return record;
            })
        .finish();

    assertThat(shown).hasSizeLessThan(1_000).contains(RECORDS - 500, RECORDS - 1);
    assertThat(numbers(pile.copy())).hasSize(RECORDS);
  }

  private void add(int number) {
    byte[] record = new byte[number == 7 ? 200_000 : random.nextInt(4, 600)];
    random.nextBytes(record);
    pile.add(ByteBuffer.wrap(record).putInt(number).array(), number);
  }

  private static List<Integer> numbers(Pile.Copy copy) {
    List<byte[]> records = new ArrayList<>();
    while (copy.hasNext()) {
      records.addAll(Pile.recordsOf(copy.next()));
    }
    return records.stream().map(PileTest::number).sorted().toList();
  }

  private static int number(byte[] record) {
    return ByteBuffer.wrap(record).getInt();
  }
}
