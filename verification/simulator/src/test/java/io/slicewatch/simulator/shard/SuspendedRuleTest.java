package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator stops one rule and starts it again, while another goes on. */
class SuspendedRuleTest {
  private static final String RULES =
      """
      event open(id: key) event hold(id: key) event capture(id: key)
      rule settled per id { expect hold followed by capture within 2s }
      rule once per id { expect open at most once in any 1m }
      """;

  private static final Shape SHAPE = new Shape(3, 3, 2, 1, 256 << 20, Duration.ofSeconds(30));

  private final ShardRig rig = new ShardRig(RULES, SHAPE);
  private final Application shop = rig.source("shop", "open", "hold", "capture");

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void itReportsAGapAndNothingElseUntilItIsResumed() {
    shop.emit("hold", Map.of("id", "forgotten"));
    suspend(false);
    Host host = rig.world.host(rig.copies().getFirst().node());
    host.kill();
    rig.cluster.boot(host);
    List.of("hold", "open", "open").forEach(type -> shop.emit(type, Map.of("id", "meanwhile")));
    apply(RULES + "# Only a comment is new.");
    rig.run(20);

    assertThat(rig.violated("once", "id")).containsExactly("meanwhile");
    assertThat(rig.inconclusive())
        .singleElement()
        .satisfies(gap -> assertThat(gap.rule().name()).isEqualTo("settled"))
        .satisfies(gap -> assertThat(gap.gaps().getFirst().untilNs()).isEqualTo(Verdict.Gap.OPEN));

    suspend(true);
    rig.run(5);
    shop.emit("hold", Map.of("id", "afterwards"));
    rig.run(15);

    assertThat(rig.violated("settled", "id")).containsExactly("afterwards");
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  @Test
  void itsPastIsAGapOnceItIsResumed() {
    assertThat(rig.operator.await(new OperatorRequest.SuspendRules(List.of("once"), false)))
        .isPresent();
    shop.emit("open", Map.of("id", "a"));
    rig.run(2);
    assertThat(rig.operator.await(new OperatorRequest.SuspendRules(List.of("once"), true)))
        .isPresent();
    rig.run(5);

    assertThat(rig.inconclusive())
        .extracting(gap -> gap.gaps().getFirst().cause())
        .hasSize(2)
        .containsOnlyOnce("suspended");
  }

  @Test
  void anEditResumesIt() {
    suspend(false);
    apply(RULES.replace("2s", "1s"));
    rig.run(5);
    shop.emit("hold", Map.of("id", "h"));
    rig.run(5);

    assertThat(rig.violated("settled", "id")).containsExactly("h");
  }

  /** The suspension came just after the rule's removal, and the rule is added again. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rule later per id { expect hold followed by capture within 2s }",
        "event use(id: key) with id as of from last hold by id within 1h"
            + " rule later per of { window n = count(use) in any 1m"
            + " state s { on use if n > 1 fail \"x\" } }"
      })
  void oneThatIsSuspendedFromItsStartHarmsNothing(String later) {
    List<String> name = List.of("later");
    assertThat(rig.operator.await(new OperatorRequest.SuspendRules(name, false))).isPresent();
    rig.operator.request(
        new OperatorRequest.ApplyRules(Map.of("all", RULES + later), false, false), _ -> {});
    rig.play(250, 5, i -> shop.emit("capture", Map.of("id", "c" + i)));
    List.of("hold", "open", "open").forEach(type -> shop.emit(type, Map.of("id", "a")));
    rig.run(15);

    assertThat(rig.violated("once", "id")).containsExactly("a");
    assertThat(rig.inconclusive())
        .extracting(gap -> gap.rule().name() + " " + gap.gaps().getFirst().cause())
        .containsExactly("later suspended");
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  @Test
  void aViolationThatASilenceHeldBackComesOnceTheSourceReturns() {
    missADeadlineInASilence(() -> {});
  }

  @Test
  void evenIfTheRuleWasSuspendedMeanwhile() {
    missADeadlineInASilence(() -> {
      suspend(false);
      suspend(true);
    });
  }

  @Test
  void orWasChangedAndThenSuspended() {
    missADeadlineInASilence(() -> {
      apply(RULES.replace("followed by capture", "followed by open"));
      rig.run(5);
      suspend(false);
    });
  }

  @Test
  void orHasALookUp() {
    assertThat(releasedWithALookUp(true)).containsExactly("x");
  }

  @Test
  void thoughSuchARuleHasThemIfItRunsOn() {
    assertThat(releasedWithALookUp(false)).containsExactly("x");
  }

  private static List<String> releasedWithALookUp(boolean suspends) {
    String rules =
        """
        event open(id: key) event capture(of: key)
        event use(id: key) with id as of from last open by id within 1h
        rule used per of { expect use followed by capture within 2s }
        """;
    try (ShardRig own = new ShardRig(rules, SHAPE)) {
      Application shop = own.source("shop", "open", "use");
      Host quiet = own.source("quiet", "capture").host();
      shop.emit("open", Map.of("id", "x"));
      own.run(2);
      quiet.pause();
      shop.emit("use", Map.of("id", "x"));
      own.await(() -> own.inconclusive().stream().anyMatch(Verdict::suspect));
      if (suspends) {
        own.operator.await(new OperatorRequest.SuspendRules(List.of("used"), false));
      }
      own.run(3);
      quiet.resume();
      own.run(20);
      return own.violated("used", "of");
    }
  }

  /** The source was only cut off, and brings the event that saves one of the two. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotOneThatALateEventPrevents(boolean moves) {
    Application quiet = rig.source("quiet", "capture");
    int node = quiet.host().id();
    rig.world.network().isolate(node);
    List.of("x", "saved").forEach(id -> shop.emit("hold", Map.of("id", id)));
    rig.run(1);
    quiet.emit("capture", Map.of("id", "saved"));
    rig.await(() -> rig.inconclusive().stream().filter(Verdict::suspect).count() == 2);
    suspend(false);
    rig.run(3);
    if (moves) {
      rig.shuffle(Move.SPLIT_SHARD, 1);
      rig.run(2);
      rig.await(rig::isSettled);
    }
    assertThat(rig.subscriber.violations()).isEmpty();
    rig.world.network().healAll();
    rig.run(30);

    assertThat(rig.violated("settled", "id")).containsExactly("x");
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  private void missADeadlineInASilence(Runnable meanwhile) {
    Host quiet = rig.source("quiet", "capture").host();
    quiet.pause();
    shop.emit("hold", Map.of("id", "x"));
    rig.await(() -> rig.inconclusive().stream().anyMatch(Verdict::suspect));
    meanwhile.run();
    rig.run(3);
    quiet.resume();
    rig.run(20);

    assertThat(rig.violated("settled", "id")).containsExactly("x");
  }

  private void suspend(boolean resume) {
    assertThat(rig.operator.await(new OperatorRequest.SuspendRules(List.of("settled"), resume)))
        .get()
        .isInstanceOf(OperatorReply.Done.class);
  }

  private void apply(String text) {
    assertThat(
            rig.operator.await(new OperatorRequest.ApplyRules(Map.of("all", text), false, false)))
        .get()
        .isInstanceOf(OperatorReply.Applied.class);
  }
}
