package io.slicewatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.VoterSeat;
import io.slicewatch.server.delivery.Destination;
import io.slicewatch.server.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MembershipKeeperTest {
  @Test
  @Timeout(120)
  void mapsAreFollowedWhileTheFolderCannotBeWritten(@TempDir Path path)
      throws IOException, InterruptedException {
    try (DataFolder folder = DataFolder.open(path)) {
      MembershipKeeper keeper =
          new MembershipKeeper(folder, new Membership(1, 0, Map.of(), Set.of()));

      // A write holds this lock, so each waits here as it would on a full disk.
      synchronized (folder) {
        CompletableFuture.runAsync(
                () -> {
                  keeper.follow(revoking("a"));
                  keeper.follow(revoking("b"));
                })
            .orTimeout(60, TimeUnit.SECONDS)
            .join();
      }

      Membership stored;
      while ((stored = Membership.read(path)) == null || stored.revokedTokens().size() < 2) {
        Thread.sleep(10);
      }
      synchronized (folder) {
        assertThat(stored.revokedTokens()).containsExactlyInAnyOrder("a", "b");
      }
    }
  }

  @Test
  @Timeout(120)
  void aVoterKeepsTheDestinationsOfTroublesForAStartWithoutALeader(@TempDir Path path)
      throws IOException, InterruptedException {
    String json =
        """
        {"name":"%s","kind":"webhook","topic":"%1$s","urls":["http://h/?a=b"],"owners":[],
         "severities":[],"secret":"c2VjcmV0=","from":0}
        """;
    Map<String, String> values =
        Map.of(
            "destination/troubles", json.formatted("troubles"),
            "destination/violations", json.formatted("violations"));
    ClusterMap map =
        ClusterMap.empty(Settings.defaults(1).withValues(values))
            .withSeats(List.of(new VoterSeat(0, 1)));
    try (DataFolder folder = DataFolder.open(path)) {
      new MembershipKeeper(folder, new Membership(1, 0, Map.of(), Set.of())).follow(map);

      Membership stored;
      while ((stored = Membership.read(path)) == null) {
        Thread.sleep(10);
      }
      synchronized (folder) {
        assertThat(stored.toldOfTroubles())
            .containsOnlyKeys("destination/troubles")
            .isEqualTo(Destination.forTroubles(map.settings()));
      }
    }
  }

  private static ClusterMap revoking(String token) {
    return ClusterMap.empty(Settings.defaults(1).withValues(Map.of("revoked-token/" + token, "")));
  }
}
