package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class EndingTest {
  private static final long LAST_NS = 1000 * SECOND_NS;

  private final Ending ending = new Ending(LAST_NS, 0);

  private boolean isOverAt(int second, long judgedNs, long unpublished) {
    Progress progress = new Progress(LAST_NS + second * SECOND_NS, judgedNs, unpublished);
    return ending.isOver(progress, 0, 44, second * SECOND_NS);
  }

  @Test
  void waitsThroughMinutesWithoutAlertsWhileTheClusterAdvances() {
    for (int second = 0; second < 200; second++) {
      assertThat(isOverAt(second, LAST_NS - (200 - second) * SECOND_NS, 0)).isFalse();
    }
    assertThat(isOverAt(200, LAST_NS, 3)).as("with verdicts still on their way").isFalse();
    assertThat(isOverAt(201, LAST_NS, 0)).isTrue();
    assertThat(ending.isComplete()).isTrue();
  }

  @Test
  void givesUpOnAClusterThatStandsStillAndSaysHowFarBehindItIs() {
    long judgedNs = LAST_NS - 27 * SECOND_NS;
    assertThat(isOverAt(0, judgedNs, 0)).isFalse();
    assertThat(isOverAt(61, judgedNs, 0)).isTrue();
    assertThat(ending.isComplete()).isFalse();
    assertThat(ending.judgedNs()).isEqualTo(judgedNs);
    assertThat(ending.behindMs()).isEqualTo(88_000);
  }

  @Test
  void progressIsThatOfTheRunsSlowestRuleAndNeedsEveryRange() {
    String status =
        """
        {"time": "1970-01-01T00:00:10Z",
         "rules": [{"name": "a", "lag_ms": 999}, {"name": "b", "lag_ms": 5}, {"name": "c"}],
         "shards": [{"first": "0", "last": "7fffffffffffffff", "live": true, "lag_ms": 1},
                    {"first": "8000000000000000", "last": "ffffffffffffffff", "live": true%s}]}
        """;
    assertThat(judgedNs(status.formatted(", \"lag_ms\": 1"))).isEqualTo(9 * SECOND_NS);
    assertThat(judgedNs(status.formatted(""))).isEqualTo(Progress.UNKNOWN);
  }

  @Test
  void progressIsUnknownWhileARulesLagLeavesOutABusyCopy() {
    String status =
        """
        {"time": "1970-01-01T00:00:10Z",
         "rules": [{"name": "a", "lag_ms": 5, "partial": true}, {"name": "b", "lag_ms": 5}],
         "shards": [{"first": "0", "last": "7fffffffffffffff", "live": true, "lag_ms": 5},
                    {"first": "8000000000000000", "last": "ffffffffffffffff", "live": true,
                     "phase": "busy", "lag_ms": 7000}]}
        """;
    assertThat(judgedNs(status)).isEqualTo(Progress.UNKNOWN);
  }

  private static long judgedNs(String status) {
    return Progress.of(JsonMapper.shared().readTree(status), Set.of("a", "b")).judgedNs();
  }
}
