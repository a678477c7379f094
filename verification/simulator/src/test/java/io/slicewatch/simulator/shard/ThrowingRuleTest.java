package io.slicewatch.simulator.shard;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.cluster.shard.ShardMessage;
import io.slicewatch.cluster.shard.ShardMessage.PeriodDigest;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.TableFullException;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One rule among many meets a mistake in the engine. It is planted where the rule's storm hands
 * over a full batch of verdicts, which happens in the middle of a step.
 */
class ThrowingRuleTest {
  private static final int SOUND_RULES = 20;
  private static final int HOLDS = 3000;
  private static final String SOUND =
      "event hold(account: key, hold: key) event close(account: key, why: text) event pay(id: key)"
          + IntStream.range(0, SOUND_RULES)
              .mapToObj(" rule once%d per id { expect pay at most once }"::formatted)
              .collect(joining());
  private static final String UNLUCKY =
      """
      rule unlucky per account, hold {
        state start { on hold -> open }
        state open  { on close fail f"{why}{why}" -> done  after 10m fail "never closed" -> done }
      }
      """;

  private final ShardRig rig = new ShardRig(SOUND + UNLUCKY);
  private final Application bank = rig.source("bank", "hold", "close", "pay");
  private int throwsLeft;
  private Supplier<RuntimeException> mistake = () -> new IllegalStateException("a planted mistake");
  private IntPredicate failingNodes = _ -> true;

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void theOtherRulesGoOnThroughRestartsAndMergesUntilItIsRemoved() {
    throwsLeft = Integer.MAX_VALUE;
    AtomicBoolean isMerged = new AtomicBoolean();
    rig.world.plantBugs();
    rig.world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof ShardLoad load && load.hasGivenUp() && !isMerged.get()) {
            throw new IllegalStateException("a leader that heard this would merge nothing");
          }
        });
    meetTheMistake();
    assertThat(phases()).anyMatch(phase -> phase.startsWith("not checking rule unlucky"));
    assertThat(rig.inconclusive())
        .isNotEmpty()
        .allMatch(verdict -> verdict.rule().name().equals("unlucky"))
        .allMatch(verdict -> verdict.gaps().getFirst().cause().equals("abandoned"));
    assertThat(gapsOfAHold()).isNotEmpty();

    rig.shuffle(Move.MERGE_SHARDS, 0);
    isMerged.set(true);
    rig.await(rig::isSettled);
    rig.run(150);
    Host host = rig.world.host(rig.copies().getFirst().node());
    host.kill();
    rig.cluster.boot(host);
    rig.run(600);
    assertSoundRulesRemember("b");
    assertThat(rig.subscriber.violations())
        .extracting(Verdict::message)
        .doesNotContain("never closed");

    rig.operator.await(new OperatorRequest.ApplyRules(Map.of("all", SOUND), false, false));
    rig.run(20);
    assertThat(phases()).containsOnly("running");
    assertThat(gapsOfAHold()).isEmpty();
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  @Test
  void aMergeKeepsTheRuleWhereItWasSound() {
    throwsLeft = Integer.MAX_VALUE;
    meetTheMistake();
    rig.play(40, 1, i -> bank.emit("hold", Map.of("account", "a" + i, "hold", "h")));

    rig.operator.await(new OperatorRequest.Shuffle(Move.MERGE_SHARDS, 0));
    rig.run(700);

    assertThat(rig.subscriber.violations()).extracting(Verdict::message).contains("never closed");
  }

  @Test
  void twinsThatHaveGivenUpARuleStillCompareTheOthers() {
    throwsLeft = Integer.MAX_VALUE;
    meetTheMistake();
    Map<Address, PeriodDigest> last = new HashMap<>();
    rig.world
        .network()
        .addObserver((from, _, message) -> {
          if (message instanceof PeriodDigest digest) {
            last.put(from, digest);
          }
        });
    rig.run(30);

    assertThat(last).hasSameSizeAs(rig.copies());
    assertThat(last.values()).noneMatch(digest -> digest.scope() == 0);
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    Map.copyOf(last)
        .forEach((copy, real) ->
            rig.operator.ask(
                copy, new PeriodDigest(real.cutNs(), real.scope(), real.digest() + 1), _ -> {}));
    rig.run(1);
    assertThat(rig.total(ShardStatus::digestMismatches)).isEqualTo(rig.copies().size());
  }

  @Test
  void aMistakeThatDoesNotComeAgainCostsNothing() {
    throwsLeft = 1;
    meetTheMistake();

    assertThat(throwsLeft).isZero();
    assertThat(rig.violated("unlucky", "hold")).hasSize(HOLDS);
    assertThat(rig.inconclusive()).isEmpty();
    assertThat(phases()).containsOnly("running");
  }

  @Test
  void aFullTableCostsNoRule() {
    throwsLeft = 12;
    mistake = () -> new TableFullException("a planted limit");
    Set<String> seen = new HashSet<>();
    closeAnAccountOfManyHolds();
    for (int second = 0; second < 90; second++) {
      rig.run(1);
      seen.addAll(phases());
    }

    assertThat(throwsLeft).isZero();
    assertThat(seen).anyMatch(phase -> phase.contains("a planted limit"));
    assertThat(rig.inconclusive()).isEmpty();
    assertThat(rig.violated("unlucky", "hold")).hasSize(HOLDS);
    assertSoundRulesRemember("a");
  }

  @Test
  void aTwinThatGaveUpAloneTakesTheOthersState() {
    throwsLeft = Integer.MAX_VALUE;
    int node = rig.copies().getFirst().node();
    failingNodes =
        each ->
            each == node
                || each
                    == rig.copies().stream()
                        .filter(
                            copy -> copy.firstPosition() != rig.copies().getFirst().firstPosition())
                        .findFirst()
                        .orElseThrow()
                        .node();
    meetTheMistake();
    assertThat(rig.inconclusive()).isNotEmpty();
    rig.run(20);

    assertThat(phases()).containsOnly("running");
    assertThat(rig.violated("unlucky", "hold")).hasSize(HOLDS);
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  /** Each case names the class and method in which the mistake is, outside any rule's steps. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Checker.turn",
        "Checker.mapChanged",
        "Shard.report",
        "Shard.answer",
        "Feed.serveFirst"
      })
  void aMistakeOutsideTheRulesStopsNoNodeAndLosesNothing(String place) {
    rig.world.plantBugs();
    List.of("a", "b").forEach(id -> bank.emit("pay", Map.of("id", id)));
    throwsLeft = 8;
    rig.world
        .network()
        .addObserver((_, _, message) -> {
          boolean isPlanted =
              message instanceof ShardMessage.Following
                  || message instanceof ShardLoad
                  || message instanceof FeedMessage.Delivery
                  || (message instanceof Inspection answer && answer.running());
          if (isPlanted && throwsLeft > 0 && isIn(place)) {
            throwsLeft--;
            throw new IllegalStateException("a planted mistake");
          }
        });
    for (int round = 0; round < 2; round++) {
      rig.operator.await(
          new OperatorRequest.ApplyRules(
              Map.of("all", SOUND + UNLUCKY.replace("unlucky", "round" + round) + UNLUCKY),
              false,
              false));
      gapsOfAHold();
      rig.run(10);
    }

    assertThat(throwsLeft).isZero();
    assertSoundRulesRemember("a");
    assertThat(phases()).containsOnly("running");
    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
  }

  private static boolean isIn(String place) {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(
                f -> (f.getClassName() + "." + f.getMethodName()).endsWith("." + place)));
  }

  private void meetTheMistake() {
    closeAnAccountOfManyHolds();
    rig.run(10);
    assertSoundRulesRemember("a");
  }

  private void closeAnAccountOfManyHolds() {
    rig.world
        .network()
        .addObserver((from, _, message) -> {
          if (failingNodes.test(from.node())
              && message instanceof VerdictMessage.Relay relay
              && relay.rule().equals("unlucky")
              && StackWalker.getInstance()
                  .walk(frames -> frames.anyMatch(f -> f.getClassName().endsWith(".Stepper")))
              && throwsLeft > 0) {
            throwsLeft--;
            throw mistake.get();
          }
        });
    List.of("a", "b").forEach(id -> bank.emit("pay", Map.of("id", id)));
    rig.play(HOLDS, 10, i -> bank.emit("hold", Map.of("account", "x", "hold", "h" + i)));
    bank.emit("close", Map.of("account", "x", "why", "w".repeat(800)));
  }

  private void assertSoundRulesRemember(String id) {
    bank.emit("pay", Map.of("id", id));
    rig.run(5);
    assertThat(rig.subscriber.violations())
        .filteredOn(verdict -> id.equals(verdict.binding().get("id")))
        .hasSize(SOUND_RULES);
  }

  private List<Verdict.Gap> gapsOfAHold() {
    Inspection.Query query =
        new Inspection.Query("unlucky", Map.of("account", "x", "hold", "h1"), 1);
    return rig.copies().stream()
        .flatMap(copy -> rig.ask(ShardRig.address(copy), query, Inspection.class).gaps().stream())
        .toList();
  }

  private List<String> phases() {
    return rig.copies().stream().map(copy -> rig.status(copy).phase()).toList();
  }
}
