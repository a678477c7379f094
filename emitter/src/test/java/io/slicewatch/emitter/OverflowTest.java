package io.slicewatch.emitter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.Ring;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.SpoolLayout;
import io.slicewatch.emitter.spool.SpoolMemory;
import io.slicewatch.emitter.spool.SpoolReader;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverflowTest {
  private static final byte[] BODY = new byte[1000];

  private final SourceInfo source = new SourceInfo("s", 1, "", 0, false, List.of());
  private final Spool spool =
      Spool.create(
          (bytes, peak) -> SpoolMemory.unshared(bytes),
          SpoolLayout.of(source, 1 << 20, BODY.length, 100),
          source,
          SourceKind.PLAIN,
          List.of("a:1"));
  private int overflowsDue;
  private final Ring ring = new Ring(spool, this::call, this::call, this::call);
  private final SpoolReader reader = new SpoolReader(spool, false);

  @Test
  void aBufferThatOverflowedTakesEventsOnlyOnceItIsMostlyFree() {
    int records = fill();
    ring.appendOverflow(Records.KEYLESS, 1, 1, 0, BODY, 0, 0);
    assertThat(acknowledgeUntilRoom()).isBetween(records * 7 / 10, records * 8 / 10);
    assertThat(fill()).isGreaterThan(records * 7 / 10);
  }

  @Test
  void aCallerThatWaitsGetsRoomAsSoonAsThereIsAny() {
    int records = fill();
    assertThat(acknowledgeUntilRoom()).isLessThan(records / 20);
  }

  /** The first overflow comes after the tail has moved to a new chunk, and the rest before. */
  @Test
  void aStackThatOverflowsAsAChunkIsTakenLosesNoRoom() {
    overflowsDue = 1;
    assertThatThrownBy(this::fill).isInstanceOf(StackOverflowError.class);
    ring.finishForWriters();
    fill();
    int records = acknowledgeAll();
    while (ring.appendOverflow(Records.KEYLESS, 1, 1, 0, BODY, 0, 0) != Ring.Outcome.BLIND) {
      fill();
    }
    acknowledgeAll();
    overflowsDue = 20;
    while (overflowsDue > 0) {
      assertThatThrownBy(this::fill).isInstanceOf(StackOverflowError.class);
      ring.finishForWriters();
    }
    assertThat(records).isGreaterThan((1 << 20) / (BODY.length + 200));
    assertThat(fill()).isGreaterThan(records * 95 / 100);
  }

  private long call() {
    if (overflowsDue > 0) {
      overflowsDue--;
      throw new StackOverflowError();
    }
    return 1;
  }

  private int acknowledgeAll() {
    int records = 0;
    for (; reader.acknowledged().hasRecord(); records++) {
      reader.acknowledged().advance();
      reader.free(ring::release);
    }
    return records;
  }

  private int fill() {
    int records = 0;
    for (; ring.hasRoom(); records++) {
      ring.append(Records.EVENT, 1, 1, 0, BODY, 0, BODY.length);
    }
    return records;
  }

  private int acknowledgeUntilRoom() {
    int records = 0;
    for (; !ring.hasRoom() && reader.acknowledged().hasRecord(); records++) {
      reader.acknowledged().advance();
      reader.free(ring::release);
    }
    return records;
  }
}
