package io.slicewatch.faultcheck;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.faultcheck.load.HandOffs;
import io.slicewatch.faultcheck.local.ClusterUnderTest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HandOffsTest {
  private static final int NODES = 3;

  @Test
  @Timeout(300)
  void twoProcessesThatHandOffWithNoTagAreNeverBlamed(@TempDir Path folder) throws Exception {
    int port = LocalFaultsTest.freePorts(NODES + 1);
    try (ClusterUnderTest cluster =
        new ClusterUnderTest(LocalFaultsTest.COMMAND, folder, port, "1g", Set.of())) {
      cluster.found(NODES, Duration.ofDays(1));
      Process capturer = startCapturer(port);
      try {
        ByteArrayOutputStream report = new ByteArrayOutputStream();
        new HandOffs(cluster.api())
            .hold(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port + NODES),
                5000,
                Duration.ZERO,
                new PrintStream(report, true, UTF_8));

        assertThat(report.toString(UTF_8)).contains(" 0 of 5000 hand-offs", " 50 of 50 ", "PASSED");
        assertThat(capturer.waitFor()).isZero();
      } finally {
        capturer.destroyForcibly();
      }
    }
  }

  private static Process startCapturer(int firstPort) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            FaultCheck.class.getName(),
            "capture",
            "--cluster=127.0.0.1:" + firstPort,
            "--port=" + (firstPort + NODES))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
