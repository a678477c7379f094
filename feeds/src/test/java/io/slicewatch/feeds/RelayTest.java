package io.slicewatch.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.traces.relay.RelayBatch;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RelayTest implements Nodes {
  @Test
  void eachUndeclaredTypeIsNamedOnceButNoHeartbeat() {
    Relay relay = new Relay(this);

    assertThat(relay.newlyIgnored(ignoring("heartbeat"))).isEmpty();
    assertThat(relay.newlyIgnored(ignoring("heartbeat", "holds_1"))).containsExactly("holds_1");
    assertThat(relay.newlyIgnored(ignoring("holds_1", "holds_2"))).containsExactly("holds_2");
  }

  private static RelayBatch.Receipt ignoring(String... types) {
    return new RelayBatch.Receipt(0, 0, types.length, 0, 0, null, null, null, Set.of(types));
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    throw new UnsupportedOperationException();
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
