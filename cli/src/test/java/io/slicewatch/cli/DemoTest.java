package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoTest {
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void showsTheReadmesAlertAndTakesItsNodesAlongWhenStopped() throws IOException {
    String port = "" + LocalCluster.freePorts(3);
    Process demo =
        Processes.commandAsTyped("demo", "--port", port, "--seconds", "300")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<ProcessHandle> nodes;
    try {
      assertThat(demo.inputReader().lines().anyMatch(l -> l.contains("released after capture")))
          .isTrue();
      nodes = demo.children().toList();
    } finally {
      demo.destroy();
      demo.onExit().join();
    }

    assertThat(nodes).hasSize(3).noneMatch(ProcessHandle::isAlive);
  }
}
