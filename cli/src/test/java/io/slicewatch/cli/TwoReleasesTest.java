package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A node hears a member that has not been upgraded yet. */
class TwoReleasesTest {
  private static final int OLDER_MAGIC = 0x8A535703;

  @Test
  void nothingAdvisesOrAllowsGoingOnWithoutThatMember() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
        ScheduledExecutorService older = Executors.newSingleThreadScheduledExecutor()) {
      String endpoint = scratch.cluster().endpoints().getFirst();
      ClusterClient client = new ClusterClient(List.of(endpoint), null);
      long id = Long.parseUnsignedLong(client.status().path("cluster").asString(), 16);
      ProcessHandle.of(
              Long.parseLong(Files.readString(scratch.folder().resolve("node-1/pid")).trim()))
          .ifPresent(ProcessHandle::destroyForcibly);
      var calls =
          older.scheduleWithFixedDelay(() -> greet(endpoint, id), 0, 200, TimeUnit.MILLISECONDS);

      eventually(
          () -> client.status().path("waits"),
          waits -> waits.toString().contains("another release"));
      assertThat(client.status().path("waits").findValues("command")).isEmpty();
      assertThat(slicewatch("node", "override", "1", "--cluster", endpoint).err())
          .contains("another release");

      calls.cancel(false);
      eventually(
          () -> client.status().path("waits"),
          waits -> waits.toString().contains("slicewatch node override 1"));
    }
  }

  private static void greet(String endpoint, long clusterId) {
    int port = Integer.parseInt(endpoint.substring(endpoint.lastIndexOf(':') + 1));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(14)
                  .putInt(OLDER_MAGIC)
                  .putShort((short) 32)
                  .putLong(clusterId)
                  .array());
      var _ = socket.getInputStream().read();
    } catch (IOException _) {
      // The node resets such a connection.
    }
  }
}
