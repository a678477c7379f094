package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Message;
import java.util.Set;

/**
 * A request to the controller. An actor sends it to its own node's agent, and sends it again from
 * time to time until the map shows the result. So each is idempotent, or a compare-and-set.
 */
public interface Command extends Message {
  /** A lane has committed its marker for a change. */
  record LaneMarked(int lane, int change, long markNs) implements Command {}

  /**
   * The event types that a lane has accepted, or may still accept, from before a change.
   *
   * @param isNobodysHome whether it knows no post or bridge, and takes none until the change is in
   *     force. Only a change that adds lanes asks that
   */
  record LanePast(int lane, int change, Set<String> types, boolean isNobodysHome)
      implements Command {
    public LanePast(int lane, int change, Set<String> types) {
      this(lane, change, types, false);
    }
  }
}
