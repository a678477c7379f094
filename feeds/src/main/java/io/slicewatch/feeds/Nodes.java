package io.slicewatch.feeds;

import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;

/**
 * The calls that a relay makes to a cluster. Each is safe to repeat. It throws {@link IOException}
 * if no node has answered for a while, and anything else if the cluster refuses it for good.
 */
public interface Nodes {
  RelayBatch.Receipt relay(RelayBatch batch) throws IOException;

  RelayBatch.Time time() throws IOException;
}
