package io.slicewatch.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTest {
  private final Slabs slabs = new Slabs();
  private final HashIndex index = new HashIndex(slabs);

  @AfterEach
  void close() {
    slabs.close();
  }

  @Test
  void findsEveryValueWhileItGrowsAndShrinks() {
    int[] hashes = new SplittableRandom(1).ints(400_000).toArray();
    for (int i = 0; i < hashes.length; i++) {
      index.add(hashes[i], i + 1);
      assertThat(contains(hashes[i / 2], i / 2 + 1)).isTrue();
    }
    assertThat(slabs.usedBytes() / hashes.length).isBetween(10L, 14L);

    for (int i = 0; i < hashes.length - 100; i++) {
      index.replace(hashes[i], i + 1, -i - 1);
      index.remove(hashes[i], -i - 1);
      assertThat(contains(hashes[i], i + 1)).isFalse();
    }
    assertThat(IntStream.range(hashes.length - 100, hashes.length))
        .allMatch(i -> contains(hashes[i], i + 1));
    assertThat(slabs.usedBytes()).isLessThanOrEqualTo(2 * Slabs.BLOCK_BYTES);
  }

  @Test
  void growsEarlyWhenOneBlockIsCrowded() {
    SplittableRandom random = new SplittableRandom(2);
    int[] hashes = random.ints(3000).map(hash -> hash >>> 2).toArray();
    for (int i = 0; i < 20_000; i++) {
      index.add(random.nextInt(), -1);
    }
    for (int i = 0; i < hashes.length; i++) {
      index.add(hashes[i], i + 1);
    }
    assertThat(IntStream.range(0, hashes.length)).allMatch(i -> contains(hashes[i], i + 1));
  }

  @Test
  void keepsEqualHashesApartAndRefusesTooMany() {
    IntStream.rangeClosed(1, 16).forEach(value -> index.add(0, value));
    assertThat(IntStream.rangeClosed(1, 16)).allMatch(value -> contains(0, value));
    assertThatThrownBy(() -> index.add(0, 17)).hasMessageContaining("same hash");
  }

  @Test
  void aGuessNeverNamesAValueThatWasRemoved() {
    index.add(42, 7);
    long home = index.home(42);
    assertThat(Buckets.guess(home, Memory.getLong(home), 42)).isEqualTo(7);

    index.remove(42, 7);
    assertThat(Buckets.guess(home, Memory.getLong(home), 42)).isZero();
  }

  /** Hashes repeat often here, and there are several times more batches than labels for runs. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void frozenEntriesCanBeThawedReplacedAndRemoved(boolean storeHasRoom) {
    Pages pages = new Pages(slabs);
    HeapTileFiles files = new HeapTileFiles();
    files.lacksRoom = !storeHasRoom;
    pages.spillTo(files.newFolder());
    SplittableRandom random = new SplittableRandom(3);
    int[] hashes = random.ints(50_000).toArray();
    System.arraycopy(new int[] {0, 1, -1, Integer.MIN_VALUE, Integer.MAX_VALUE}, 0, hashes, 0, 5);
    List<int[]> entries = new ArrayList<>();
    int thaws = 0;
    for (int value = 1; value <= 120_000; value++) {
      int hash = hashes[value <= 10 ? value % 5 : random.nextInt(hashes.length)];
      index.add(hash, value);
      entries.add(new int[] {hash, value});
      int[] some = entries.get(random.nextInt(entries.size()));
      switch (value % 8) {
        case 0 -> {
          index.replace(some[0], some[1], -value);
          some[1] = -value;
        }
        case 1 -> {
          int[] last = entries.getLast().clone();
          index.remove(some[0], some[1]);
          System.arraycopy(last, 0, some, 0, 2);
          entries.removeLast();
        }
        case 2 -> {
          if (!contains(some[0], some[1])) {
            assertThat(index.thaw(some[0])).isEqualTo(some[1]);
            thaws++;
          }
        }
        default -> index.tidy();
      }
      if (value % 2000 == 0) {
        index.freeze(each -> each % 7 != 0, 1, pages);
      }
    }
    assertThat(thaws).isGreaterThan(3000);
    assertThat(index.size()).isEqualTo(entries.size());
    for (int[] entry : entries) {
      assertThat(contains(entry[0], entry[1]) || index.thaw(entry[0]) == entry[1]).isTrue();
      index.remove(entry[0], entry[1]);
      index.tidy();
    }
    assertThat(slabs.usedBytes()).isZero();
    assertThat(pages.coldBytes()).isZero();
  }

  private boolean contains(int hash, int value) {
    for (long slot = index.find(hash); slot != 0; slot = index.findNext(hash, slot)) {
      if (Buckets.value(slot) == value) {
        return true;
      }
    }
    return false;
  }
}
