package io.slicewatch.rules.program;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrameTest {
  /** Rules share a frame, and a verdict must not depend on which of them used it last. */
  @Test
  void aTextKeepsNoNumberOfAnEarlierRule() {
    Frame frame = new Frame();
    frame.setNumber(0, Long.MIN_VALUE);
    frame.setNumber(1, Long.MIN_VALUE);
    frame.setText(0, new byte[1], 0, 1);
    frame.reserveText(1, 1)[0] = 'x';

    assertThat(frame.number(0)).isZero();
    assertThat(frame.number(1)).isZero();
  }
}
