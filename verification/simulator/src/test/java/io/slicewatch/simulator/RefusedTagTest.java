package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source with its own times refuses a tag, which would have lifted its next events. */
class RefusedTagTest extends ClusterScenario {
  private static final String RULES =
      """
      event close(id: key)
      event reopen(id: key)
      event hold(id: key)
      rule closed per id { expect no hold after close until reopen }
      """;

  private final Application shop = withOwnTimes("shop", "hold", Duration.ZERO);
  private final Application bank = withOwnTimes("bank", "close", Duration.ofMillis(500));

  RefusedTagTest() {
    super(Shape.PLAIN, RULES);
    run(2_000);
    bank.promise();
  }

  /** The filler leaves the bank's buffer empty, full but with room for keys, or with no room. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100_000})
  void aGoodTagThatWasRefusedStillPutsTheNextCloseAfterAHold(int overflowingFiller) {
    shop.emit("hold", Map.of("id", "a"));
    run(200);
    bank.host().suspend();
    run(2_000);
    shop.emit("hold", Map.of("id", "b"));
    bank.host().resume();
    while (bank.dropped() < overflowingFiller) {
      bank.emit("close", Map.of("id", "filler"));
    }
    // The bank's emitter has yet to notice that it slept.
    bank.emit("close", Map.of("id", "b"), shop.wholeTag());
    bank.emit("close", Map.of("id", "a"));
    goOnFor(15);
    bank.emit("close", Map.of("id", "planted"));
    goOnFor(2);
    shop.emit("hold", Map.of("id", "planted"));
    goOnFor(10);

    assertThat(subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("id", "planted"));
  }

  @Test
  void aTagThatIsTrulyTooFarAheadPutsNoOtherEventInDoubt() {
    long dayAheadNs = bank.clusterTimeNs() + Duration.ofDays(1).toNanos();
    bank.emit("close", Map.of("id", "b"), new Tag(dayAheadNs, Tags.NOBODY));
    bank.emit("close", Map.of("id", "a"));
    shop.emit("hold", Map.of("id", "a"));
    goOnFor(10);

    assertThat(bank.dropped()).isOne();
    assertThat(subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("id", "a"));
  }

  private void goOnFor(int seconds) {
    for (int i = 0; i < 4 * seconds; i++) {
      run(250);
      bank.promise();
      shop.promise();
    }
  }

  private Application withOwnTimes(String name, String type, Duration lag) {
    return new Application(
        cluster, name, List.of(RuleSet.compile(RULES).event(type)), 1 << 20, 100, lag);
  }
}
