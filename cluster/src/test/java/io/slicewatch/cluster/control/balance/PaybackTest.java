package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** The main job on six nodes: 215 million rows, and 3,300 sources on each of twelve lanes. */
class PaybackTest {
  private static final int NEVER = 100;

  private final Model model = new Model(1, 6, 6, 4);

  PaybackTest() {
    model.bytesARow = 53;
    model.spread(PositionRange.ALL, 2.2, 215e6);
    for (LogChain lane : model.map.lanes()) {
      model.laneCores.put(lane.id(), 0.2);
      model.laneConnections.put(lane.id(), 3_300);
    }
    model.run(150);
  }

  @Test
  void aMachineThatIsShortOfCpuForTwentySecondsSetsOffNoMove() {
    model.notes.clear();
    model.coresLeft.put(0, 0.5);
    model.run(20);
    model.coresLeft.clear();
    model.run(200);

    assertThat(model.notes).isEmpty();
  }

  @Test
  void oneThatStaysSoIsRelievedThoughItsMemoryIsNoFullerThanOthers() {
    model.coresLeft.put(0, 0.9);
    model.run(150);

    assertThat(model.coresOn(0)).isLessThanOrEqualTo(0.9);
    assertThat(model.decisionsIn(200)).noneMatch(note -> note.contains("to node 0"));
  }

  @Test
  void noBackupMovesWhileTwinsCatchUpNorRightAfterwards() {
    model.sharedLagSeconds = 5;
    model.run(2);
    shareABackup();
    model.sharedLagSeconds = 0;
    model.secondsBehind.put(model.copiesOn(3).getFirst().id(), 6.0);

    assertThat(model.decisionsIn(15)).isEmpty();
    assertThat(model.decisionsIn(15)).anyMatch(note -> note.contains("spread the backups"));
  }

  @Test
  void lanesThatHavePiledUpAndAreLateAreSpreadThoughThereIsNoCalm() {
    model.sharedLagSeconds = 10;
    for (LogChain lane : model.map.lanes()) {
      if (lane.primary().node() == 1) {
        model.map = model.map.with(lane.movedTo(0, 2 + lane.id() % 4));
      }
    }
    assertThat(model.decisionsIn(30)).noneMatch(note -> note.contains("lane"));

    model.map.lanes().stream()
        .filter(lane -> lane.primary().node() == 0)
        .forEach(lane -> model.laneLagSeconds.put(lane.id(), 5.0));
    assertThat(model.decisionsIn(4)).noneMatch(note -> note.contains("lane"));
    assertThat(model.decisionsIn(2)).anyMatch(note -> note.contains("spread the lanes of node 0"));
  }

  @Test
  void aNodeWhoseLanesAreNoLaterThanOthersKeepsThemForMostOfAMinute() {
    assertThat(secondsUntilEvicted(_ -> 0.6, _ -> 0.6)).isBetween(45, 55);
  }

  @Test
  void soDoesOneThatIsOnlyTheLastToMakeUpAStall() {
    assertThat(
            secondsUntilEvicted(
                second -> Math.clamp(21 - 2 * second, 0.6, 13),
                second -> Math.clamp(16 - 4 * second, 0.6, 13)))
        .isGreaterThan(30);
  }

  @Test
  void oneThatKeepsAlertsLateLosesThemWithinSeconds() {
    assertThat(secondsUntilEvicted(second -> 3 + second % 2 * 0.3, _ -> 0.6)).isBetween(4, 6);
  }

  @Test
  void butOnlyAfterHalfAMinuteIfTheOthersLackTheOpenFiles() {
    model.waitsForNodesThatAreDown = true;
    model.setState(5, false, false);

    assertThat(secondsUntilEvicted(_ -> 3, _ -> 0.6)).isBetween(25, 30);
  }

  @Test
  void oneWithFewSourcesLosesThemAtOnce() {
    model.laneConnections.replaceAll((_, _) -> 200);
    model.run(40);

    assertThat(secondsUntilEvicted(_ -> 0.6, _ -> 0.6)).isZero();
  }

  @Test
  void aNewLeaderFirstHearsHowManySourcesANodeHas() {
    assertThat(new LoadHistory().paysToEvict(model.map, model.member(0), 1)).isFalse();
  }

  /** Node 0 is suspected throughout. Its lanes and the others have these lags in each second. */
  private int secondsUntilEvicted(IntToDoubleFunction ownLag, IntToDoubleFunction otherLag) {
    int second = 0;
    while (second < NEVER && !model.history.paysToEvict(model.map, model.member(0), second)) {
      for (LogChain lane : model.map.lanes()) {
        IntToDoubleFunction lag = lane.primary().node() == 0 ? ownLag : otherLag;
        model.laneLagSeconds.put(lane.id(), lag.applyAsDouble(second));
      }
      model.run(1);
      second++;
    }
    return second;
  }

  private void shareABackup() {
    List<LogChain> led =
        model.map.lanes().stream().filter(lane -> lane.primary().node() == 0).toList();
    model.map = model.map.with(led.getLast().movedTo(0, led.getFirst().candidates().get(1)));
  }
}
