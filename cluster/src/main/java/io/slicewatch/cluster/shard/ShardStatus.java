package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;

/**
 * A copy's answer to {@link Query}. Twins count the same instances, so add up one copy of each
 * range.
 *
 * @param phase what the copy is doing, in words: "running" once it has its state
 * @param lagNs cluster time less the cut of the rule that is furthest ahead
 * @param speed how many seconds of events it has lately judged in a second
 * @param heldBytes input that waits in memory for a frontier
 * @param spilledBytes input that waits on disk for a stalled rule
 * @param checkpointAgeNs -1 if there is no checkpoint
 * @param digestsCompared how often this copy and its twin have compared their state
 * @param digestMismatches how often they differed; anything above 0 is a bug in Slicewatch
 */
public record ShardStatus(
    long copy,
    String phase,
    long lagNs,
    double speed,
    long events,
    long rows,
    long bytes,
    long heldBytes,
    long spilledBytes,
    long unpublishedVerdicts,
    long checkpointAgeNs,
    long checkpointBytes,
    long digestsCompared,
    long digestMismatches,
    List<RuleStatus> rules,
    List<ShardLoad.HotKey> hotKeys)
    implements Message {

  /** Starts the phase of a copy that has no way to a state but to ask another for it. */
  public static final String FETCHING = "fetching its state";

  /** Asks a copy for its status. */
  public record Query() implements Message {}

  /**
   * A node's {@link Dispatcher} answers that query with this. A copy in the middle of a long turn
   * cannot answer for itself.
   *
   * @param judgedNs by copy, the cut of the rule that was furthest ahead after its last turn
   */
  public record Running(Map<Long, Long> judgedNs) implements Message {}

  /**
   * One version of a rule, in this copy.
   *
   * @param matches the events that it has matched since the copy started
   * @param sievedMatches those of them that the sieve has kept from the engine
   * @param stepsPerSecond its work of late: see {@link RuleShares}
   * @param isInStorm whether it has more work or verdicts than its part of a turn
   * @param holdsDoubt whether a drop or a gap still puts some binding in doubt
   * @param waitingLane the lane that holds the rule back, or -1
   * @param waitingType the event type that an overdue source of that lane holds back, or ""
   * @param instancesByAge counts by the upper bound of their age, such as "1m"
   * @param rememberedKeys those in its windows and look-ups. Release 0.2.0 tells of none
   * @param passed the instances that have ended since the copy started, other than those {@code
   *     failed} by the line that ended them. Release 0.3.0 tells of neither
   */
  public record RuleStatus(
      String rule,
      String version,
      long cutNs,
      long matches,
      long sievedMatches,
      double stepsPerSecond,
      boolean isInStorm,
      boolean holdsDoubt,
      int waitingLane,
      String waitingType,
      Map<String, Long> instancesByState,
      Map<String, Long> instancesByAge,
      long rememberedKeys,
      long passed,
      long failed) {}
}
