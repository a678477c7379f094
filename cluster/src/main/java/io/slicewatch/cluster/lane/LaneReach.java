package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Finds out which lanes can commit what a node's {@link PostDesk} sends them.
 *
 * <p>Clients may still reach a node that is cut off. It should refuse their posts at once, so that
 * they try another node, and not keep each until it times out.
 *
 * <p>A node that gets no posts probes only the first lane, and takes the others to be as that is.
 */
public final class LaneReach {
  private static final long PROBE_EVERY_NS = Duration.ofSeconds(1).toNanos();

  /** It counts probes and not time, so that a node that was paused still passes its posts on. */
  private static final int MOST_UNANSWERED = 6;

  /** A primary sends this back with its next commit. */
  public record Probe(int lane) implements LaneMessage {}

  private final Context context;
  private final Supplier<List<LogChain>> lanes;
  private final BooleanSupplier getsPosts;
  private final Map<Integer, Integer> unanswered = new HashMap<>();
  private boolean hasStarted;

  LaneReach(Context context, Supplier<List<LogChain>> lanes, BooleanSupplier getsPosts) {
    this.getsPosts = getsPosts;
    this.context = context;
    this.lanes = lanes;
  }

  /** Call this at any sign of posts without times. A cluster that has none pays nothing. */
  void start() {
    if (!hasStarted) {
      hasStarted = true;
      context.every(PROBE_EVERY_NS, this::probe);
    }
  }

  private void probe() {
    List<LogChain> all = lanes.get();
    boolean probesAll = getsPosts.getAsBoolean();
    for (LogChain lane : probesAll ? all : all.subList(0, 1)) {
      unanswered.merge(lane.id(), 1, Integer::sum);
      context.send(lane.primary(), new Probe(lane.id()));
    }
    if (!probesAll) {
      int ofFirst = unanswered.getOrDefault(all.getFirst().id(), 0);
      all.forEach(lane -> unanswered.put(lane.id(), ofFirst));
    }
  }

  /** The lane has answered, or has a new primary that deserves the same patience. */
  void trust(int lane) {
    unanswered.remove(lane);
  }

  boolean hasLost(int lane) {
    return unanswered.getOrDefault(lane, 0) > MOST_UNANSWERED;
  }

  boolean hasLostAll() {
    return lanes.get().stream().allMatch(lane -> hasLost(lane.id()));
  }
}
