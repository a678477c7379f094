package io.slicewatch.engine.gaps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.engine.memory.SpillSpace;
import io.slicewatch.wire.Keys;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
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
      pages.spillTo(new HeapTileFiles().newFolder());
      SpillSpace space = new SpillSpace(slabs, pages);
      space.limitTo(new MemoryBudget(1));
      SpillingMap map = new SpillingMap(new Room(), Tallyfin.PROGRAM, new int[0], space);
      for (Binding binding : alike) {
        map.put(binding, binding.keys(), Long.MAX_VALUE);
        map.relieve(true);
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

  @Test
  void aParentOnDiskIsDueBeforeItsChildOfTheSameTime() {
    Slabs slabs = new Slabs();
    try (Pages pages = new Pages(slabs)) {
      SpillSpace space = new SpillSpace(slabs, pages);
      space.limitTo(new MemoryBudget(1));
      SpillingMap map = new SpillingMap(new Room(), Tallyfin.PROGRAM, new int[] {1}, space);
      map.put(key(1), new byte[0], 5);
      map.put(key(2), new byte[0], 6);
      map.relieve(true);
      ByteArrayOutputStream both = new ByteArrayOutputStream();
      both.writeBytes(key(1).keys());
      both.writeBytes(key(3).keys());
      map.put(new Binding(3, both.toByteArray()), new byte[0], 5);

      assertThat(map.near.size()).isOne();
      assertThat(map.firstDueBy(5)).isEqualTo(key(1));
      map.clear();
    } finally {
      slabs.close();
    }
  }

  @Test
  void entriesLeaveForDiskThoughTheyAreLargerThanTheHeap() throws Exception {
    Process small =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                LargeEntries.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(small.getInputStream().readAllBytes(), UTF_8)).contains("0 are near");
  }

  /** Moves 64 MB of entries in one call. */
  static final class LargeEntries {
    private LargeEntries() {}

    public static void main(String[] args) {
      Slabs slabs = new Slabs();
      SpillingMap map =
          new SpillingMap(
              new Room(), Tallyfin.PROGRAM, new int[0], new SpillSpace(slabs, new Pages(slabs)));
      for (int i = 0; i < 32_000; i++) {
        map.put(key(i), new byte[2000], i);
      }
      map.relieve(true);
      System.out.println(map.near.size() == 0 ? "0 are near" : "some are near");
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
