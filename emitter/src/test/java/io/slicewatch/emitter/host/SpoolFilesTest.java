package io.slicewatch.emitter.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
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

  @Test
  void anAdopterFollowsNoLink(@TempDir Path root, @TempDir Path elsewhere) throws IOException {
    Path secret = Files.writeString(elsewhere.resolve("secret"), "text");
    Path folder = Files.createSymbolicLink(root.resolve("1-1-1-a-a"), elsewhere);
    Path spool = Files.createSymbolicLink(root.resolve("0.spool"), secret);

    assertThatIOException().isThrownBy(() -> SpoolFiles.removeIfEmpty(folder));
    assertThatIOException().isThrownBy(() -> SpoolFile.mapLeft(spool));
    assertThatIOException().isThrownBy(() -> SpoolFile.mapLeft(folder.resolve("secret")));

    assertThat(secret).hasContent("text");
  }

  @Test
  void aFolderOnDiskKeepsTheLastKnownTime(@TempDir Path disk) throws IOException {
    assumeFalse(new UntrustedFolder(disk).isInMemory());
    assertThat(LastKnownTime.read(new SpoolFiles(disk))).isZero();
    LastKnownTime.save(new SpoolFiles(disk), 7);
    assertThat(LastKnownTime.read(new SpoolFiles(disk))).isEqualTo(7);
  }
}
