package io.slicewatch.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bytes here are those of release 0.4.0. */
class PeerHelloTest {
  @Test
  void aReplacedProcessIsToldSoInTheWayThatTheReleaseBeforeReads() {
    assertThat(ByteBufUtil.hexDump(PeerHello.replaced())).isEqualTo("8c8d7fffffffffffffff");
  }

  @ParameterizedTest
  @CsvSource({"8d7fffffffffffffff, true", "8d0000000000000007, false", "'', false"})
  void aSuccessorThatAnOldMapDoesNotListIsNotTakenForReplaced(String rest, boolean isReplaced) {
    assertThat(PeerHello.saysReplaced(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(rest))))
        .isEqualTo(isReplaced);
  }
}
