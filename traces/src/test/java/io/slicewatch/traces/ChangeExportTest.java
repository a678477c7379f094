package io.slicewatch.traces;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ChangeExportTest {
  private static final long MS = 1_000_000;

  @Test
  void aRepeatFromBeyondTheWindowIsAGapButAnotherPartitionsEarlierChangesAreNot() {
    ChangeExport export = new ChangeExport(TraceOptions.DEFAULT, 3);
    for (int partition = 0; partition < 2; partition++) {
      for (int ms = 1; ms <= 50; ms++) {
        assertThat(export.eventOf(change(partition, ms))).isNotNull();
      }
    }
    assertThat(export.missed()).isEmpty();

    assertThat(export.eventOf(change(0, 7))).isNull();
    assertThat(export.missed()).containsExactly(new TraceSummary.Missed(7 * MS, 7 * MS));
  }

  private static JsonNode change(int id, int ms) {
    return ExactJson.MAPPER.readTree(
        "{'op':'u','after':{'id':%d},'source':{'connector':'postgresql','table':'t','ts_ms':%d}}"
            .formatted(id, ms)
            .replace('\'', '"'));
  }
}
