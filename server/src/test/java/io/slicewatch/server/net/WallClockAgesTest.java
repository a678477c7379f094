package io.slicewatch.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class WallClockAgesTest {
  private static final long MS = 1_000_000;
  private static final long DATE_NS = 1_800_000_000_000_000_000L;

  private final WallClockAges ages = new WallClockAges();

  @Test
  void aSteadyClockGivesMostOfTheAge() {
    assertThat(ages.leastAgeNs(DATE_NS - 50 * MS, DATE_NS, 7 * MS)).isZero();

    assertThat(ages.leastAgeNs(DATE_NS + 100 * MS, DATE_NS + 200 * MS, 207 * MS))
        .isBetween(99 * MS, 100 * MS);
  }

  @Test
  void aClockThatIsSpedUpNeverMakesAStampSeemOlderThanItIs() {
    Random random = new Random(1);
    long[] arrivedNs = new long[100_000];
    long[] stampsNs = new long[arrivedNs.length];
    stampsNs[0] = DATE_NS;
    int nearlyExact = 0;
    for (int i = 1; i < arrivedNs.length; i++) {
      long passedNs = random.nextLong(random.nextInt(500) == 0 ? 900 * MS : 2 * MS);
      int slew = i / 1000 % 20 == 0 ? 1 : i / 1000 % 20 == 1 ? -1 : 0;
      arrivedNs[i] = arrivedNs[i - 1] + passedNs;
      stampsNs[i] = stampsNs[i - 1] + passedNs + slew * passedNs / 11;
      int read = Math.max(0, i - random.nextInt(100));
      long trueNs = arrivedNs[i] - arrivedNs[read];
      long ageNs = ages.leastAgeNs(stampsNs[read], stampsNs[i], arrivedNs[i]);
      assertThat(ageNs).isBetween(0L, trueNs);
      nearlyExact += trueNs - ageNs < MS / 10 + trueNs / 500 ? 1 : 0;
    }
    assertThat(nearlyExact).isGreaterThan(80_000);
  }

  @Test
  void aClockThatIsSetNeverMakesAStampSeemOlderThanItIs() {
    Random random = new Random(1);
    long leadNs = DATE_NS;
    long nowNs = 0;
    long[] arrivedNs = new long[100_000];
    long[] stampsNs = new long[arrivedNs.length];
    int aged = 0;
    for (int i = 0; i < arrivedNs.length; i++) {
      arrivedNs[i] = nowNs;
      stampsNs[i] = nowNs + leadNs;
      nowNs += random.nextLong(MS);
      leadNs += random.nextInt(50) == 0 ? random.nextLong() >> random.nextInt(25, 52) : 0;
      int read = Math.max(0, i - random.nextInt(20));

      long ageNs = ages.leastAgeNs(stampsNs[read], nowNs + leadNs, nowNs);

      assertThat(ageNs).isBetween(0L, nowNs - arrivedNs[read]);
      aged += ageNs > 0 ? 1 : 0;
    }
    assertThat(aged).isGreaterThan(80_000);
  }
}
