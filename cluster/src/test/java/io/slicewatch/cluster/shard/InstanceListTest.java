package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.shard.InstanceList.Place;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstanceListTest {
  @ParameterizedTest
  @ValueSource(longs = {99, 100})
  void aCursorNeverPassesARangeThatLags(long laggingNs) {
    Place reached = new Place(100, 1, new byte[] {1}, 0);
    InstanceList ahead = new InstanceList(List.of(), reached, 200, false);
    InstanceList lagging = new InstanceList(List.of(), null, laggingNs, false);

    InstanceList page = InstanceList.merge(List.of(ahead, lagging), 10).judgedPart();

    assertThat(page.reached()).isEqualTo(laggingNs < 100 ? null : reached);
  }
}
