package io.slicewatch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.services.DiskBudget;
import io.slicewatch.cluster.services.DiskRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskBudgetTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest
  @CsvSource({"400, 0, true", "300, 0, false", "200, 300, true", "200, 80, false", "80, 40, true"})
  void aRepairsTilesTakeNoRoomThatEventsWouldHaveOnceTheLanesAreTrimmed(
      long freeMib, long passingMib, boolean fits) {
    DiskRoom room = new DiskRoom(freeMib << 20, passingMib << 20);

    assertThat(room.takesTilesOfARepair(1 << 20)).isEqualTo(fits);
  }

  @Test
  void whereLogsStopCheckpointsStillFitOneAfterAnother() {
    DiskBudget budget = new DiskBudget();
    budget.expect(1, GIB);
    budget.expect(2, GIB);
    assertThat(budget.room(2 * GIB).freeBytes()).isZero();

    assertThat(budget.claim(1, 2 * GIB)).isTrue();
    assertThat(budget.claim(2, 2 * GIB)).isFalse();
    budget.finished(1);
    assertThat(budget.claim(2, 2 * GIB)).isTrue();

    budget.forget(1);
    budget.forget(2);
    assertThat(budget.room(2 * GIB).freeBytes()).isEqualTo(2 * GIB);
  }

  @Test
  void tilesAndLargeSpillsLeaveTheRoomOfCheckpoints() {
    DiskBudget budget = new DiskBudget();
    budget.expect(1, 4 * GIB);

    assertThat(budget.room(7 * GIB).takesTiles(1 << 20)).isTrue();
    assertThat(budget.room(6 * GIB).takesTiles(1 << 20)).isFalse();
    assertThat(budget.takesSpill(2 * GIB, 7 * GIB)).isTrue();
    assertThat(budget.takesSpill(2 * GIB, 6 * GIB)).isFalse();
    assertThat(budget.takesSpill(64 << 20, 6 * GIB)).isTrue();
  }

  @Test
  void theShareOfVerdictsOutlastsABacklogAndTheTimeThatItsFilesTakeToGo() {
    DiskBudget budget = new DiskBudget();
    long shareBytes = budget.room(50 * GIB).shareOfVerdicts(40 * GIB);

    budget.hold("lane", 30 * GIB);
    assertThat(budget.room(20 * GIB).shareOfVerdicts(40 * GIB)).isEqualTo(shareBytes);
    budget.hold("lane", 0);
    budget.tick();
    assertThat(budget.room(20 * GIB).shareOfVerdicts(40 * GIB)).isEqualTo(shareBytes);

    for (int second = 0; second < 10; second++) {
      budget.tick();
    }
    assertThat(budget.room(50 * GIB).shareOfVerdicts(40 * GIB)).isEqualTo(shareBytes);
  }

  @Test
  void verdictsMakeWayForALargerStateOnlyOnceItHasLastedAnHour() {
    DiskBudget budget = new DiskBudget();
    long shareBytes = budget.room(50 * GIB).shareOfVerdicts(40 * GIB);

    budget.expect(1, 2 * GIB);
    budget.store(1, 5 * GIB);
    for (int second = 0; second < 3500; second++) {
      budget.tick();
    }
    assertThat(budget.room(45 * GIB).shareOfVerdicts(40 * GIB)).isEqualTo(shareBytes);

    for (int second = 0; second < 200; second++) {
      budget.tick();
    }
    assertThat(budget.room(45 * GIB).shareOfVerdicts(40 * GIB)).isEqualTo(shareBytes - 4 * GIB);
  }

  @Test
  void butAtOnceIfNewVerdictsWouldHaveToWait() {
    DiskRoom full = new DiskRoom(300 << 20, 0, 30 * GIB);

    long freedBytes = 10 * GIB - full.shareOfVerdicts(10 * GIB);
    assertThat(new DiskRoom(full.freeBytes() + freedBytes, 0).takesVerdicts()).isTrue();
  }

  @Test
  void orIfTilesAskForRoomOnADiskThatIsNearlyFull() {
    DiskBudget budget = new DiskBudget();
    budget.store(1, 38 * GIB);
    budget.roomForTiles(2 * GIB);
    assertThat(budget.room(2 * GIB).shareOfVerdicts(39 * GIB)).isGreaterThan(39 * GIB);

    budget.store(1, 39 * GIB + GIB / 4);
    assertThat(budget.roomForTiles(GIB * 3 / 4).takesTiles(1 << 20)).isTrue();
    assertThat(budget.room(GIB * 3 / 4).shareOfVerdicts(39 * GIB)).isLessThan(20 * GIB);
  }

  /** Shards would otherwise wait to publish, and the lanes for the shards. */
  @Test
  void verdictsThatMustWaitForRoomMakeItThemselves() {
    DiskRoom full = new DiskRoom(60 << 20, 30 * GIB);

    assertThat(full.takesVerdicts()).isFalse();
    long freedBytes = GIB - full.shareOfVerdicts(GIB);
    assertThat(new DiskRoom(full.freeBytes() + freedBytes, 30 * GIB).takesVerdicts()).isTrue();
  }
}
