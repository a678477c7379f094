package io.slicewatch.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is wrong with a backup must show before any of it is restored. */
class BackupRoutesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"values\": {\"mute/a\": \"null\"}",
        "\"values\": {}, \"suspended\": {\"idle\": null}"
      })
  void aNullIsRefused(String members) {
    BackupRoutes.Contents backup = backupWith(members);

    assertThatThrownBy(() -> BackupRoutes.settingsOf(backup, Release.FOURTH_LEVEL))
        .isInstanceOf(HttpFailure.class);
  }

  /** Nodes of the release before could not read it. */
  @Test
  void aDestinationForSlackWaitsForItsLevel() {
    String slack =
        """
        {"name": "chat", "kind": "slack", "topic": "violations", "urls": ["https://example.com/a"],
         "owners": [], "severities": [], "from": 0, "violations_only": false, "revision": 0}
        """;
    BackupRoutes.Contents backup =
        backupWith(
            "\"values\": {\"destination/chat\": %s}"
                .formatted(Answer.JSON.writeValueAsString(slack)));

    assertThatCode(() -> BackupRoutes.settingsOf(backup, Release.FOURTH_LEVEL))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> BackupRoutes.settingsOf(backup, Release.THIRD_LEVEL))
        .hasMessageContaining(Release.NEEDS_FOURTH_LEVEL);
  }

  private static BackupRoutes.Contents backupWith(String members) {
    return Answer.JSON.readValue(
        """
        {"slicewatch_backup": 1, "cluster": "0123456789abcdef", "source_wait_ns": 1,
         "verdict_retention_ns": 1, "rule_files": {}, %s}
        """
            .formatted(members),
        BackupRoutes.Contents.class);
  }
}
