package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.type;

import io.slicewatch.cluster.lane.KeptOut;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneReach;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.lane.PostWatermark;
import io.slicewatch.cluster.runtime.Address;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the promises of nodes reach the lanes, and hold the posted types back. */
class PostWatermarkTest extends LeaseScenario {
  @Test
  void everyNodeReportsToOneLaneAlone() {
    Set<Integer> reporters = new HashSet<>();
    Set<Address> lanes = new HashSet<>();
    world
        .network()
        .addObserver((from, to, message) -> {
          boolean isIdleProbe =
              message instanceof LaneReach.Probe && from.equals(PostDesk.address(troubled));
          if (message instanceof PostDesk.Report || isIdleProbe) {
            reporters.add(from.node());
            lanes.add(to);
          }
        });

    postHolds(0, 30);

    assertThat(cluster.map().lanes()).hasSizeGreaterThan(1);
    assertThat(reporters).hasSameSizeAs(cluster.hosts());
    assertThat(lanes).hasSize(1);
  }

  @Test
  void aLaneThatCannotHearTheWatchingOneGoesOnWithAGap() {
    post(healthy, "hold", "a");
    world.network().setFilter((_, _, message) -> message instanceof PostWatermark.Reached);
    run(12_000);

    assertThat(subscriber.verdicts())
        .anyMatch(each -> each.suspect() && each.binding().containsValue("a"));
    world.network().setFilter((_, _, _) -> false);
    assertOnlyAPlantedViolationStands();
  }

  /**
   * The client's posts all go to the first lane. The last one stands still for over 1 s and fails
   * over, but its node is silent too briefly for the first lane to log a gap.
   */
  @ParameterizedTest
  @ValueSource(ints = {400, 1000})
  void aLanesFirstPostAfterItsFailoverWithdrawsNothingIfOtherLanesHadPosts(int stallMs) {
    Address primary = cluster.map().lanes().getLast().primary();
    keepPosting(0);
    run(8000);
    world.network().setFilter((from, _, _) -> from.equals(primary));
    run(stallMs);
    world.host(primary.node()).pause();
    run(1100);
    world.host(primary.node()).resume();
    world.network().setFilter((_, _, _) -> false);
    run(10_000);
    assertThat(cluster.map().lanes().getLast().primary()).isNotEqualTo(primary);
    for (int i = 0; i < 12; i++) {
      send("rare" + i, "capture", "none");
    }
    plant();

    assertThat(subscriber.verdicts())
        .anyMatch(each -> each.suspect())
        .noneMatch(each -> each.withdraws() != null);
    assertThat(standing()).contains("k0", "planted");
  }

  private void keepPosting(int number) {
    send("shop", "hold", "k" + number);
    world.schedule(Duration.ofMillis(200).toNanos(), () -> keepPosting(number + 1));
  }

  private void send(String source, String type, String key) {
    long nowNs = world.host(troubled).monotonicNs();
    Post post = new Posted(RULES).event(source, type, key).unnumbered();
    var submit = new PostDesk.Submit(post, false, false, nowNs, nowNs);
    operator.ask(PostDesk.address(troubled), submit, _ -> {});
  }

  /**
   * The answer to a post takes 1.5 s, though its lane is prompt. The client's capture was in time,
   * but waits for that answer, and then goes to another node.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 700})
  void aCaptureThatWaitsBehindASlowAnswerIsNeverBlamed(int pauseMs) {
    post(healthy, "hold", "a");
    run(3700);
    long arrivedNs = world.host(troubled).monotonicNs();
    sweepUntil(arrivedNs, null);
    post(troubled, "charge", "second");
    run(1500);
    long answeredNs = world.host(troubled).monotonicNs();
    sweepUntil(answeredNs, new KeptOut(arrivedNs, answeredNs, true));
    world.schedule(0, this::keepSweeping);
    run(pauseMs);
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
    assertThat(subscriber.verdicts()).noneMatch(each -> each.withdraws() != null);
  }

  /** A node that keeps stalling answers every question, but its port gets no further. */
  @Test
  void aPromiseThatStandsStillIsAGapAndItsNodeIsNamed() {
    sweepUntil(world.host(troubled).monotonicNs(), null);
    post(healthy, "hold", "a");
    run(7000);

    assertThat(subscriber.verdicts())
        .anyMatch(each -> each.suspect() && each.binding().containsValue("a"));
    Address watcher = cluster.map().lanes().getFirst().primary();
    assertThat(operator.await(watcher, new LaneMessage.Query(false), Duration.ofSeconds(1)))
        .get(type(LaneStatus.class))
        .returns(List.of(troubled), LaneStatus::overdueNodes);
    keepSweeping();
    assertOnlyAPlantedViolationStands();
  }

  private void keepSweeping() {
    sweepUntil(world.host(troubled).monotonicNs(), null);
    world.schedule(Duration.ofMillis(40).toNanos(), this::keepSweeping);
  }

  private void sweepUntil(long untilNs, @Nullable KeptOut slow) {
    var swept = new PostDesk.Swept(untilNs, false, slow, null);
    operator.ask(PostDesk.address(troubled), swept, _ -> {});
  }
}
