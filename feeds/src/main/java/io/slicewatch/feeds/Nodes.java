package io.slicewatch.feeds;

import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;

/**
 * The calls that a relay makes to a cluster. Each is safe to repeat. It throws {@link IOException}
 * if no node has answered for a while, and anything else if the cluster refuses it for good.
 */
public interface Nodes {
  /**
   * Gives a caller of its own, for one log. It starts so many nodes on from the one that answers
   * here, and knows of every node that this does.
   */
  Nodes forLog(int nodesOn);

  /** The nodes have too little memory for a batch. */
  final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;

    public TooLarge(String message) {
      super(message);
    }
  }

  RelayBatch.Receipt relay(RelayBatch batch) throws IOException;

  RelayBatch.Time time() throws IOException;
}
