package io.slicewatch.emitter;

import static io.slicewatch.emitter.VirtualHost.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.spool.ClockNote;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Never replace a stored spool: every later release must adopt it. */
class ReleasedSpoolTest {
  /** Its emitter was cut off, emitted at 300 ms and twice at 600 ms, and was killed. */
  @ParameterizedTest
  @ValueSource(strings = {"baf7057", "8f41992a", "c0e276ff", "18d8358e", "a32f0e7a"})
  void whatAReleaseLeftIsSentWithItsTimes(String release) throws IOException {
    VirtualHost host = new VirtualHost(1);
    try (InputStream in =
        new GZIPInputStream(getClass().getResourceAsStream("/" + release + ".spool.gz"))) {
      byte[] bytes = in.readAllBytes();
      host.allocate(bytes.length, 0).buffer().put(0, bytes);
    }
    host.run(700);
    host.killAndAdopt();
    host.run(2000);

    assertThat(host.lane.only().texts())
        .containsExactly("sealed 1", "stamped 1 00000000000000010000000000000002", "OVERFLOW lost");
    assertThat(host.lane.only().records)
        .map(record -> (record.timeNs() - VirtualHost.EPOCH_NS + MS) / (10 * MS))
        .containsExactly(30L, 60L, 60L);
    assertThat(host.spools).isEmpty();
  }

  /**
   * An adopter of release 0.4.0 takes every note for a reading, and bounds events by these sums.
   */
  @Test
  void aNoteWithoutAReadingProvesNothingToTheReleaseBefore() {
    ClockNote note = ClockNote.withoutReading(0, 1);

    for (long monotonicNs : new long[] {-5_000 * MS, Duration.ofDays(1000).toNanos()}) {
      assertThat(monotonicNs + note.lowNs()).isNegative();
      assertThat(monotonicNs + note.highNs()).isGreaterThan(2 * VirtualHost.EPOCH_NS);
    }
  }
}
