package io.slicewatch.feeds.clients;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.host.UnslewedClock;
import io.slicewatch.emitter.sender.ClockReadings;
import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The error bounds that an agent gives the events of Python and Node emitters. */
class ClientTimesTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;
  private static final long OFFSET = 1_800_000_000 * SECOND;

  @Test
  void aNewAgentPlacesWaitingEventsByItsBestReading() throws InterruptedException {
    long momentNs = System.nanoTime();

    ClockReadings.Span span = ClusterTimes.start(slowAtFirst(0), null).readings().find(momentNs);

    assertThat(span.earliestNs()).isBetween(momentNs + OFFSET - SECOND, momentNs + OFFSET);
  }

  /** After eight minutes the nodes state an error of 600 ms, which is gone five seconds later. */
  @Test
  void afterALongStallItWaitsForTheNodesToAgree() {
    ClockReadings readings = new ClockReadings(System::nanoTime, () -> 0);
    long momentNs = 2 * SECOND;
    readings.add(SECOND, SECOND + MS, OFFSET + SECOND, MS);

    long endNs = 480 * SECOND;
    for (long atNs = endNs; !readings.confirms(momentNs); atNs += 25 * MS) {
      readings.add(atNs, atNs + MS, OFFSET + atNs, atNs < endNs + 5 * SECOND ? 600 * MS : MS);
    }

    assertThat(readings.find(momentNs).latestNs()).isLessThan(OFFSET + momentNs + SECOND);
  }

  @Test
  void aNewAgentSeesThatTheHostWasSuspendedSinceTheLast(@TempDir Path folder)
      throws IOException, InterruptedException {
    ClockReadings.Span offset = new ClockReadings.Span(OFFSET - MS, OFFSET + MS);
    filesIn(folder).publish(new ClockReadings.Summary(System.nanoTime(), offset));
    long momentNs = System.nanoTime();

    ClockReadings.Span span =
        filesIn(folder).resume(slowAtFirst(20 * SECOND)).readings().find(momentNs);

    assertThat(span.earliestNs()).isLessThanOrEqualTo(momentNs + OFFSET);
    assertThat(span.latestNs()).isGreaterThanOrEqualTo(momentNs + OFFSET + 20 * SECOND);
  }

  @Test
  void laterAgentsRememberEveryShift(@TempDir Path folder)
      throws IOException, InterruptedException {
    for (long stepNs : new long[] {SECOND, -SECOND}) {
      Files.deleteIfExists(folder.resolve("reading"));
      long startNs = System.nanoTime() - 100 * SECOND;
      for (int agent = 0; agent <= 50; agent++) {
        long offsetNs = OFFSET + agent * stepNs;
        ClockReadings.Span offset = new ClockReadings.Span(offsetNs - MS, offsetNs + MS);
        filesIn(folder).publish(new ClockReadings.Summary(startNs + agent * SECOND, offset));
      }

      ClockReadings readings = filesIn(folder).resume(slowAtFirst(50 * stepNs)).readings();

      ClockReadings.Span before = readings.find(startNs, leadPlus(0));
      assertThat(startNs + OFFSET).isBetween(before.earliestNs(), before.latestNs());
      assertThat(readings.earliestAt(startNs)).isLessThanOrEqualTo(startNs + OFFSET);
      ClockReadings.Span after = readings.find(startNs + 51 * SECOND, leadPlus(0));
      assertThat(after.latestNs() - after.earliestNs()).isLessThan(SECOND);
    }
  }

  private static ClockFiles filesIn(Path folder) {
    return new ClockFiles(folder.resolve("reading"), folder.resolve("clock"));
  }

  @Test
  void aNewAgentAllowsForASlewEitherWaySinceTheLast() throws InterruptedException {
    for (long slewNs : new long[] {-400 * MS, 400 * MS, 0}) {
      // The slew may all have come after the event, and over an hour it would pass for drift.
      long momentNs = System.nanoTime() - 5 * SECOND;
      ClockReadings.Summary saved =
          new ClockReadings.Summary(
              momentNs - 3600 * SECOND, new ClockReadings.Span(OFFSET - MS, OFFSET + MS));

      ClockReadings.Span span =
          ClusterTimes.start(slowAtFirst(slewNs), saved).readings().find(momentNs, leadPlus(0));

      assertThat(momentNs + OFFSET).isBetween(span.earliestNs(), span.latestNs());
      assertThat(span.latestNs() - span.earliestNs()).isLessThan(Math.abs(slewNs) + 300 * MS);
    }
  }

  @Test
  void andForOneThatIsUndoneBeforeItStarts() throws InterruptedException {
    // The clock ran a twelfth fast for the 6 s before the event, and as slow for the 6 s since.
    long momentNs = System.nanoTime() - 6 * SECOND;
    ClockReadings.Summary saved =
        new ClockReadings.Summary(
            momentNs - 6 * SECOND, new ClockReadings.Span(OFFSET - MS, OFFSET + MS));

    ClockReadings readings = ClusterTimes.start(slowAtFirst(0), saved).readings();

    for (ClockReadings.Span span :
        List.of(readings.find(momentNs), readings.find(momentNs, leadPlus(500 * MS)))) {
      assertThat(momentNs + OFFSET - 500 * MS).isBetween(span.earliestNs(), span.latestNs());
    }
    assertThat(readings.earliestAt(momentNs)).isLessThanOrEqualTo(momentNs + OFFSET - 500 * MS);
  }

  @Test
  void aNotedLeadProvesThatThereWasNone() throws InterruptedException {
    long momentNs = System.nanoTime() - 60 * SECOND;

    ClockReadings.Span span =
        ClusterTimes.start(slowAtFirst(0), null).readings().find(momentNs, leadPlus(0));

    assertThat(span.latestNs() - span.earliestNs()).isLessThan(SECOND);
  }

  private static ClockReadings.Lead leadPlus(long slewNs) {
    return new ClockReadings.Lead(requireNonNull(UnslewedClock.lead()).leadNs() + slewNs, 0);
  }

  /** A cluster whose first answer is uncertain by 5 s, and which is ahead of the old offset. */
  private static Nodes slowAtFirst(long aheadNs) {
    AtomicInteger calls = new AtomicInteger();
    return new Nodes() {
      @Override
      public Nodes forLog(int nodesOn) {
        return this;
      }

      @Override
      public RelayBatch.Receipt relay(RelayBatch batch) {
        throw new UnsupportedOperationException();
      }

      @Override
      public RelayBatch.Time time() {
        long errorNs = calls.getAndIncrement() == 0 ? 5 * SECOND : 0;
        return new RelayBatch.Time(System.nanoTime() + OFFSET + aheadNs, errorNs);
      }
    };
  }
}
