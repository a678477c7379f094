package io.slicewatch.feeds.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One sender's requests, to nodes that keep its position. */
class NumberedSendersTest implements Nodes {
  private static final long SECOND = 1_000_000_000;

  private final NumberedSenders senders =
      new NumberedSenders(
          new OtlpSettings(
              "otlp",
              new InetSocketAddress(0),
              null,
              List.of("tick"),
              Duration.ZERO,
              Duration.ofSeconds(5),
              true),
          () -> 1000 * SECOND);
  private final List<Long> takenSeconds = new ArrayList<>();
  private final List<RelayBatch.Loss> losses = new ArrayList<>();
  private long position = RelayBatch.NO_POSITION;
  private @Nullable Long bookmark;

  @Test
  void requestsThatOverlapOrAreOutOfOrderInsideCountEachRecordOnce() {
    send(100, 1, 0, 2);
    send(100, 1, 2, 3, 3);
    send(100, 0);

    assertThat(takenSeconds).containsExactly(100L, 101L, 102L, 103L);
    assertThat(losses).isEmpty();
  }

  @Test
  void missingNumbersAreAGapAlsoAtTheStart() {
    send(100, 1, 2, 5);

    assertThat(takenSeconds).containsExactly(101L, 102L, 105L);
    assertThat(losses)
        .containsExactly(
            new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, 0, 103 * SECOND),
            new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, 0, 107 * SECOND));
  }

  @Test
  void aSecondProcessOfTheSameNameIsAGapAndNoRepeat() {
    send(100, 0, 1, 2);
    send(200, 0, 1);

    assertThat(takenSeconds).hasSize(3);
    assertThat(losses)
        .singleElement()
        .matches(loss -> loss.fromNs() < 200 * SECOND && loss.untilNs() > 201 * SECOND);
  }

  /** Each record's time is its number, in seconds after a start. */
  private void send(long start, long... numbers) {
    List<OtlpRecord> records =
        LongStream.of(numbers)
            .mapToObj(n ->
                new OtlpRecord(
                    "tick",
                    new RelayBatch.Entry((start + n) * SECOND, new byte[0]),
                    new HashValue128(start, n),
                    "shop",
                    n))
            .toList();
    senders.add("shop", records, new Relay(this));
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    RelayBatch.Header header = batch.header();
    if (header.from() < 0 || (position >= 0 && header.from() != position)) {
      return new RelayBatch.Receipt(position, 0, 0, 0, 0, null, bookmark);
    }
    batch.records().forEach(record -> takenSeconds.add(record.timeNs() / SECOND));
    losses.addAll(header.losses());
    position = header.next();
    bookmark = header.bookmark();
    return new RelayBatch.Receipt(position, 0, 0, 0, 0, null);
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Time time() {
    throw new UnsupportedOperationException();
  }
}
