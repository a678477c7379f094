package io.slicewatch.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HeapWarmUpTest {
  @Test
  void itFindsTheWholeHeapAndChangesNothingInIt() {
    assumeTrue(
        ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("G1"));
    long[] before = new SplittableRandom(1).longs(1 << 20).toArray();

    assertThat(HeapWarmUp.run()).isEqualTo(Runtime.getRuntime().maxMemory());

    assertThat(before).isEqualTo(new SplittableRandom(1).longs(1 << 20).toArray());
  }

  @Test
  void theCollectorHasNothingLeftToClaimInABacklog() throws IOException, InterruptedException {
    Process node = NodeJvm.start(HeapWarmUpTest.class);

    assertThat(node.inputReader().readLine()).asLong().isEqualTo(256 << 20);
    assertThat(node.waitFor()).isZero();
  }

  /** Prints how much of its heap a process has claimed once the warm-up has begun. */
  public static void main(String[] arguments) {
    HeapWarmUp.startInBackground();
    System.out.println(Runtime.getRuntime().totalMemory());
    System.exit(0);
  }
}
