package io.slicewatch.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
      index.replace(hashes[i], i + 1, -i - 1, 0);
      index.remove(hashes[i], -i - 1, 0);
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

  private boolean contains(int hash, int value) {
    long home = index.home(hash);
    for (long bits = Buckets.candidates(home, hash); bits != 0; bits &= bits - 1) {
      if (Buckets.value(Buckets.slot(home, hash, bits), hash) == value) {
        return true;
      }
    }
    return false;
  }
}
