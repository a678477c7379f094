package io.slicewatch.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.slicewatch.cluster.services.InputRoom.Need;
import org.junit.jupiter.api.Test;

class InputRoomTest {
  private static final long TOTAL_BYTES = 1200;

  private final InputRoom room = new InputRoom();

  private long running(long copy, double bytesPerSecond, long heldBytes) {
    return room.partFor(copy, new Need(bytesPerSecond, heldBytes, false), 3, TOTAL_BYTES);
  }

  private void pause(long copy, long heldBytes) {
    room.partFor(copy, new Need(1e6, heldBytes, true), 3, TOTAL_BYTES);
  }

  @Test
  void halfOfTheMemoryFollowsTheWork() {
    running(1, 1e6, 0);
    running(2, 1e6, 0);

    assertThat(running(3, 4e6, 0)).isCloseTo(600, within(1L));
    assertThat(running(1, 1e6, 0)).isCloseTo(300, within(1L));
  }

  @Test
  void aCopyThatTakesNoInputYetKeepsItsPart() {
    assertThat(running(1, 1e6, 0)).isEqualTo(400);
  }

  @Test
  void aPausedCopyKeepsOnlyWhatItHolds() {
    pause(1, 150);
    pause(2, 50);

    assertThat(running(3, 1e6, 0)).isEqualTo(1000);
  }

  @Test
  void aCopyThatWakesGetsItsPartAsTheOthersLetGo() {
    pause(1, 0);
    pause(2, 0);
    running(3, 1e6, 800);
    assertThat(running(2, 1e6, 0)).isEqualTo(400);

    running(3, 1e6, 500);
    assertThat(running(2, 1e6, 0)).isEqualTo(600);
  }
}
