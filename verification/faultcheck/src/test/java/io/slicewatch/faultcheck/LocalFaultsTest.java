package io.slicewatch.faultcheck;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.faultcheck.check.HistoryChecker;
import io.slicewatch.faultcheck.check.Promise;
import io.slicewatch.faultcheck.check.PromiseResults;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.load.HistoryRecorder;
import io.slicewatch.faultcheck.load.RecordedWorkload;
import io.slicewatch.faultcheck.local.ClusterUnderTest;
import io.slicewatch.faultcheck.local.FaultInjector;
import io.slicewatch.faultcheck.local.FaultKind;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One short run of the fault check, on processes that the checkout's launcher starts. */
class LocalFaultsTest {
  static final Path COMMAND = Path.of("../../slicewatch").toAbsolutePath();
  private static final int NODES = 3;

  @Test
  @Timeout(600)
  void promisesSurviveAnEmptyDiskAndTheLossOfEveryNode(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path file = folder.resolve("history.jsonl");
    RecordedWorkload workload =
        new RecordedWorkload(
            1,
            Duration.ofSeconds(10),
            4000,
            8,
            ClusterUnderTest.SOURCE_WAIT,
            Duration.ofMinutes(2),
            false,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            COMMAND,
            RecordedWorkload.Clients.BASIC);
    try (History history = new History(file);
        ClusterUnderTest cluster =
            new ClusterUnderTest(COMMAND, folder, freePorts(NODES), "2g", Set.of())) {
      cluster.found(NODES, Duration.ofDays(1));
      FaultInjector injector = new FaultInjector(cluster, 1, false);
      new HistoryRecorder(cluster.api(), history, workload)
          .record(() -> {
            Thread.sleep(3000);
            for (FaultKind faultKind : List.of(FaultKind.EMPTY_DISK, FaultKind.KILL_ALL)) {
              injector.inflict(faultKind, history);
            }
          });
    }

    PromiseResults findings = HistoryChecker.check(History.read(file));
    assertThat(findings.broken()).as("%s%n%s", folder, findings).isEmpty();
    assertThat(findings.tested())
        .contains(
            Promise.EXACTLY_ONCE_IN_ORDER,
            Promise.CAUSAL_ORDER,
            Promise.NO_FALSE_ALERT,
            Promise.NO_LOST_ALERT,
            Promise.RACES_BLAME_NOBODY,
            Promise.RACES_ARE_REPORTED,
            Promise.RULES_CHANGE_AT_ONE_TIME,
            Promise.THE_PAST_IS_A_GAP,
            Promise.GAPS_END_AS_TOLD,
            Promise.WEBHOOKS_ARE_NOTIFIED,
            Promise.TWINS_AGREE,
            Promise.TWO_NODES_TO_ACCEPT);
  }

  /** Ports in a row, below those that the kernel gives to connections while a node is down. */
  static int freePorts(int count) throws IOException {
    int first = 13_500;
    for (int port = first; port < first + count; port++) {
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      } catch (BindException taken) {
        first = port + 1;
      }
    }
    return first;
  }
}
