package io.slicewatch.engine.order;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedRoomTest {
  private static final int WHOLE = SharedRoom.partsFor(100, 64);

  private final SharedRoom room = new SharedRoom();

  @Test
  void windowsThatFitTogetherGoAtOnce() {
    assertThat(room.take("one", WHOLE / 2)).isTrue();
    assertThat(room.take("other", WHOLE / 2)).isTrue();
    assertThat(room.take("third", 1)).isFalse();
  }

  @Test
  void smallWindowsDoNotPassALargeOneThatWaitsUnlessItLeaves() {
    assertThat(room.take("small", 1)).isTrue();
    assertThat(room.take("large", WHOLE)).isFalse();
    room.giveBack(1);
    assertThat(room.take("small", 1)).isFalse();

    room.leave("large");

    assertThat(room.take("small", 1)).isTrue();
  }
}
