package io.slicewatch.cluster.kept;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostDiskWatchTest {
  private static final Member OLD = Member.of(0, "node-0", "m0", 1, 1 << 30).withFolder(1);
  private static final Member NEW = OLD.withFolder(2).heardAs(OLD, Release.FOURTH_LEVEL);
  private static final ClusterMap MAP =
      ClusterMap.empty(Settings.defaults(1))
          .with(OLD)
          .with(LogChain.create(LogChain.VERDICTS, 0, List.of(0, 1)))
          .with(LogChain.create(0, 0, List.of(0, 1)));

  private final LostDiskWatch watch = new LostDiskWatch();

  private long roundsIn(int seconds) {
    return IntStream.range(0, seconds).filter(_ -> watch.tick()).count();
  }

  @Test
  void aRestartOrADrainOfARunningNodeIsNoReasonToHurry() {
    watch.started(OLD, false);
    watch.started(NEW, true);
    watch.mapChanged(MAP, MAP.with(OLD.withState(false, false)));
    watch.mapChanged(MAP, MAP.with(OLD.withBoot(7)));
    watch.mapChanged(MAP, MAP.withoutMember(0));

    assertThat(roundsIn(60)).isZero();
  }

  @Test
  void anEmptyDiskIsOneForItsOwnNodeToo() {
    watch.started(NEW, false);

    assertThat(roundsIn(60)).isEqualTo(19);
  }

  @Test
  void aLaneThatMovesMeanwhileGetsAWholeCensus() {
    ClusterMap after = MAP.with(NEW);
    watch.mapChanged(MAP, after);
    assertThat(roundsIn(30)).isEqualTo(15);

    watch.mapChanged(after, after.with(LogChain.create(0, 0, List.of(1, 0))));

    assertThat(roundsIn(60)).isEqualTo(19);
    assertThat(watch.hurries()).isFalse();
  }
}
