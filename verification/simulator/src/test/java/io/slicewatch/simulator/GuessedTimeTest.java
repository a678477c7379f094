package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClockMemory;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** An outage that no clock has measured puts in doubt nothing that was over before it. */
class GuessedTimeTest extends ClusterScenario {
  private static final String RULES =
      """
      event order(id: key) event settle(id: key)
      rule settled per id { expect order followed by settle within 1s }
      """;

  GuessedTimeTest() {
    super(Shape.PLAIN, RULES);
  }

  @Test
  void aTimeoutThatHadNotBeenJudgedYetIsStillAViolation() {
    losePowerBeforeATimeoutIsJudged();
    cluster.hosts().forEach(cluster::boot);
    run(90_000);

    assertOnlyTheOldOrderIsAViolationBesideTheGap();
  }

  @Test
  void alsoIfOnlyOtherNodesThanTheFirstLanesKnowWhenTheTimeWasLastSure() {
    losePowerBeforeATimeoutIsJudged();
    for (int holder : cluster.map().lanes().getFirst().open().holders()) {
      FakeDisk disk = cluster.hosts().get(holder).disk();
      Map<String, byte[]> files = new TreeMap<>(disk.image().files());
      files.remove(ClockMemory.PATH);
      disk.restore(new FakeDisk.Image(files));
    }
    cluster.hosts().forEach(cluster::boot);
    run(90_000);

    assertOnlyTheOldOrderIsAViolationBesideTheGap();
  }

  private void losePowerBeforeATimeoutIsJudged() {
    Application shop = connect("shop", "order", "settle");
    run(2000);
    shop.emit("order", Map.of("id", "old"));
    shop.close();
    run(500);
    shop.kill();
    // The machines stay up, so this outage is measured. The next comes before any lane moves on.
    cluster.hosts().forEach(Host::kill);
    run(10_000);
    cluster.hosts().forEach(cluster::boot);
    run(2500);
    assertThat(subscriber.verdicts()).isEmpty();
    cluster.hosts().forEach(Host::losePower);
    run(5000);
  }

  @Test
  void eventsThatAreAdoptedAfterTimeHasComeBackBehindWithdrawNothing() {
    Application shop = orderAndLosePowerWithClocksBehind();
    shop.emit("settle", Map.of("id", "other"));
    run(500);
    shop.kill();
    run(6000);
    cluster.hosts().forEach(cluster::boot);
    run(8000);
    shop.boot();
    run(90_000);

    assertOnlyTheOldOrderIsAViolationBesideTheGap();
  }

  /** Their times are later than the guess, so the source's promise passes it while they wait. */
  @Test
  void norDoThoseThatWereEmittedLongIntoTheOutage() {
    Application shop = orderAndLosePowerWithClocksBehind();
    run(20_000);
    shop.emit("settle", Map.of("id", "other"));
    run(500);
    shop.kill();
    run(20_000);
    cluster.hosts().forEach(cluster::boot);
    run(8000);
    shop.boot();
    run(90_000);

    assertOnlyTheOldOrderIsAViolationBesideTheGap();
  }

  /** The next primary knows from the first event that the source's promise has passed the guess. */
  @Test
  void evenIfTheirLaneStartsAgainBetweenTwoOfThem() {
    Application shop = orderAndLosePowerWithClocksBehind();
    run(10_000);
    shop.emit("settle", Map.of("id", "other"));
    run(15_000);
    shop.emit("settle", Map.of("id", "another"));
    run(500);
    shop.kill();
    run(20_000);
    cluster.hosts().forEach(cluster::boot);
    run(8000);
    shop.boot();
    run(8000);
    cluster.hosts().forEach(Host::kill);
    cluster.hosts().forEach(cluster::boot);
    run(90_000);

    assertOnlyTheOldOrderIsAViolationBesideTheGap();
  }

  private void assertOnlyTheOldOrderIsAViolationBesideTheGap() {
    assertThat(subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("id", "old"));
    assertThat(subscriber.verdicts()).noneMatch(one -> one.withdraws() != null);
    assertThat(subscriber.verdicts())
        .flatExtracting(Verdict::gaps)
        .anyMatch(gap -> gap.source().equals("cluster time"));
  }

  private Application orderAndLosePowerWithClocksBehind() {
    Application shop = connect("shop", "order", "settle");
    run(10_000);
    shop.emit("order", Map.of("id", "old"));
    run(3000);
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofMinutes(-1)));
    return shop;
  }
}
