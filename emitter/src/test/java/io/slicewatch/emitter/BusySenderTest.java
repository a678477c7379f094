package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A sender's thread that is slow to read the answers to its questions. Times are virtual. */
class BusySenderTest {
  private final VirtualHost host = new VirtualHost(1);

  @Test
  void aBusySourceUsesAReadingThatWasSlowOnlyOnItsWayBack() {
    Emitter emitter = host.connect(Holds.source().bufferBytes(4 << 20));
    host.run(3000);
    for (int i = 0; i < 10_000; i++) {
      hold(emitter, "hold-number-" + i).emit();
    }
    host.run(300);
    host.unreadNs = 200 * VirtualHost.MS;
    hold(emitter, "last").emit();
    host.run(1000);

    assertThat(host.lane.only().records).hasSize(10_001);
    assertThat(host.lane.only().records.get(10_000).lateNs()).isLessThan(5 * VirtualHost.MS);
  }
}
