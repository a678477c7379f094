package io.slicewatch.feeds.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.slicewatch.feeds.PinnedFile;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An agent that runs as root must reach nothing through what a user puts in the spool folder. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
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
  void aSocketThatWasCheckedCannotBeSwappedForALink() throws IOException {
    Path name = Files.writeString(spool.resolve("alive"), "checked");
    try (PinnedFile pinned = new PinnedFile(name)) {
      Files.delete(name);
      Files.createSymbolicLink(name, Files.writeString(elsewhere.resolve("secret"), SECRET));

      assertThat(Files.readString(pinned.path())).isEqualTo("checked");
    }
  }

  @Test
  void anEndIsSeenHoweverLongTheSocketsPathIs() throws Exception {
    Path folder = Files.createDirectory(spool.resolve("x".repeat(200)));
    try (var liveness = new LivenessSocket(folder)) {
      try (var emitter = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
        emitter.bind(UnixDomainSocketAddress.of(spool.resolve("alive")));
        Files.move(spool.resolve("alive"), folder.resolve("alive"));
        assertThat(liveness.hasEnded()).isFalse();
      }
      assertThat(liveness.hasEnded()).isTrue();
    }
  }

  @Test
  void usersShareNoFolderWhileTheyCanLinkToEachOthersFiles() throws IOException {
    Path setting = Files.writeString(spool.resolve("setting"), "0\n");

    assertThatIOException()
        .isThrownBy(() -> SharedFolder.requireProtectedHardLinks(setting))
        .withMessageContaining("fs.protected_hardlinks=1");
    SharedFolder.requireProtectedHardLinks(Files.writeString(setting, "1\n"));
  }

  @Test
  void aFolderThatAnEmitterMadeIsTakenOverButNotThroughALink() throws IOException {
    assumeTrue(ClientAgent.ownUser().equals(0));
    Files.setAttribute(spool, "unix:uid", 7001);
    Files.setAttribute(elsewhere, "unix:uid", 7002);
    Path link = Files.createSymbolicLink(spool.resolve("clients"), elsewhere);

    SharedFolder.claim(spool);
    assertThatIOException().isThrownBy(() -> SharedFolder.claim(link));

    assertThat(Files.getAttribute(spool, "unix:uid")).isEqualTo(0);
    assertThat(Files.getAttribute(spool, "unix:mode")).isEqualTo(041777);
    assertThat(Files.getAttribute(elsewhere, "unix:uid")).isEqualTo(7002);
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
