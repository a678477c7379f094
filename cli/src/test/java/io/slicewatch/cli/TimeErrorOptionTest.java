package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TimeErrorOptionTest {
  @Test
  void aBoundThatLeavesNoRoomForTheNodesSkewIsRefused() {
    TimeErrorOption option = new TimeErrorOption();
    option.text = "900ms";
    assertThat(option.value()).hasMillis(900);
    option.text = "1s";
    assertThatThrownBy(option::value).hasMessageContaining("from 0 to 900ms");
  }

  @Test
  void wholeSecondsLeaveHalfASecondLess() {
    TimeErrorOption option = new TimeErrorOption();
    option.hasWholeSeconds = true;
    option.text = "400ms";
    assertThat(option.value()).hasMillis(400);
    option.text = "401ms";
    assertThatThrownBy(option::value).hasMessageContaining("from 0 to 400ms");
  }
}
