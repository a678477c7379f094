package io.slicewatch.engine.sieve;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.paths.MatchColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyGroupsTest {
  /** With the low half of the hashes cleared, all share one slot, and the table must grow. */
  @ParameterizedTest
  @ValueSource(longs = {-1, -1L << Integer.SIZE})
  void groupsAsAMapDoes(long hashBits) {
    SplittableRandom random = new SplittableRandom(1);
    KeyGroups groups = new KeyGroups();
    MatchColumns matches = new MatchColumns();
    for (int size : new int[] {0, 1, 5000, 70, 20_000}) {
      matches.size = 0;
      matches.reserve(size, 0);
      matches.size = size;
      groups.start(matches);
      Map<Long, List<Integer>> expected = new HashMap<>();
      for (int position = 0; position < size; position++) {
        long key = random.nextBoolean() ? random.nextInt(50) : random.nextInt(2 * size);
        matches.hashes[position] = (key * 0xD6E8_FEB8_6659_FD93L) & hashBits;
        if (position % 7 != 3) {
          groups.list(position, position + 1, summaryOf(position));
          expected.computeIfAbsent(matches.hashes[position], _ -> new ArrayList<>()).add(position);
        }
      }

      groups.group(matches.hashes);

      assertThat(Arrays.stream(groups.sizes, 0, size).filter(each -> each > 0))
          .hasSameSizeAs(expected.keySet());
      expected.values().forEach(positions -> assertIsGroup(groups, positions));
    }
  }

  private static int summaryOf(int position) {
    return 1 << (position % 5);
  }

  private static void assertIsGroup(KeyGroups groups, List<Integer> positions) {
    int head = positions.getLast();
    assertThat(groups.sizes[head]).isEqualTo(positions.size());
    assertThat(groups.summaries[head])
        .isEqualTo(
            positions.stream().mapToInt(KeyGroupsTest::summaryOf).reduce(0, (a, b) -> a | b));
    if (positions.size() > 1) {
      int end = groups.ends[head];
      assertThat(Arrays.stream(groups.grouped, end - positions.size(), end))
          .containsExactlyElementsOf(positions);
    }
  }
}
