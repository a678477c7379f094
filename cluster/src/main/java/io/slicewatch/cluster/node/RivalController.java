package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.ControlMessage.Leadership;
import io.slicewatch.cluster.control.ControllerStatus.Wait;
import io.slicewatch.cluster.map.Ancestry;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of a second controller, whose map and its own have parted. Each side may hold
 * accepted events that the other lacks, so neither takes the other's map, and nothing is deleted.
 * The side that forked stands down if the other has run all along. The rest is for an operator.
 */
final class RivalController {
  /** A leader that wakes from a pause calls too, until it finds that it has no majority. */
  private static final long PROVEN_AFTER_NS = Duration.ofSeconds(2).toNanos();

  /**
   * Voters that were paused with all their clocks believe that they have run all along. Their wall
   * clocks are then behind by at least this much, until they are set, which they take for a lapse.
   */
  private static final long SHORTEST_OVERRIDE_NS = Duration.ofSeconds(2).toNanos();

  private static final long FORGOTTEN_AFTER_NS = Duration.ofSeconds(5).toNanos();

  private final Context context;
  private @Nullable Leadership rival;
  private long firstHeardNs;
  private long lastHeardNs;
  private boolean stoodDown;

  RivalController(Context context) {
    this.context = context;
  }

  /** Takes a call from such a leader. */
  void heard(Leadership leader, Ancestry theirs, long theirWallNs, Ancestry own) {
    long nowNs = context.monotonicNs();
    if (!leader.equals(rival)) {
      rival = leader;
      firstHeardNs = nowNs;
    }
    lastHeardNs = nowNs;
    boolean mayHaveSlept = context.wallNs() - theirWallNs > SHORTEST_OVERRIDE_NS;
    stoodDown |= nowNs - firstHeardNs >= PROVEN_AFTER_NS && !mayHaveSlept && own.yieldsTo(theirs);
  }

  /** Whether this process takes no further part in anything. */
  boolean hasStoodDown() {
    return stoodDown;
  }

  /** Null if no second controller is heard. */
  @Nullable Wait describe() {
    if (rival == null || (!stoodDown && context.monotonicNs() - lastHeardNs > FORGOTTEN_AFTER_NS)) {
      return null;
    }
    String reason =
        stoodDown
            ? "this node has stood down: it went on after an override or from a restored disk, while the controller on node %d was running"
            : "node %d leads a second controller, which has parted from this node's at an override or a restored disk";
    return new Wait(
        List.of(rival.node()),
        reason.formatted(rival.node()) + ". See 'Two controllers' in docs/reference/operations.md",
        "");
  }
}
