package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.log.Log;
import io.slicewatch.wire.Reply;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The credit that a lane gives while its shards keep up, and its log does not. */
class AdmissionTest implements Log {
  private static final long SECOND = 1_000_000_000;

  private final LaneState state = new LaneState(0);
  private long nowNs = 1000 * SECOND;
  private long uncommittedBytes;
  private final Admission admission = new Admission(this, () -> state.frontier().commonNs(), nowNs);

  @Test
  void aHealthyLaneSetsNoLimit() {
    tick(10, true);

    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);
  }

  @Test
  void aSlowLogGivesNoMoreCreditButTakesNoneBack() {
    tick(10, true);
    long givenNs = admission.horizonNs();

    uncommittedBytes = 30 << 20;
    tick(30, true);

    assertThat(admission.creditNs(nowNs)).isEqualTo(givenNs);
    assertThat(admission.pressure()).isEqualTo(LaneStatus.Pressure.LOG);
  }

  @Test
  void aStalledLogTakesItAllBackAndThenGivesItAgainLittleByLittle() {
    tick(10, true);
    long stalledNs = nowNs;

    uncommittedBytes = 50 << 20;
    assertThat(admission.creditNs(nowNs)).isZero();
    tick(100, false);
    uncommittedBytes = 0;
    tick(1, false);
    assertThat(admission.creditNs(nowNs)).isBetween(stalledNs + 1, stalledNs + SECOND);

    tick(100, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);
  }

  @Test
  void aSurgeIsLetInForNoMoreThanTheShardsTakeInSomeSeconds() {
    Load load = new Load();
    load.play(100, 0.5);
    load.play(100, 3);

    assertThat(load.mostWaitingBytes).isLessThan(9 * Load.CAPACITY);
    assertThat(load.admission.pressure()).isEqualTo(LaneStatus.Pressure.SHARDS);
  }

  @Test
  void aSteadyLoadIsLetInForFourSecondsWhileTheShardsStandStill() {
    Load load = new Load();
    load.play(100, 0.9);
    load.speed = 0;
    load.play(40, 0.9);

    assertThat(load.admission.horizonNs()).isGreaterThan(nowNs);
  }

  @Test
  void whileShardsAreBehindCreditRisesSeldomAndNeverLeavesThemIdle() {
    Load load = new Load();
    load.play(100, 0.5);
    load.play(200, 3);
    long fromNs = load.takenNs;
    Set<Long> credits = new HashSet<>();
    for (int tick = 0; tick < 300; tick++) {
      load.play(1, 3);
      credits.add(load.frontierNs);
    }

    assertThat(credits).hasSizeLessThan(30);
    assertThat(load.takenNs - fromNs).isGreaterThan(9_900_000_000L);
  }

  /** Sources that send all that they may, and shards that take so many bytes a second. */
  private final class Load {
    static final long CAPACITY = 20 << 20;
    long takenNs = nowNs;
    final Admission admission = new Admission(AdmissionTest.this, () -> takenNs, nowNs);
    long frontierNs = nowNs;
    long writtenBytes;
    long mostWaitingBytes;
    double speed = 1;

    void play(int ticks, double multiple) {
      double bytesPerNs = multiple * CAPACITY / SECOND;
      for (int i = 0; i < ticks; i++) {
        nowNs += SECOND / 10;
        admission.update(state, writtenBytes, nowNs);
        long nextNs = Math.clamp(admission.creditNs(nowNs), frontierNs, nowNs);
        writtenBytes += (long) ((double) (nextNs - frontierNs) * bytesPerNs);
        frontierNs = nextNs;
        state.frontier(new LaneFrontier(frontierNs, Map.of(), 0, 0));
        takenNs = Math.min(frontierNs, takenNs + (long) (speed / multiple * SECOND / 10));
        mostWaitingBytes =
            Math.max(mostWaitingBytes, (long) ((double) (frontierNs - takenNs) * bytesPerNs));
      }
    }
  }

  private void tick(int ticks, boolean frontierMoves) {
    for (int i = 0; i < ticks; i++) {
      nowNs += SECOND / 10;
      if (frontierMoves) {
        state.frontier(new LaneFrontier(nowNs, Map.of(), 0, 0));
      }
      admission.update(state, 0, nowNs);
    }
  }

  @Override
  public long append(byte[] entry) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long uncommittedBytes() {
    return uncommittedBytes;
  }

  @Override
  public long freeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isInTouch() {
    return true;
  }

  @Override
  public long committedEnd() {
    return 0;
  }

  @Override
  public void read(long offset, int maxBytes, Consumer<List<byte[]>> done) {
    throw new UnsupportedOperationException();
  }
}
