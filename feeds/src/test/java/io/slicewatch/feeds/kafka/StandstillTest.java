package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the producers have proved stands still from second 1,000 to second 1,300. */
class StandstillTest {
  private static final long SECOND = 1_000_000_000;
  private long arrivalNs;

  @Test
  void aTransactionIsWaitedForAsLongAsItsRowsCome() {
    assertThat(catchingUp(2, _ -> 999, _ -> 0)).hasSize(299).endsWith(1300L);
  }

  @Test
  void soIsTheBacklogOfAShortStop() {
    assertThat(catchingUp(2, _ -> 1015, _ -> 0)).startsWith(1020L).endsWith(1300L);
  }

  @Test
  void aProducerThatGoesOnDoesNotSpeakForOneThatIsDown() {
    assertThat(catchingUp(2, now -> now - 1, _ -> 0)).isEmpty();
    assertThat(catchingUp(2, now -> now - 10, _ -> 0)).endsWith(1040L);
  }

  @Test
  void heartbeatsAreWaitedForUntilTheyShouldHaveCounted() {
    assertThat(catchingUp(120, now -> now, now -> now)).startsWith(1000L).endsWith(1150L);
  }

  @Test
  void aProducerWithAStoppedClockIsNotWaitedForWithoutEnd() {
    for (boolean isDatabase : new boolean[] {false, true}) {
      Standstill standstill = new Standstill(0, isDatabase, _ -> SECOND);
      assertThat(
              LongStream.range(1, 10_000)
                  .filter(now -> standstill.backlogNs(0, 0, now * SECOND) > 0)
                  .max())
          .hasValue(isDatabase ? 7201 : 601);
    }
  }

  private List<Long> catchingUp(long delay, LongUnaryOperator records, LongUnaryOperator beats) {
    Standstill standstill =
        new Standstill(delay * SECOND, false, upToNs -> arrivalNs <= upToNs ? arrivalNs : 0);
    return LongStream.rangeClosed(1000, 1300)
        .filter(now -> {
          arrivalNs = records.applyAsLong(now) * SECOND;
          return standstill.backlogNs(0, beats.applyAsLong(now) * SECOND, now * SECOND) > 0;
        })
        .boxed()
        .toList();
  }
}
