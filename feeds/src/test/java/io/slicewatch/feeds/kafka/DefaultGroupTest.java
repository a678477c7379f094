package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One partition, in a cluster that may have a position under each of the group's names. */
class DefaultGroupTest implements Nodes {
  private Map<String, Long> positions = Map.of();

  @ParameterizedTest
  @CsvSource({
    "-1,-1,slicewatch,''",
    "5,-1,slicewatch,''",
    "-1,5,full,''",
    "5,9,full,slicewatch",
    "9,5,slicewatch,full",
    "5,5,slicewatch,full"
  })
  void theFurtherPositionIsUsedAndTheOtherClosed(
      long usual, long named, String keeper, String other) {
    positions = Map.of("slicewatch", usual, "full", named);
    List<String> closed = new ArrayList<>();

    assertThat(
            DefaultGroup.keeperOf(
                "full",
                group -> new RelayedLog(group, 1, null, null, 0, null, null),
                new Relay(this),
                log -> closed.add(log.name())))
        .isEqualTo(keeper);
    assertThat(String.join(",", closed)).isEqualTo(other);
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    assertThat(batch.header().log().types())
        .as("the types whose rules would wait if this were refused")
        .isEmpty();
    return new RelayBatch.Receipt(
        positions.getOrDefault(batch.header().log().name(), -1L), 0, 0, 0, 0, null);
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Time time() {
    throw new UnsupportedOperationException();
  }
}
