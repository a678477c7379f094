package io.slicewatch.feeds.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.traces.Repeats;
import io.slicewatch.traces.relay.RelayBatch;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One sender's requests, to nodes that keep its position. */
class NumberedSendersTest implements Nodes {
  private static final long SECOND = 1_000_000_000;

  private final List<Long> takenSeconds = new ArrayList<>();
  private final List<RelayBatch.Loss> losses = new ArrayList<>();
  private final List<RelayBatch.Loss> ownLosses = new ArrayList<>();
  private NumberedSenders senders = receiver();
  private long clusterNs = 1000 * SECOND;
  private long position = RelayBatch.NO_POSITION;
  private @Nullable Long bookmark;
  private long promiseNs;
  private long closingNumber = -1;
  private boolean isClosed;
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  @Test
  void recordsThatAReceiverOfOtherTypesHasPassedAreAGap() {
    send(100, 0, 1);
    senders = receiver("capture");

    assertThat(send(100, 0, 1, 2).rejected()).isEqualTo(2);
    assertThat(ownLosses)
        .contains(new RelayBatch.Loss(RelayBatch.Cause.LATE, 98 * SECOND, 104 * SECOND));
  }

  @Test
  void soAreThoseThatReachedOnlyThatReceiver() {
    send(100, 0);
    receiver("login").add("shop", records(100, 1, 2, 3)).join();

    assertThat(send(100, 4)).isEqualTo(Receipt.COUNTED);
    assertThat(ownLosses)
        .contains(new RelayBatch.Loss(RelayBatch.Cause.LATE, 98 * SECOND, 105 * SECOND));
  }

  @Test
  void aSuccessorWithMoreTypesOrOfANewerReleaseMakesNoGap() {
    position = 1;
    bookmark = 100 * SECOND + 1234;
    assertThat(send(100, 0, 1)).isEqualTo(Receipt.COUNTED);
    senders = receiver("tick", "tock");
    assertThat(send(100, 2)).isEqualTo(Receipt.COUNTED);
    senders = receiver("tock", "tick");
    assertThat(send(100, 2, 3)).isEqualTo(Receipt.COUNTED);

    assertThat(takenSeconds).containsExactly(101L, 102L, 103L);
    assertThat(ownLosses).isEmpty();
    assertThat(losses).isEmpty();
  }

  @Test
  void theGapOfMissingNumbersIsWholeAlsoJustAfterASuspension() {
    send(1000, 0);
    clusterNs = 1012 * SECOND;
    send(1000, 12);
    senders.settle(1020 * SECOND);
    send(1000, 13);

    assertThat(losses)
        .containsExactly(
            new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, 999 * SECOND, 1014 * SECOND));
  }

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
    assertThat(losses).isEmpty();
    senders.settle(111 * SECOND);

    assertThat(send(100, 3).rejected()).isEqualTo(1);
    assertThat(losses)
        .containsExactly(
            new RelayBatch.Loss(RelayBatch.Cause.LATE, 89 * SECOND, 103 * SECOND),
            new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, 101 * SECOND, 107 * SECOND));
  }

  @Test
  void recordsThatWereOvertakenAreWaitedForAndCountOnce() {
    send(100, 0, 3, 4);
    assertThat(promiseNs).isEqualTo(99 * SECOND);

    assertThat(send(100, 2).and(send(100, 1, 2)).and(send(100, 1))).isEqualTo(Receipt.COUNTED);
    assertThat(takenSeconds).containsExactly(100L, 103L, 104L, 102L, 101L);
    assertThat(promiseNs).isEqualTo(103 * SECOND);
    assertThat(losses).isEmpty();
  }

  @Test
  void numbersThatAnotherReceiverAwaitedAreAGap() {
    send(100, 0, 2);
    senders = receiver();

    assertThat(send(100, 1).rejected()).isEqualTo(1);
    assertThat(losses)
        .containsExactly(new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, 0, 104 * SECOND));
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

  @Test
  void aHeartbeatAfterTheCloseLeavesTheSenderClosedAtAnyReceiver() {
    closingNumber = 1;
    send(100, 0, 1, 2);
    assertThat(isClosed).isTrue();

    senders = receiver();
    assertThat(send(100, 2, 3)).isEqualTo(Receipt.COUNTED);
    assertThat(isClosed).isTrue();
    assertThat(losses).isEmpty();
  }

  @Test
  void sendersAreRelayedSideBySide() {
    CompletableFuture<Receipt> held = senders.add("held", records(100, 0));
    assertThat(send(100, 0)).isEqualTo(Receipt.COUNTED);
    assertThat(held).isNotDone();
    release.complete(true);
    held.join();
  }

  @Test
  void aRecordFromTheFutureHidesNoLaterHole() {
    send(100, 0);
    send(5000, 1);
    send(100, 2);
    send(100, 10);
    senders.settle(120 * SECOND);
    send(100, 11);

    assertThat(losses)
        .containsExactly(
            new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, 101 * SECOND, 112 * SECOND));
  }

  private NumberedSenders receiver() {
    return receiver("tick");
  }

  private NumberedSenders receiver(String... types) {
    return new NumberedSenders(
        new OtlpSettings(
            "otlp",
            new InetSocketAddress(0),
            null,
            List.of(types),
            Duration.ZERO,
            false,
            Duration.ofSeconds(5),
            true),
        this,
        () -> 1000 * SECOND,
        overtaken -> {
          overtaken.forEach(record -> takenSeconds.add(record.timeNs() / SECOND));
          return Receipt.COUNTED;
        },
        ownLosses::addAll);
  }

  /** Each record's time is its number, in seconds after a start. */
  private Receipt send(long start, long... numbers) {
    return senders.add("shop", records(start, numbers)).join();
  }

  private List<OtlpRecord> records(long start, long... numbers) {
    return LongStream.of(numbers)
        .mapToObj(n ->
            new OtlpRecord(
                n == closingNumber ? "slicewatch.close" : "tick",
                new RelayBatch.Entry((start + n) * SECOND, new byte[0]),
                Repeats.Id.of(start + " " + n),
                true,
                "shop",
                n,
                0))
        .toList();
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    RelayBatch.Header header = batch.header();
    if (header.log().name().equals("held")) {
      release.join();
    }
    if (header.from() < 0 || (position >= 0 && header.from() != position)) {
      return new RelayBatch.Receipt(position, 0, 0, 0, 0, null, bookmark);
    }
    batch.records().forEach(record -> takenSeconds.add(record.timeNs() / SECOND));
    losses.addAll(header.losses());
    position = header.next();
    promiseNs = header.promiseNs();
    isClosed = header.closes();
    bookmark = header.bookmark();
    return new RelayBatch.Receipt(position, 0, 0, 0, 0, null);
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Time time() {
    return new RelayBatch.Time(clusterNs, 0);
  }
}
