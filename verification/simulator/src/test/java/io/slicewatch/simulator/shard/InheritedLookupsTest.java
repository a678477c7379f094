package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session is opened before its rule is edited, and used only afterwards. */
class InheritedLookupsTest {
  private static final String RULES =
      """
      event open(session: key, user: key) event bill(user: key) event waive(user: key)
      event use(session: key) with user from last open by session within 1h
      rule billed per user { expect use followed by bill%s within 2s }
      """;

  /** Only the old text waits for the source that is paused. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsMissedDeadlineIsASuspectEvenIfTheOldTextIsHeldUp(boolean isHeldUp) {
    Shape shape = new Shape(3, 3, 2, 1, 256 << 20, Duration.ofSeconds(30));
    try (ShardRig rig = new ShardRig(RULES.formatted(" or waive"), shape)) {
      Application shop = rig.source("shop", "open", "use", "bill");
      Host desk = rig.source("desk", "waive").host();
      if (isHeldUp) {
        desk.pause();
      }
      rig.run(2);
      shop.emit("open", Map.of("session", "s", "user", "early"));
      rig.run(1);
      Map<String, String> edited = Map.of("all", RULES.formatted(""));
      assertThat(rig.operator.await(new OperatorRequest.ApplyRules(edited, false, false)))
          .containsInstanceOf(OperatorReply.Applied.class);
      rig.run(1);
      shop.emit("use", Map.of("session", "s"));
      rig.run(5);
      if (isHeldUp) {
        desk.resume();
      }
      rig.run(15);

      assertThat(rig.inconclusive())
          .filteredOn(Verdict::suspect)
          .map(Verdict::binding)
          .containsExactly(Map.of("user", "early"));
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }
}
