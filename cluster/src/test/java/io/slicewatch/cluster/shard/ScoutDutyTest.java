package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.shard.ShardMessage.Progress;
import org.junit.jupiter.api.Test;

class ScoutDutyTest {
  private static final long SECOND = 1_000_000_000;
  private static final long TICK = SECOND / 5;

  private final ScoutDuty duty = new ScoutDuty();

  private static Progress follower(long cutNs, boolean isCatchingUp) {
    return new Progress(cutNs, isCatchingUp, false, false);
  }

  @Test
  void theScoutWaitsForItsTwinOnlyWhileThatGainsAndIsHeard() {
    duty.hear(follower(10 * SECOND, false), 10 * SECOND, 0);
    assertThat(duty.isTwinGaining(0)).as("stalled").isFalse();

    duty.hear(follower(11 * SECOND, true), 10 * SECOND, TICK);
    assertThat(duty.isTwinGaining(TICK)).isTrue();
    assertThat(duty.isTwinGaining(TICK + SECOND)).as("silent").isFalse();

    duty.hear(follower(11 * SECOND + TICK / 2, true), 10 * SECOND, 2 * TICK);
    assertThat(duty.isTwinGaining(2 * TICK)).as("slower than time").isFalse();

    duty.hear(follower(15 * SECOND, true), 20 * SECOND, 3 * TICK);
    assertThat(duty.isTwinGaining(3 * TICK)).as("further behind").isFalse();
  }

  @Test
  void aShortStallIsScoutedOnlyWithSpareCpuAndALongOneToItsEnd() {
    assertThat(duty.isAffordable(SECOND, false, false, 0)).isTrue();
    assertThat(duty.isAffordable(SECOND, true, true, 0)).as("busy").isFalse();

    duty.laneMoved(0);
    assertThat(duty.isAffordable(2 * SECOND, false, false, SECOND)).as("failover").isFalse();
    assertThat(duty.isAffordable(6 * SECOND, false, true, SECOND)).as("long").isTrue();
    assertThat(duty.isAffordable(0, true, true, 2 * SECOND)).as("its source is back").isTrue();
    assertThat(duty.isAffordable(SECOND, false, true, 9 * SECOND)).as("the next").isFalse();
    assertThat(duty.isAffordable(SECOND, false, false, 9 * SECOND)).isTrue();
  }

  @Test
  void theOtherTwinScoutsWhileTheChosenOneIsBehindAndNotScouting() {
    assertThat(duty.maySetOut(false, 0)).isFalse();
    duty.hear(follower(SECOND, true), 30 * SECOND, 0);
    assertThat(duty.maySetOut(false, 0)).as("a new copy is behind").isFalse();

    duty.hear(new Progress(10 * SECOND, true, true, false), 30 * SECOND, 0);
    assertThat(duty.maySetOut(false, 0)).isTrue();

    duty.hear(new Progress(10 * SECOND, true, true, true), 30 * SECOND, TICK);
    assertThat(duty.maySetOut(false, TICK)).isFalse();
  }

  @Test
  void theChosenCopyLeavesAStallToATwinThatAlreadyScoutsIt() {
    assertThat(duty.maySetOut(true, 0)).isTrue();
    duty.hear(new Progress(10 * SECOND, false, false, true), 10 * SECOND, 0);

    assertThat(duty.maySetOut(true, 0)).isFalse();
    assertThat(duty.maySetOut(true, SECOND)).isTrue();
  }
}
