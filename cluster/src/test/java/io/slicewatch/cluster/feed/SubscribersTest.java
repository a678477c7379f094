package io.slicewatch.cluster.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscribersTest {
  private static final long END = 10_000;
  private static final long SECOND = 1_000_000_000;
  private static final long QUEUE_BYTES = 100_000;
  private static final long NEW_COPY = 99;
  private static final PositionRange LOW = PositionRange.part(0, 2);
  private static final PositionRange HIGH = PositionRange.part(1, 2);

  private final Subscribers subscribers = new Subscribers();
  private final Cursors cursors = new Cursors(subscribers, copy -> copy == NEW_COPY, 0);
  private final Map<Long, Subscription> subscriptions = new TreeMap<>();
  private long sessions;
  private long nowNs;
  private long memoryOffset = END;

  /** A copy that has judged one second for each entry before its offset. */
  private Subscriber subscribe(long copy, PositionRange range, long offset, long takenNs) {
    return subscribe(copy, range, offset, takenNs, 1000);
  }

  private Subscriber subscribe(
      long copy, PositionRange range, long offset, long takenNs, long windowBytes) {
    Subscription subscription =
        new Subscription(
            copy,
            sessions++,
            range.first(),
            range.last(),
            0,
            offset,
            offset,
            windowBytes,
            takenNs,
            offset * SECOND);
    subscriptions.put(copy, subscription);
    renew(copy);
    return subscribers.of(List.of(subscription)).getFirst();
  }

  private void renew(long... copies) {
    for (long copy : copies) {
      List<Subscription> one = List.of(requireNonNull(subscriptions.get(copy)));
      subscribers.update(Address.agent((int) copy), new FeedMessage.Subscribe(one, true), nowNs);
    }
  }

  private NavigableMap<Long, List<Subscriber>> ready() {
    nowNs += SECOND / 10;
    return cursors.ready(each -> each.nextOffset() >= 100, memoryOffset, END, QUEUE_BYTES, nowNs);
  }

  private long mostUrgent() {
    return Cursors.first(ready()).getKey();
  }

  private static void fillQueue(Subscriber of) {
    of.queue(new Subscriber.Span(of.next, of.next, 0, null), new byte[(int) QUEUE_BYTES / 2]);
  }

  @Test
  void aRestartedCopyNeverKeepsTheTwinThatAlertsWaiting() {
    subscribe(1, LOW, 100, 0);
    subscribe(2, LOW, END - 3, 0);
    subscribe(3, HIGH, 200, 0);
    subscribe(4, HIGH, 5000, 0);
    assertThat(mostUrgent()).isEqualTo(END - 3);

    subscribe(2, LOW, END, 0);
    assertThat(mostUrgent()).isEqualTo(5000);

    subscribe(4, HIGH, END, 0);
    assertThat(mostUrgent()).isEqualTo(100);
  }

  @Test
  void onlyTheHindmostLeadingAndTheHindmostTrailingCopiesMove() {
    subscribe(1, LOW, 100, 0);
    subscribe(2, LOW, 900, 0);
    subscribe(3, HIGH, 200, 0);
    Subscriber slowestLeader = subscribe(4, HIGH, 500, 0);
    assertThat(ready()).containsOnlyKeys(100L, 500L);

    fillQueue(slowestLeader);
    assertThat(ready()).containsOnlyKeys(100L);
  }

  @Test
  void aSubscriberThatCannotBeServedHoldsNobodyBack() {
    subscribe(1, LOW, 99, 0);
    subscribe(2, HIGH, 100, 0);

    assertThat(ready()).containsOnlyKeys(100L);
  }

  @Test
  void aCopyIsSentNothingBeyondItsWindowAndTheRestIsQueued() {
    Subscriber slow = subscribe(1, LOW, 500, 0);
    for (long offset = 500; offset < 505; offset++) {
      slow.queue(
          new Subscriber.Span(LanePlace.before(offset), LanePlace.before(offset + 1), 0, null),
          new byte[744]);
      var _ = Subscribers.send(List.of(slow), END, 0);
    }

    assertThat(slow.unsentOffset()).isEqualTo(501);
    assertThat(slow.queuedBytes()).isEqualTo(4000);
  }

  @Test
  void whatHasArrivedAtANodeDoesNotCountAgainstItsLink() {
    Subscriber full = subscribe(1, LOW, 500, 0, 32 << 20);
    queueEntry(full, 30 << 20);
    var _ = Subscribers.send(List.of(full), END, 0);
    Subscription other = new Subscription(2, 0, HIGH.first(), HIGH.last(), 0, 500, 500, 9000, 0, 0);
    subscribers.update(full.address, new FeedMessage.Subscribe(List.of(other), true), 0);
    Subscriber hungry = subscribers.of(List.of(other)).getFirst();
    IntStream.range(0, 3).forEach(_ -> queueEntry(hungry, 1000));
    var _ = Subscribers.send(List.of(full, hungry), END, 0);
    assertThat(hungry.unsentOffset()).isEqualTo(501);

    Subscription arrived =
        new Subscription(1, full.session, LOW.first(), LOW.last(), 0, 501, 500, 32 << 20, 0, 0);
    subscribers.update(full.address, new FeedMessage.Subscribe(List.of(arrived), true), 0);
    var _ = Subscribers.send(List.of(full, hungry), END, 0);
    assertThat(hungry.unsentOffset()).isEqualTo(503);
  }

  private static void queueEntry(Subscriber of, int bytes) {
    LanePlace to = LanePlace.before(of.nextOffset() + 1);
    of.queue(new Subscriber.Span(of.next, to, 0, null), new byte[bytes]);
  }

  @ParameterizedTest
  @CsvSource({"500, LEADING", "499, TRAILING"})
  void aCopyThatSubscribesAgainKeepsItsLeadUnlessItHasGoneBack(long offset, Cursors.Kind kind) {
    subscribe(1, PositionRange.ALL, 500, 0);
    subscribe(2, PositionRange.ALL, 500, 0);
    ready();

    subscribe(1, PositionRange.ALL, 510, 0);
    Subscriber later = subscribe(2, PositionRange.ALL, offset, 0);
    ready();

    assertThat(later.kind).isEqualTo(kind);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 4"})
  void aGroupWaitsForAFullCopyUntilOthersHaveJudgedAllItsPositionsFurther(
      boolean isInBacklog, int seconds) {
    memoryOffset = isInBacklog ? END : 0;
    Subscriber whole = subscribe(1, PositionRange.ALL, 500, 0);
    Subscriber low = subscribe(2, LOW, 500, 0);
    Subscriber high = subscribe(3, HIGH, 500, 0);
    assertThat(ready().get(500L)).containsExactly(whole, low, high);

    fillQueue(whole);
    low.judgedNs += SECOND;
    assertThat(ready()).isEmpty();

    high.judgedNs += SECOND;
    assertThat(ready()).as("it may still overtake them").isEmpty();

    nowNs += seconds * SECOND - SECOND / 2;
    renew(1, 2, 3);
    low.judgedNs += SECOND;
    high.judgedNs += SECOND;
    assertThat(ready()).isEmpty();

    nowNs += SECOND / 2;
    assertThat(ready().get(500L)).containsExactly(low, high);
  }

  @Test
  void inABacklogItWaitsOnlyASecondForOneThatIsFarBehind() {
    Subscriber slow = subscribe(1, PositionRange.ALL, 500, 0);
    Subscriber fast = subscribe(2, PositionRange.ALL, 500, 0);
    ready();

    fillQueue(slow);
    fast.judgedNs += 6 * SECOND;
    assertThat(ready()).isEmpty();

    nowNs += SECOND;
    assertThat(ready().get(500L)).containsExactly(fast);
  }

  @Test
  void aGroupDoesNotWaitForASilentNode() {
    fillQueue(subscribe(1, LOW, 500, 0));
    Subscriber high = subscribe(2, HIGH, 500, 0);
    assertThat(ready()).isEmpty();

    nowNs += 2 * SECOND;
    renew(2);
    assertThat(ready().get(500L)).containsExactly(high);
  }

  @Test
  void aTrailingCopyThatLosesGroundStopsHoldingBackThoseThatCatchUp() {
    subscribe(1, PositionRange.ALL, END, 0);
    fillQueue(subscribe(2, LOW, 100, 0));
    subscribe(3, HIGH, 200, 0);
    assertThat(ready()).isEmpty();

    nowNs += 2 * SECOND;
    renew(1, 2, 3);
    assertThat(ready()).containsOnlyKeys(200L);
  }

  @Test
  void aTwinThatWasPausedHasNotLostGround() {
    subscribe(1, PositionRange.ALL, END, 0);
    Subscriber twin = subscribe(2, LOW, 100, 0);
    fillQueue(twin);
    ready();
    Subscription closed = new Subscription(2, twin.session, 0, LOW.last(), 0, 100, 100, 0, 0, 0);
    subscribers.update(twin.address, new FeedMessage.Subscribe(List.of(closed), true), nowNs);

    nowNs += 10 * SECOND;
    renew(1, 2);
    ready();

    assertThat(twin.kind).isEqualTo(Cursors.Kind.GAINING);
  }

  @Test
  void aNewCopyOfADrowningRangeDoesNotWaitForItsTrailingTwin() {
    fillQueue(subscribe(1, PositionRange.ALL, 900, 0));
    fillQueue(subscribe(2, PositionRange.ALL, 100, 0));
    subscribe(NEW_COPY, LOW, 800, 0);

    assertThat(ready()).containsOnlyKeys(800L);
  }

  @Test
  void aBacklogIsAllowedUnlessEveryCopyOfSomePositionIsOutOfMemory() {
    subscribe(1, LOW, 0, 50);
    subscribe(2, HIGH, 0, 30, 0);
    assertThat(subscribers.intakeLimitNs(1000)).isEqualTo(30);

    subscribe(3, HIGH, 0, 20);
    assertThat(subscribers.intakeLimitNs(1000)).isEqualTo(1020);
  }

  @Test
  void aNewCopyThatHasNeverBeenIdleIsAsFarAsItHasJudged() {
    subscribe(1, PositionRange.ALL, 500, -1);

    assertThat(subscribers.intakeLimitNs(0)).isEqualTo(500 * SECOND);
  }

  @Test
  void theLaneIsHeldBackByTheBestCopyOfTheWorstPosition() {
    subscribe(1, LOW, 0, 50);
    assertThat(subscribers.intakeLimitNs(0)).isEqualTo(Long.MIN_VALUE);

    subscribe(2, PositionRange.ALL, 0, 10);
    assertThat(subscribers.intakeLimitNs(0)).isEqualTo(10);

    subscribe(3, PositionRange.part(2, 4), 0, 70);
    assertThat(subscribers.intakeLimitNs(0)).isEqualTo(10);

    subscribe(4, PositionRange.part(3, 4), 0, 30);
    assertThat(subscribers.intakeLimitNs(0)).isEqualTo(30);
  }
}
