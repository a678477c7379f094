package io.slicewatch.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.services.HeapShare;
import io.slicewatch.testing.KnownBug;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapBoundsTest {
  /** The bounds of requests, emitters and mailboxes come on top. */
  @Test
  @KnownBug("N7804")
  void aBacklogAndTheLinksToOtherNodesFitInTheHeapTogether() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long backlogBytes =
        Stream.of(HeapShare.values()).mapToLong(share -> share.bytes(4 * heapBytes, 1)).sum();

    assertThat(backlogBytes + PeerLinks.MAX_QUEUED_CONTROL_BYTES + PeerLinks.ALL_KEPT_BYTES)
        .isLessThanOrEqualTo(heapBytes);
  }
}
