package io.slicewatch.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
}
