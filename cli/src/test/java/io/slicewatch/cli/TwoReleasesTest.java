package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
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
      killSecond(scratch);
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

  @Test
  void aMemberThatOnlyRefusesCallsIsNotTakenForGone() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
        ServerSocket older = new ServerSocket()) {
      ClusterClient client = new ClusterClient(scratch.cluster().endpoints().subList(0, 1), null);
      killSecond(scratch);
      older.setReuseAddress(true);
      older.bind(addressOf(scratch.cluster().endpoints().getLast()));
      Thread.startVirtualThread(() -> refuseAll(older));

      eventually(
          () -> client.status().path("waits").toString(),
          waits ->
              waits.contains("Override it")
                  && waits.contains("another release")
                  && !waits.contains("slicewatch node"));
    }
  }

  private static void refuseAll(ServerSocket port) {
    while (!port.isClosed()) {
      try (Socket caller = port.accept()) {
        var _ = caller.getInputStream().read();
      } catch (IOException _) {
        // The caller has gone, or the test is over.
      }
    }
  }

  private static void killSecond(ScratchCluster scratch) throws IOException {
    long pid = Long.parseLong(Files.readString(scratch.folder().resolve("node-1/pid")).trim());
    ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
    node.destroyForcibly();
    node.onExit().join();
  }

  private static InetSocketAddress addressOf(String endpoint) {
    int port = Integer.parseInt(endpoint.substring(endpoint.lastIndexOf(':') + 1));
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static void greet(String endpoint, long clusterId) {
    try (Socket socket = new Socket()) {
      socket.connect(addressOf(endpoint));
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
