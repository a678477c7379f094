package io.slicewatch.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.memory.ColdStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdPagesTest {
  private static final int PAGES = 9000;

  @TempDir Path folder;

  @Test
  void eachStoreGetsItsOwnPagesBackFromDisk() throws IOException {
    try (ColdPages pages = new ColdPages(folder.resolve("cold"), () -> Long.MAX_VALUE)) {
      ColdStore kept = pages.newStore();
      ColdStore closed = pages.newStore();
      for (int page = 1; page <= PAGES; page++) {
        assertThat(kept.put(page, contents(page))).isTrue();
        assertThat(closed.put(page, contents(-page))).isTrue();
      }
      closed.close();
      kept.delete(1);

      byte[] read = new byte[4096];
      for (int page = 2; page <= PAGES; page++) {
        kept.get(page, read);
        assertThat(read).isEqualTo(contents(page));
      }
      assertThatThrownBy(() -> kept.get(1, read)).isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(() -> closed.get(2, read)).isInstanceOf(UncheckedIOException.class);
    }
    new ColdPages(folder.resolve("cold"), () -> 0).close();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aNearlyFullDiskTakesNoPage() throws IOException {
    try (ColdPages pages = new ColdPages(folder.resolve("cold"), () -> 1 << 20)) {
      assertThat(pages.newStore().put(1, contents(1))).isFalse();
    }
  }

  @Test
  void theLibraryIsLoadedFromElsewhereIfTheFirstPlaceWillNotDo() throws IOException {
    try (ColdPages pages =
        new ColdPages(
            folder.resolve("cold"),
            () -> Long.MAX_VALUE,
            List.of(folder.resolve("unusable"), folder))) {
      assertThat(pages.newStore().put(1, contents(1))).isTrue();
    }
  }

  @Test
  void withNowhereToLoadTheLibraryFromAStoreTakesNoPage() throws IOException {
    try (ColdPages pages =
        new ColdPages(
            folder.resolve("cold"), () -> Long.MAX_VALUE, List.of(folder.resolve("unusable")))) {
      assertThat(pages.newStore().put(1, contents(1))).isFalse();
    }
  }

  private static byte[] contents(int seed) {
    byte[] bytes = new byte[4096];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
