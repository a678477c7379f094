package io.slicewatch.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscribersTest {
  private static final long END = 10_000;
  private static final PositionRange LOW = PositionRange.part(0, 2);
  private static final PositionRange HIGH = PositionRange.part(1, 2);

  private final Subscribers subscribers = new Subscribers();
  private long sessions;

  private void subscribe(long copy, PositionRange range, long offset, long takenNs) {
    Subscription subscription =
        new Subscription(
            copy, sessions++, range.first(), range.last(), 0, offset, offset, 1000, takenNs, 0);
    subscribers.update(Address.agent(0), new FeedMessage.Subscribe(List.of(subscription), true), 0);
  }

  private long mostUrgent() {
    return subscribers.mostUrgent(subscribers.waiting(0, 0, END, 1000, 0), END);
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
  void onlyTheCopiesOfTheRangeThatIsMostBehindHoldUpIntake() {
    subscribe(1, LOW, 100, 0);
    subscribe(2, LOW, 900, 0);
    subscribe(3, HIGH, 200, 0);
    subscribe(4, HIGH, 500, 0);
    var groups = subscribers.waiting(0, 0, END, 1000, 0);

    assertThat(subscribers.ofSlowestRange(groups)).isEqualTo(500);
    groups.remove(500L);
    assertThat(subscribers.ofSlowestRange(groups)).isEqualTo(200);
    groups.remove(200L);
    assertThat(subscribers.ofSlowestRange(groups)).isNull();
  }

  @Test
  void aSubscriberBelowTheTrimOffsetIsNotServed() {
    subscribe(1, LOW, 99, 0);
    subscribe(2, LOW, 100, 0);

    assertThat(subscribers.waiting(0, 100, END, 1000, 0)).containsOnlyKeys(100L);
  }

  @Test
  void aCopyWithAFullWindowIsRoutedWithTheOthersUntilTheQueuesAreFull() {
    subscribe(1, LOW, 0, 0);
    subscribe(2, HIGH, 0, 0);
    List<Subscriber> both = List.copyOf(subscribers.all());
    Subscriber slow = both.getFirst();
    long queueBytes = 100_000;

    long offset = 0;
    for (; both.equals(subscribers.waiting(0, 0, END, queueBytes, 0).get(offset)); offset++) {
      slow.queue(
          new Subscriber.Span(LanePlace.before(offset), LanePlace.before(offset + 1), 0, null),
          new byte[744]);
      both.getLast().next = LanePlace.before(offset + 1);
      Subscribers.send(both, END, 0);
    }

    assertThat(slow.unsentOffset()).isOne();
    assertThat(slow.queuedBytes()).isEqualTo(queueBytes / 2);
    assertThat(subscribers.waiting(0, 0, END, queueBytes, 0).get(offset))
        .containsExactly(both.getLast());
  }

  @Test
  void theLaneIsHeldBackByTheBestCopyOfTheWorstPosition() {
    subscribe(1, LOW, 0, 50);
    assertThat(subscribers.takenNs()).isEqualTo(Long.MIN_VALUE);

    subscribe(2, PositionRange.ALL, 0, 10);
    assertThat(subscribers.takenNs()).isEqualTo(10);

    subscribe(3, PositionRange.part(2, 4), 0, 70);
    assertThat(subscribers.takenNs()).isEqualTo(10);

    subscribe(4, PositionRange.part(3, 4), 0, 30);
    assertThat(subscribers.takenNs()).isEqualTo(30);
  }
}
