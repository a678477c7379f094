package io.slicewatch.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes of 512 MiB are offered instances that pile up, faster than they can check them. */
class SmallNodesTest {
  @Test
  void noNodeRunsOutOfHeap(@TempDir Path folder) throws Exception {
    LocalCluster.Plan plan =
        new LocalCluster.Plan(
            folder.resolve("data"), 3, LocalCluster.freePorts(3), 512L << 20, null, List.of());
    try (LocalCluster cluster = new LocalCluster(plan);
        Children children = new Children(folder)) {
      cluster.start();
      Process bench =
          children.start(
              Processes.command(
                  "bench",
                  "--cluster=" + String.join(",", cluster.endpoints()),
                  "--profile=pile-up",
                  "--rate=250000",
                  "--sources=1000",
                  "--warmup=5",
                  "--seconds=45"));

      if (bench.waitFor(120, SECONDS)) {
        assertThat(bench.exitValue()).as(children.outputOf(bench)).isNotIn(1, 2);
      }
      assertThat(cluster.processes()).allMatch(Process::isAlive);
    }
  }
}
