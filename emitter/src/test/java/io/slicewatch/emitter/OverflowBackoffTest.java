package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static io.slicewatch.emitter.VirtualHost.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.Request.Ending;
import org.junit.jupiter.api.Test;

/** A source of 1,000 events a second, with a buffer for about 6 s, and a cluster that lags. */
class OverflowBackoffTest {
  private final VirtualHost host = new VirtualHost(1);
  private final Emitter emitter = host.connect(Holds.source().bufferBytes(256 << 10));
  private int emitted;
  private int overflows;
  private EmitStatus last = EmitStatus.BUFFERED;

  private void play(int seconds, long lagSeconds) {
    host.lane.lagNs = lagSeconds * 1000 * MS;
    for (int tick = 0; tick < 100 * seconds; tick++) {
      for (int i = 0; i < 10; i++) {
        EmitStatus status = hold(emitter, "h" + emitted++).emit();
        overflows += status == EmitStatus.DROPPED && last == EmitStatus.BUFFERED ? 1 : 0;
        last = status;
      }
      host.run(10);
    }
  }

  @Test
  void aSourceOverflowsOnceWhileTheClusterIsFarBehindAndResumesWhenItIsNot() {
    play(2, 0);
    play(120, 20);

    assertThat(overflows).isEqualTo(1);
    assertThat(host.lane.only().texts())
        .filteredOn(text -> text.startsWith("OVERFLOW x"))
        .hasSizeLessThan(16);
    assertThat(host.lane.only().promiseNs).isGreaterThan(host.trueTimeNs() - 41_000 * MS);

    play(1, 0);
    assertThat(last).isEqualTo(EmitStatus.BUFFERED);
    assertAllIsAccountedFor();
  }

  @Test
  void aSourceResumesWhileTheClusterIsBehindByLessThanItsBufferHolds() {
    play(2, 0);
    play(30, 20);
    play(10, 3);

    assertThat(last).isEqualTo(EmitStatus.BUFFERED);
    assertThat(overflows).isEqualTo(1);
  }

  @Test
  void aSourceThatHasGoneQuietGetsItsRoomBack() {
    play(2, 0);
    play(40, 20);
    assertThat(emitter.hasRoom()).isFalse();
    host.run(45_000);

    assertThat(emitter.hasRoom()).isTrue();
  }

  @Test
  void eachBlindStretchOfARestingSourceStartsWhereTheLastEnded() {
    play(2, 0);
    play(120, 20);

    assertThat(host.lane.only().records)
        .filteredOn(record -> record.text().startsWith("OVERFLOW x"))
        .hasSizeGreaterThan(2)
        .allMatch(stretch -> stretch.earlyNs() < 10 * MS);
  }

  @Test
  void aRestingSourceClosesCleanly() {
    play(2, 0);
    play(40, 20);

    assertAllIsAccountedFor();
  }

  private void assertAllIsAccountedFor() {
    var unused = emitter.closeAsync();
    host.run(45_000);
    assertThat(host.lane.only().ending).isEqualTo(Ending.CLEAN);
    assertThat(
            host.lane.only().texts().stream()
                .mapToInt(text ->
                    text.startsWith("OVERFLOW x") ? Integer.parseInt(text.substring(10)) : 1)
                .sum())
        .isEqualTo(emitted);
  }
}
