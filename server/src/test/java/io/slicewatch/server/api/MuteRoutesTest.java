package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MuteRoutesTest {
  private ClusterMap map =
      ClusterMap.empty(Settings.defaults(1))
          .with(
              new Change(
                  0,
                  Map.of(),
                  null,
                  Set.of(),
                  Map.of(),
                  Map.of(),
                  true,
                  0,
                  Set.of(),
                  true,
                  true,
                  true,
                  null,
                  Release.SECOND_LEVEL));

  @Test
  void aSecondMuteLeavesWhatTheFirstCovered() {
    mute(10, 20);
    mute(30, 40);
    mute(35, 50);

    assertThat(Mute.allIn(map.settings()))
        .extracting(mute -> mute.fromNs() + "-" + mute.untilNs())
        .containsExactly("10-20", "30-50");
  }

  private void mute(long fromNs, long untilNs) {
    OperatorRequest.SetValue set =
        MuteRoutes.started(map, new Mute("rule", Map.of(), fromNs, untilNs, "", ""));
    Map<String, String> values = new TreeMap<>(map.settings().values());
    values.put(set.key(), Objects.requireNonNull(set.value()));
    map = map.with(map.settings().withValues(values));
  }
}
