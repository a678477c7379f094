package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.HeapColdStore;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.wire.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SpillingMapTest {
  private static final int KEYS = 3_000_000;

  @Test
  void keysWhoseHashesAnIndexCannotTellApartAllComeBackFromDisk() {
    List<Binding> alike = withNeighbouringHashes();
    Slabs slabs = new Slabs();
    try (Pages pages = new Pages(slabs)) {
      pages.useStore(HeapColdStore::new);
      SpillingMap map = new SpillingMap(new Room(), Tallyfin.PROGRAM, new int[0], slabs, pages);
      for (Binding binding : alike) {
        map.put(binding, binding.keys(), Long.MAX_VALUE);
        map.relieve(true, 1);
        while (pages.residentPages() > 0) {
          pages.spill(pages.nextResident(0));
        }
      }

      for (Binding binding : alike.reversed()) {
        assertThat(map.get(binding)).isEqualTo(binding.keys());
        map.remove(binding);
      }
      assertThat(map.size()).isZero();
      map.clear();
      assertThat(pages.coldBytes()).isZero();
    } finally {
      slabs.close();
    }
  }

  /** Some thousand keys, each of which has another's hash or the one next to it. */
  private static List<Binding> withNeighbouringHashes() {
    long[] all =
        IntStream.range(0, KEYS)
            .mapToLong(i -> (long) key(i).hash(Tallyfin.PROGRAM) << Integer.SIZE | i)
            .sorted()
            .toArray();
    return IntStream.range(1, KEYS)
        .filter(i -> (all[i] >> Integer.SIZE) - (all[i - 1] >> Integer.SIZE) <= 1)
        .flatMap(i -> IntStream.of((int) all[i - 1], (int) all[i]))
        .distinct()
        .sorted()
        .mapToObj(SpillingMapTest::key)
        .toList();
  }

  private static Binding key(int number) {
    return new Binding(1, Keys.pack("k" + number));
  }
}
