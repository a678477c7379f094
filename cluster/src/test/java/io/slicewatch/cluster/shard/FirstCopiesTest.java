package io.slicewatch.cluster.shard;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ShardCopy;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstCopiesTest {
  /** Each two digits are the nodes of a range's twins. */
  @ParameterizedTest
  @CsvSource({"010101010101, 3", "011201202020, 2", "01122330, 1", "01231200, 1"})
  void eachRangeHasOneAndNoNodeHasMoreThanItMust(String nodes, long each) {
    List<ShardCopy> copies =
        IntStream.range(0, nodes.length())
            .mapToObj(
                id -> new ShardCopy(id, nodes.charAt(id) - '0', id / 2, id / 2, true, true, false))
            .toList();

    Set<Long> ids = FirstCopies.among(copies);

    List<ShardCopy> chosen = copies.stream().filter(copy -> ids.contains(copy.id())).toList();
    assertThat(chosen)
        .extracting(ShardCopy::firstPosition)
        .doesNotHaveDuplicates()
        .hasSize(copies.size() / 2);
    assertThat(chosen.stream().collect(groupingBy(ShardCopy::node, counting())).values())
        .containsOnly(each);
  }
}
