package io.slicewatch.emitter.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeGateTest {
  private static final String NODE = "a:1";

  private final HandshakeGate gate = new HandshakeGate();
  private final List<String> started = new ArrayList<>();

  @Test
  void aSourcesOwnConnectionPassesTheStandbyConnectionsThatWait() {
    List<Runnable> standbys = IntStream.range(0, 900).mapToObj(i -> enter("s" + i, true)).toList();
    enter("newcomer", false);
    assertThat(started).hasSize(64);

    gate.leave(NODE, standbys.get(0));
    assertThat(started).hasSize(65).endsWith("newcomer");

    standbys.forEach(standby -> gate.leave(NODE, standby));
    assertThat(started).hasSize(901).doesNotHaveDuplicates();
  }

  private Runnable enter(String name, boolean isStandby) {
    Runnable start = () -> started.add(name);
    gate.enter(NODE, isStandby, start);
    return start;
  }
}
