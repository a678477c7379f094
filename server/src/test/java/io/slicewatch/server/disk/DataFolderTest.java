package io.slicewatch.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path folder;

  @Test
  void aFolderThatEveryoneCouldReadIsClosedWithWhatItHolds() throws IOException {
    Path data = openToAll(folder.resolve("data"));
    openToAll(data.resolve("state"));

    try (DataFolder opened = DataFolder.open(data)) {
      opened.write("settings", Map.of("port", "1"));
    }

    assertThat(mode(data)).isEqualTo("rwx------");
    assertThat(mode(data.resolve("state"))).isEqualTo("rwx------");
    assertThat(mode(data.resolve("settings"))).isEqualTo("rw-------");
  }

  @Test
  void inAFolderThatOtherProgramsUseOnlyTheNodesOwnDataIsClosed() throws IOException {
    Path shared = openToAll(folder.resolve("shared"));
    Path other = openToAll(shared.resolve("postgres"));

    try (DataFolder opened = DataFolder.open(shared)) {
      new FileDisk(opened.state(), (_, _) -> {}).close();
    }

    assertThat(mode(shared.resolve("state"))).isEqualTo("rwx------");
    assertThat(mode(shared)).isEqualTo("rwxr-xr-x");
    assertThat(mode(other)).isEqualTo("rwxr-xr-x");
  }

  @Test
  void everyNameOnTheWayToTheStateIsSynced() throws IOException {
    Path data = Files.createDirectories(folder.toRealPath().resolve("made/by-hand"));
    Path record = folder.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      try (DataFolder opened = DataFolder.open(data)) {
        new FileDisk(opened.state(), (_, _) -> {}).close();
      }
      recording.dump(record);
    }

    assertThat(RecordingFile.readAllEvents(record))
        .extracting(sync -> Path.of(sync.getString("path")))
        .contains(data, data.getParent(), folder.toRealPath());
  }

  private static Path openToAll(Path path) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectory(path), PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
