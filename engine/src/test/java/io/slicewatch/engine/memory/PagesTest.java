package io.slicewatch.engine.memory;

import static io.slicewatch.engine.memory.Slabs.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PagesTest {
  private record Page(int number, int bytes, long seed) {
    byte[] contents() {
      byte[] contents = new byte[bytes];
      new SplittableRandom(seed).nextBytes(contents);
      return contents;
    }
  }

  private final HeapTileFiles files = new HeapTileFiles();
  private final TileFolder folder = files.newFolder();
  private final Slabs slabs = new Slabs();
  private final Pages pages = new Pages(slabs);
  private final SplittableRandom random = new SplittableRandom(1);

  PagesTest() {
    pages.spillTo(folder);
  }

  @AfterEach
  void close() {
    pages.close();
    slabs.close();
    assertThat(files.names()).isEmpty();
  }

  private Page add(int bytes) {
    Page page = new Page(pages.allocate(bytes), bytes, random.nextLong());
    Memory.write(pages.address(page.number), page.contents(), 0, bytes);
    return page;
  }

  private void assertIntact(Page page, boolean staysCold) {
    byte[] read = new byte[page.bytes];
    Memory.read(
        staysCold ? pages.peek(page.number) : pages.address(page.number), read, 0, page.bytes);
    assertThat(read).isEqualTo(page.contents());
  }

  @Test
  void pagesOfAnySizeComeBackAndTheirFilesGoWithThem() {
    List<Page> live = new ArrayList<>();
    for (int i = 0; i < 12_000; i++) {
      live.add(add(i % 10 == 0 ? random.nextInt(BLOCK_BYTES + 1, 70_000) : BLOCK_BYTES));
      assertThat(pages.spill(live.getLast().number)).isTrue();
      int chosen = random.nextInt(live.size());
      assertIntact(live.get(chosen), i % 3 > 0);
      if (i % 4 == 0) {
        pages.free(live.remove(chosen).number);
      }
    }
    assertThat(files.names()).hasSizeGreaterThan(2);
    assertThat(files.names().stream().mapToLong(files::size).sum())
        .isLessThan(pages.coldBytes() * 9 / 8);

    live.forEach(page -> assertIntact(page, false));
    assertThat(files.names()).isEmpty();
  }

  @Test
  void aFullDiskLeavesAPageInMemoryAndStillUsesTheSlotsThatAreFree() {
    List<Page> cold = List.of(add(BLOCK_BYTES), add(BLOCK_BYTES));
    cold.forEach(page -> pages.spill(page.number));
    files.lacksRoom = true;
    pages.free(cold.getFirst().number);

    Page large = add(3 * BLOCK_BYTES);
    Page small = add(BLOCK_BYTES);
    assertThat(pages.spill(large.number)).isFalse();
    assertThat(pages.spill(small.number)).isTrue();
    files.lacksRoom = false;
    files.isFull = true;
    assertThat(pages.spill(large.number)).isFalse();

    List.of(large, small, cold.getLast()).forEach(page -> assertIntact(page, true));
  }

  @Test
  void aDamagedPageIsNeverUsed() {
    files.spoilsWrites = true;
    Page page = add(BLOCK_BYTES);
    pages.spill(page.number);

    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> pages.address(page.number)).isInstanceOf(DamagedTileException.class);
    }
  }

  @Test
  void aRestartDeletesThePagesAndKeepsTheTiles() {
    pages.spill(add(BLOCK_BYTES).number);
    long tile = folder.newName();
    files.write(tile, 0, new byte[1], 0, 1);

    files.newFolder();

    assertThat(files.names()).containsExactly(tile);
    folder.release(tile);
  }
}
