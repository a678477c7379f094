package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.consensus.Consensus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service manager restarts a node that ends with status 3, and not one that ends with 2. */
@Timeout(120)
class NewerFolderTest {
  @ParameterizedTest
  @ValueSource(strings = {"clock", "kept-out", Consensus.FOLDER + "/1"})
  void aFileOfANewerReleaseIsRefusedForGoodBeforeAnythingIsWritten(
      String name, @TempDir Path folder) throws IOException {
    byte[] record = {99};
    CRC32C checksum = new CRC32C();
    checksum.update(record);
    Path file = folder.resolve("state").resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(
        file,
        ByteBuffer.allocate(9).putInt(1).putInt((int) checksum.getValue()).put(record).array());

    Processes.Ended node =
        slicewatch("node", "--init", "--data=" + folder, "--port=" + LocalCluster.freePorts(1));

    assertThat(node.err()).contains("newer release (format 99)").doesNotContain("bug");
    assertThat(node.status()).isEqualTo(2);
    assertThat(folder.resolve("settings")).doesNotExist();
  }
}
