package io.slicewatch.feeds.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An agent that runs as root must reach nothing through what a user puts in the spool folder. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinksTest {
  private static final String SECRET = "1 2 {} and more than thirty-two bytes\n";

  @TempDir Path spool;
  @TempDir Path elsewhere;

  @Test
  void noFileIsReadOrWrittenThroughALink() throws IOException {
    Path secret = Files.writeString(elsewhere.resolve("secret"), SECRET);
    for (String name : List.of("watched", "told-5", "drops", "0.log", "source.json", "alive")) {
      Files.createSymbolicLink(spool.resolve(name), secret);
    }
    ClientFolder folder = new ClientFolder(spool);

    folder.markWatched();
    folder.markTold(5);
    assertThatIOException().isThrownBy(() -> folder.noteTold(7));
    assertThatIOException().isThrownBy(() -> folder.read(0, 100));
    assertThatIOException().isThrownBy(folder::latestDrops);
    assertThatIOException().isThrownBy(folder::header);
    assertThatIOException().isThrownBy(new LivenessSocket(spool)::hasEnded);

    assertThat(secret).hasContent(SECRET);
  }

  @Test
  void aFolderThatIsALinkIsNotEntered() throws IOException {
    Path log = Files.writeString(elsewhere.resolve("0.log"), SECRET);
    ClientFolder folder = new ClientFolder(Files.createSymbolicLink(spool.resolve("a"), elsewhere));

    assertThatIOException().isThrownBy(folder::markWatched);
    assertThatIOException().isThrownBy(() -> folder.read(0, 100));
    assertThatIOException().isThrownBy(() -> folder.trim(Long.MAX_VALUE));
    assertThatIOException().isThrownBy(folder::delete);

    assertThat(ClientFolder.list(elsewhere)).containsExactly(log);
  }

  @Test
  void aPipeDoesNotBlockTheAgent() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", spool + "/source.json").start().waitFor()).isZero();

    assertThatIOException().isThrownBy(new ClientFolder(spool)::header);
  }

  @Test
  void theAgentsLockIsNotMadeThroughALink() throws IOException {
    Path link = Files.createSymbolicLink(spool.resolve("agents"), elsewhere.resolve("nologin"));

    assertThat(new AgentLock(link).passToAnother()).isFalse();

    assertThat(elsewhere).isEmptyDirectory();
  }
}
