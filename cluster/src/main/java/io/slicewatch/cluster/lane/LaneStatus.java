package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.wire.SourceInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * A lane as its primary sees it. Counts by type and of frames start again with each primary.
 *
 * @param waitsForNewcomers whether the frontier stands still after an outage
 * @param awaitedPosts the types whose frontier stands still while HTTP clients may be retrying
 * @param acceptedByType has every type that a source declares, whether or not a rule uses it
 * @param refused the events of its present sources that became gaps
 * @param heldBackFrames how many frames it has refused for now, or had from sources that were out
 *     of credit
 * @param sources the least promise first, and at most {@link #MAX_SOURCES} unless all were asked
 *     for
 */
public record LaneStatus(
    int lane,
    long nowNs,
    LaneFrontier frontier,
    Pressure pressure,
    boolean waitsForNewcomers,
    List<String> awaitedPosts,
    int openSources,
    int connections,
    long accepted,
    Map<String, Long> acceptedByType,
    long refused,
    long heldBackFrames,
    List<SourceStatus> sources)
    implements Message {
  public static final int MAX_SOURCES = 200;

  /** Why a lane is refusing its newest events for now. */
  public enum Pressure {
    NONE,
    /** Some shard has not taken in what is in the log already. */
    SHARDS,
    /** The log's copies are not syncing fast enough. */
    LOG,
    /** A disk under the log is nearly full. */
    DISK
  }

  /** How the lane treats a source. */
  public enum State {
    ON_TIME,
    /** It waits for the lane, which is applying backpressure. */
    HELD_BACK,
    /** The rules that use its event types wait for it. */
    OVERDUE,
    /** The lane waits no longer, and its gap is open. */
    SILENT,
    /** It is back, and its gap ends once it has sent what it had kept. */
    RETURNING,
    /** It is silent, and an operator has dismissed its gap. */
    DISMISSED
  }

  /**
   * One open source.
   *
   * @param records the sequence numbers that it has used
   * @param gapId its open gap, or 0
   */
  public record SourceStatus(
      String name,
      long incarnation,
      String host,
      long pid,
      List<String> types,
      State state,
      boolean connected,
      long promiseNs,
      long silentForNs,
      long records,
      long refused,
      long gapId) {}

  static List<SourceStatus> describeSources(LaneState lane, Watch watch, boolean all) {
    List<SourceStatus> found = new ArrayList<>();
    for (Source source : lane.sources()) {
      State state = stateOf(source, lane.frontier(), watch);
      if (!source.ended() && (all || state != State.ON_TIME)) {
        SourceInfo info = source.info;
        found.add(
            new SourceStatus(
                info.name(),
                info.incarnation(),
                info.host(),
                info.pid(),
                source.declarations.names,
                state,
                source.connections > 0,
                source.promiseNs,
                watch.silentForNs(source),
                source.nextSequence,
                source.refused,
                source.gapId));
      }
    }
    found.sort(Comparator.comparingLong(SourceStatus::promiseNs));
    return all ? found : List.copyOf(found.subList(0, Math.min(found.size(), MAX_SOURCES)));
  }

  private static State stateOf(Source source, LaneFrontier frontier, Watch watch) {
    if (!source.holdsFrontier) {
      return source.phase == Note.Phase.DISMISSED ? State.DISMISSED : State.SILENT;
    }
    if (source.hasOpenGap()) {
      return State.RETURNING;
    }
    if (watch.isHeldBack(source)) {
      return State.HELD_BACK;
    }
    return source.promiseNs + source.usualLagNs < frontier.commonNs()
        ? State.OVERDUE
        : State.ON_TIME;
  }
}
