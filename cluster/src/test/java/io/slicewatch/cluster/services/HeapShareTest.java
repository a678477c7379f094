package io.slicewatch.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapShareTest {
  @Test
  void togetherTheSharesLeaveAThirdOfTheHeap() {
    long memoryBytes = 1L << 30;

    long bytes = Stream.of(HeapShare.values()).mapToLong(each -> each.bytes(memoryBytes, 1)).sum();

    assertThat(bytes).isLessThanOrEqualTo(memoryBytes / 4 * 2 / 3);
  }
}
