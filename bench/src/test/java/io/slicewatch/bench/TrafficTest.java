package io.slicewatch.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class TrafficTest {
  @Test
  void keysLookRealAndNameThePartThatMadeThem() {
    Ids ids = new Ids(5, 3, 7);
    for (long number = Ids.FIRST_OWN_ACCOUNT; number < Ids.FIRST_OWN_ACCOUNT + 5000; number++) {
      String hold = ids.uuid(number).toString();
      String account = ids.account(number).toString();
      assertThat(UUID.fromString(hold).version()).isEqualTo(4);
      assertThat(account).matches("acct_[0-9A-Za-z]{14}");
      assertThat(List.of(Ids.ownerOf(hold, 7), Ids.ownerOf(account, 7))).containsOnly(3);
    }
  }

  @Test
  void oneAccountHasThirtyPercentAndTheRestFollowZipf() {
    Accounts accounts = new Accounts(new Workload(1, 1, 1, 0, 0, Set.of(), 1));
    RandomGenerator random = new SplittableRandom(1);
    Map<Integer, Integer> counts = new HashMap<>();
    for (int i = 0; i < 400_000; i++) {
      counts.merge(accounts.draw(random, 0), 1, Integer::sum);
    }
    assertThat(counts.get(-1)).isBetween(118_000, 122_000);
    // The 5M ranks weigh 16.0 in all, so rank k has 280,000 / 16.0 / k of the draws.
    assertThat(counts.get(1)).isBetween(16_500, 18_500);
    assertThat(counts.get(10)).isBetween(1_600, 1_900);
  }

  @Test
  void openHoldsComeOutOnceEachAndNotBeforeTheyAreDue() {
    OpenHolds open = new OpenHolds();
    RandomGenerator random = new SplittableRandom(2);
    Map<Long, Long> dueNs = new HashMap<>();
    long nowNs = 0;
    for (long hold = 0; hold < 20_000 || open.size() > 0; hold++) {
      nowNs += 7 * Workload.MILLISECOND_NS;
      if (hold < 20_000) {
        long atNs = nowNs + random.nextLong(20 * Workload.SECOND_NS);
        dueNs.put(hold, atNs);
        open.add(atNs, hold, 0, 0, 0);
      }
      while (open.take(nowNs)) {
        assertThat(dueNs.remove(open.hold)).isBetween(nowNs - 20 * Workload.MILLISECOND_NS, nowNs);
      }
    }
    assertThat(dueNs).isEmpty();
  }
}
