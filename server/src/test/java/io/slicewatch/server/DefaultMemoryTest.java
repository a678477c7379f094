package io.slicewatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DefaultMemoryTest {
  @Test
  void theHeapOfASmallMachineHasRoomBesideItsShares() {
    long machineBytes = 512L << 20;
    long sharedOutBytes = NodeSettings.defaultMemoryBytes(machineBytes) / 4;

    assertThat(machineBytes / 4 - sharedOutBytes).isEqualTo(64L << 20);
  }

  @Test
  void itIsNeverUnderTheLeastThatCanBeGiven() {
    assertThat(NodeSettings.defaultMemoryBytes(300L << 20)).isEqualTo(256L << 20);
  }
}
