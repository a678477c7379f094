package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LastPostsTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aTypeThatIsNoLongerListedCountsAsAnyType() {
    LastPosts posts = LastPosts.of(List.of("old"), SECOND);
    for (int i = 0; i < 100; i++) {
      posts = posts.and(LastPosts.of(List.of("type" + i), 100 * SECOND + i));
    }

    assertThat(posts.nsByType()).hasSize(64).containsKey("type36");
    assertThat(posts.othersNs()).isEqualTo(100 * SECOND + 35);
  }

  @Test
  void aTypeIsNewsThoughALaterPostOfAnotherIsKnown() {
    LastPosts known = LastPosts.of(List.of("charge"), 30);
    LastPosts told = new LastPosts(Map.of("capture", 20L, "charge", 25L, "hold", 5L), 4);

    assertThat(told.newTo(known, 10)).isEqualTo(LastPosts.of(List.of("capture"), 20));
  }

  @Test
  void anOlderReleasesWordStandsForAllTypes() {
    assertThat(LastPosts.told(null, 20).newTo(LastPosts.NONE, 10).othersNs()).isEqualTo(20);
  }
}
