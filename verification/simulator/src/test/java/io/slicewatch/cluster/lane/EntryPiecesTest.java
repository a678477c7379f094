package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.feed.FeedMessage.Piece;
import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Release;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry that many ranges multiply is sent in pieces, so that it cannot stop the node. */
class EntryPiecesTest {
  private static final String RULES =
      """
      event open(account: key, id: key) event close(account: key) event touch(id: key)
      rule held per account, id {
        state start { on open -> held }
        state held { on touch -> done  on close fail "held" -> done }
      }
      """;
  private static final int RANGES = 512;

  private final LaneRig rig = new LaneRig();
  private long touchOffset;

  @Test
  void anEntryThatFitsGoesWhole() {
    sendToEveryRange(10, Release.SECOND_LEVEL);

    assertThat(sent(Piece.class)).isEmpty();
    assertThat(sent(Delivery.class))
        .anyMatch(each -> each.toOffset() == each.endOffset() && each.toOffset() > touchOffset);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Release.SECOND_LEVEL})
  void oneThatDoesNotGoesInPieces(int level) {
    sendToEveryRange(1500, level);
    subscribeFor(10);

    assertThat(sent(Piece.class)).anyMatch(each -> each.fromRecord() > 0 && each.toRecord() == 0);
  }

  private void sendToEveryRange(int events, int level) {
    rig.decide(change(1, level));
    LaneRig.Sender sender = rig.sender("till", "touch");
    subscribeFor(1);
    touchOffset = rig.committedEnd();
    sender.send(
        0,
        Stream.generate(() -> List.<Object>of("x".repeat(100), rig.nowNs()))
            .limit(events)
            .flatMap(List::stream)
            .toArray());
    subscribeFor(2);
    assertThat(rig.timesNs).hasSize(events);
  }

  private static Change change(int number, int level) {
    return new Change(
        number,
        Map.of("all", RULES),
        null,
        Set.of(),
        Map.of(),
        Map.of(),
        false,
        number + 1,
        Set.of(),
        true,
        true,
        true,
        null,
        level);
  }

  private void subscribeFor(int seconds) {
    long width = Long.divideUnsigned(-1, RANGES) + 1;
    List<Subscription> all =
        LongStream.range(0, RANGES)
            .mapToObj(i ->
                new Subscription(
                    i, 0, i * width, i * width + width - 1, 1, 0, 0, 1 << 20, Long.MAX_VALUE, 0))
            .toList();
    for (int second = 0; second < seconds; second++) {
      rig.tell(new FeedMessage.Subscribe(all, true));
      rig.run(1000);
    }
  }

  private <T> Stream<T> sent(Class<T> kind) {
    return rig.toAgent.stream().filter(kind::isInstance).map(kind::cast);
  }
}
