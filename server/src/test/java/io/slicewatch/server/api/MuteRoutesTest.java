package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  @Test
  void aSlowUnmuteDoesNotLengthenAMuteThatAnotherHasEnded() {
    mute(10, 90);
    String name = map.settings().values().keySet().iterator().next();
    store(Objects.requireNonNull(MuteRoutes.ended(map, name, 20)));

    assertThat(Mute.allIn(map.settings())).extracting(Mute::untilNs).containsExactly(20L);
    assertThat(MuteRoutes.ended(map, name, 30)).isNull();
  }

  @Test
  void whenMutesFillHalfOfTheSettingsEachTeamStillHasAFew() {
    String reason = "x".repeat(900);
    for (int team = 0; team < 14; team++) {
      store(
          MuteRoutes.started(
              map, new Mute("t" + team + ".rule", Map.of(), 1, 9, "", "x".repeat(150_000))));
    }
    for (int rule = 0; rule < 5; rule++) {
      store(MuteRoutes.started(map, new Mute("last.r" + rule, Map.of(), 1, 9, "", reason)));
    }

    assertThatThrownBy(
            () -> MuteRoutes.started(map, new Mute("last.more", Map.of(), 1, 9, "", reason)))
        .hasMessageContaining("5000 characters");
  }

  private void mute(long fromNs, long untilNs) {
    store(MuteRoutes.started(map, new Mute("rule", Map.of(), fromNs, untilNs, "", "")));
  }

  private void store(OperatorRequest.SetValue set) {
    Map<String, String> values = new TreeMap<>(map.settings().values());
    values.put(set.key(), Objects.requireNonNull(set.value()));
    map = map.with(map.settings().withValues(values));
  }
}
