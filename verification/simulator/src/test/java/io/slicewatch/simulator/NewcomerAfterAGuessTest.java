package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A source that starts in an outage dates its first events by counting back. If the time comes back
 * behind or ahead, that puts them on the wrong side of events from before the outage.
 */
class NewcomerAfterAGuessTest extends ClusterScenario {
  private static final String RULES =
      """
      event lock(door: key) event unlock(door: key) event open(door: key)
      rule locked per door {
        state start  { on lock -> locked }
        state locked { on unlock -> done  on open fail "opened" }
      }
      """;

  NewcomerAfterAGuessTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @ValueSource(ints = {10_150, 10_300, 11_000, 13_000, 60_000})
  void anEventThatIsDatedBeforeTheOutageMakesNoFalseViolation(int behindMs) {
    unlockInAnOutage(Duration.ofMillis(-behindMs));

    assertThat(subscriber.violations()).noneMatch(one -> one.binding().containsValue("front"));
    assertThat(subscriber.verdicts()).isNotEmpty();
  }

  @Test
  void norDoesOneFromBeforeTheOutageThatIsDatedInIt() {
    Application early =
        new Application(
            cluster, "early", List.of(RuleSet.compile(RULES).event("open")), 1 << 20, 100);
    world.network().isolate(early.host().id());
    run(8000);
    early.emit("open", Map.of("door", "front"));
    lockAndLosePower(Duration.ofSeconds(30));
    cluster.hosts().forEach(cluster::boot);
    run(8000);
    world.network().healAll();
    run(60_000);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(one -> one.binding().containsValue("front"));
  }

  @Test
  void aSourceThatStartsAfterTheGuessIsNoGap() {
    lockAndLosePower(Duration.ZERO);
    cluster.hosts().forEach(cluster::boot);
    run(20_000);
    connect("keys", "unlock").emit("unlock", Map.of("door", "front"));
    run(1000);
    openBothDoors();

    assertThat(subscriber.verdicts())
        .allMatch(Verdict::isViolation)
        .extracting(Verdict::binding)
        .containsExactly(Map.of("door", "back"));
  }

  @ParameterizedTest
  @CsvSource({"0, 20000", "11000, 0"})
  void theSameHoldsForAnAgentsLog(int behindMs, int unlockedAfterMs) {
    lockAndLosePower(Duration.ofMillis(-behindMs));
    long unlockedNs = world.trueTimeNs() + (unlockedAfterMs - behindMs) * 1_000_000L;
    run(5000);
    cluster.hosts().forEach(cluster::boot);
    run(20_000);
    relay(0, unlockedNs, true);
    openBothDoors();

    assertThat(subscriber.verdicts()).isNotEmpty();
    assertThat(subscriber.violations()).noneMatch(one -> one.binding().containsValue("front"));
    assertThat(subscriber.verdicts().stream().allMatch(Verdict::isViolation))
        .isEqualTo(behindMs == 0);
  }

  @Test
  void alsoIfItsLaneFailsOverBeforeItsFirstEvent() {
    lockAndLosePower(Duration.ofMillis(-10_150));
    long unlockedNs = world.trueTimeNs() - 10_150_000_000L;
    run(5000);
    cluster.hosts().forEach(cluster::boot);
    run(10_000);
    relay(0, unlockedNs, false);
    for (LogChain lane : cluster.map().lanes()) {
      Host primary = world.host(lane.primary().node());
      primary.kill();
      run(3000);
      cluster.boot(primary);
      run(5000);
    }
    relay(1, unlockedNs, true);
    openBothDoors();

    assertThat(subscriber.verdicts()).anyMatch(one -> one.binding().containsValue("back"));
    assertThat(subscriber.violations()).noneMatch(one -> one.binding().containsValue("front"));
  }

  /** Sends a batch of an agent's log: an empty one, or its last, which unlocks the front door. */
  private void relay(long position, long unlockedNs, boolean isLast) {
    Post.OwnTimes times = new Post.OwnTimes(1_000_000, Post.ABSENT, isLast);
    Post post =
        new Posted(RuleSet.compile(RULES))
            .line("", "unlock", "front", unlockedNs, Post.ABSENT, false)
            .as(Post.Numbering.CLIENT, 1, position, times);
    List<Post.Part> parts =
        isLast
            ? post.parts()
            : List.of(new Post.Part("", Post.Numbering.CLIENT, 1, position, times, List.of()));
    Post.Relay relay = new Post.Relay(position + 1, 0, true, List.of(), Set.of(), "a-host", null);
    Post batch = new Post(post.schemas(), parts, post.values(), null, relay);
    long nowNs = world.host(0).monotonicNs();
    PostDesk.Submit submit = new PostDesk.Submit(batch, false, false, nowNs, nowNs);
    assertThat(new Operator(cluster).await(PostDesk.address(0), submit, Duration.ofSeconds(10)))
        .containsInstanceOf(Post.Taken.class);
  }

  private void lockAndLosePower(Duration wallError) {
    Application guard = connect("guard", "lock");
    run(10_000);
    guard.emit("lock", Map.of("door", "front"));
    guard.emit("lock", Map.of("door", "back"));
    guard.close();
    run(50);
    guard.kill();
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(host -> host.setWallError(wallError));
    run(10_000);
  }

  private void unlockInAnOutage(Duration wallError) {
    lockAndLosePower(wallError);
    Application keys =
        new Application(
            cluster, "keys", List.of(RuleSet.compile(RULES).event("unlock")), 1 << 20, 100);
    keys.emit("unlock", Map.of("door", "front"));
    run(5000);
    cluster.hosts().forEach(cluster::boot);
    run(20_000);
    openBothDoors();
  }

  private void openBothDoors() {
    Application visitor = connect("visitor", "open");
    visitor.emit("open", Map.of("door", "front"));
    visitor.emit("open", Map.of("door", "back"));
    run(60_000);
  }
}
