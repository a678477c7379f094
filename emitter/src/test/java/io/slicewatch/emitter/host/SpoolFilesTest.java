package io.slicewatch.emitter.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolFilesTest {
  @Test
  void anApplicationsOwnTemporaryFolderComesAfterThoseWhereAdoptersLook(@TempDir Path own) {
    String usual = System.setProperty("java.io.tmpdir", own.toString());
    try {
      assertThat(new SpoolFiles(null).roots()).map(Path::getParent).endsWith(Path.of("/tmp"), own);
    } finally {
      System.setProperty("java.io.tmpdir", usual);
    }
  }
}
