package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.runtime.MessageCodec;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An entry that goes to every shard, under several declarations, travels in bounded pieces. */
class MultipliedEntriesTest {
  /** No key is common to all the events, so those without an account go to every shard. */
  private static final String RULES =
      """
      event open(account: key, hold: key)
      event audit(account: key)
      event close(account: key)
      event touch(hold: key, note: text) if note != ""
      event again from "touch" (hold: key, note: text) if note != ""
      rule counted per account, hold {
        var n: int = 0
        state start { on open -> held }
        state held {
          on touch if note != "" set n = n + 1
          on again if note != "" set n = n + 1
          on audit fail f"{n}" -> done
          on close -> done
        }
      }
      """;

  private static final int ACCOUNTS = 40;
  private static final int TOUCHES = 1500;

  enum Fault {
    NONE,
    LOST_PIECE,
    LOST_ACKNOWLEDGEMENTS,
    KILLED_PRIMARY
  }

  private int longestBytes;
  private int pieces;
  private int acknowledgements;

  @ParameterizedTest
  @EnumSource
  void everyShardCountsEachEventOnce(Fault fault) {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(3, 3, 1, 8, 128 << 20, Duration.ofSeconds(30)))) {
      Application source = rig.sourceOfLargeEvents("till", "open", "audit", "touch", "again");
      rig.world
          .network()
          .setFilter((_, _, message) -> {
            if (message instanceof FeedMessage) {
              longestBytes = Math.max(longestBytes, MessageCodec.encode(message).length);
            }
            return (message instanceof FeedMessage.Piece
                    && ++pieces == 5
                    && fault == Fault.LOST_PIECE)
                || (message instanceof FeedMessage.SubscribeInside
                    && ++acknowledgements < 40
                    && fault == Fault.LOST_ACKNOWLEDGEMENTS);
          });
      rig.play(ACCOUNTS, 1, i -> source.emit("open", Map.of("account", "a" + i, "hold", "h")));
      for (int i = 0; i < TOUCHES; i++) {
        // An emitter names its events as they are declared, so it sends both.
        source.emit("touch", Map.of("hold", "h", "note", "x".repeat(1000)));
        source.emit("again", Map.of("hold", "h", "note", "x".repeat(1000)));
      }
      assertThat(source.dropped()).isZero();
      if (fault == Fault.KILLED_PRIMARY) {
        rig.await(() -> pieces > 5);
        rig.world.host(rig.cluster.map().lanes().getFirst().primary().node()).kill();
      }
      rig.play(ACCOUNTS, 1, i -> source.emit("audit", Map.of("account", "a" + i)));
      rig.await(() -> rig.subscriber.violations().size() == ACCOUNTS);

      assertThat(rig.subscriber.verdicts())
          .extracting(Verdict::message)
          .containsOnly(Integer.toString(2 * TOUCHES));
      assertThat(pieces).isGreaterThan(5);
      assertThat(longestBytes).isLessThan(5 << 19);
    }
  }
}
