package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;

/**
 * What a copy tells its node's agent every two seconds, for the balancer. Positions are unsigned.
 *
 * <p>A split at position p makes the ranges [first, p] and [p + 1, last].
 *
 * @param cores the share of one core that the copy used since its last report
 * @param bytes the memory that it needs to keep up: its state, less the rows that are in tiles or
 *     could be
 * @param lagNs how far the copy is behind the lanes, apart from waiting for sources
 * @param speed the seconds of events that it got through in a second, so 1 if it kept pace
 * @param backlogShare the share of that time in which it had work waiting
 * @param work the positions of a sample of its steps, in no order
 * @param rowSplit the split that about halves the rows, or the last position if none would help
 * @param drainedRules the indexes of replaced rule versions that have nothing left in this copy
 * @param runawayStopsNs by index, the first time that is yet to be judged for each version that has
 *     been removed and is still in a storm
 * @param change the newest that it knows to be in force
 * @param rulesToSuspend each with its reason, the most urgent first. See {@link RuleShares}
 * @param useByRule what each rule uses whose team has a quota of instances or steps
 * @param hasGivenUp whether it has abandoned a rule that is in force. See {@link RuleCrashes}
 * @param heldRows see {@code Engine.heldRows}. It is 0 only from releases before 0.5.0
 */
public record ShardLoad(
    long copy,
    double cores,
    double eventsPerSecond,
    long rows,
    long bytes,
    long lagNs,
    double speed,
    double backlogShare,
    List<Long> work,
    long rowSplit,
    List<HotKey> hotKeys,
    List<Integer> drainedRules,
    Map<Integer, Long> runawayStopsNs,
    int change,
    Map<String, String> rulesToSuspend,
    Map<String, RuleUse> useByRule,
    boolean hasGivenUp,
    long heldRows,
    long tileBytes)
    implements Message {
  /** The reason for suspending rules of which one may be enough. */
  public static final String FILLED_MEMORY =
      "it took the most memory in a shard that was out of memory for 60 s";

  /** What a rule uses, in all its versions. */
  public record RuleUse(long instances, long stepsPerSecond) {
    public RuleUse plus(RuleUse other) {
      return new RuleUse(instances + other.instances, stepsPerSecond + other.stepsPerSecond);
    }
  }

  /** A value of a rule's leading parameter that has a large share of this copy's events. */
  public record HotKey(String parameter, String key, double eventsPerSecond) {}

  /** The cores that it needs to keep pace. */
  public double demand() {
    return cores / speed;
  }

  /** Whether {@link #demand} means anything. It does not around a stall, when time leaps. */
  public boolean showsDemand() {
    return speed > 0.05 && speed < 1.25;
  }

  /** Whether it lost time with a mostly idle thread, and so waited for a lane or another shard. */
  public boolean isHeldUp() {
    return speed < 0.8 && cores < 0.5 && !isBacklogged();
  }

  /** Whether it lost time with a thread to itself, which no backlog can explain. */
  public boolean needsMoreThanAThread() {
    return speed < 1 && cores > 0.75;
  }

  /** Whether it nearly always had work waiting. */
  public boolean isBacklogged() {
    return backlogShare > 0.8;
  }

  /** Whether it had a backlog, and its node gave it much less than a thread. */
  public boolean isShortOfCpu() {
    return isBacklogged() && cores < 0.75 * backlogShare;
  }

  /** Whether it had a backlog, and was not gaining on it. */
  public boolean isStuck() {
    return isBacklogged() && speed < 1.05;
  }

  public boolean isStarved() {
    return isShortOfCpu() && isStuck();
  }
}
