package io.slicewatch.simulator.oracle;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * The events of one binding's slice, and where the steps of the true trace lie in the cluster's
 * time.
 */
final class Slice {
  private static final int SHOWN = 12;
  private static final long SHOWN_AFTER_NS = 300_000_000;

  /** A stretch of the cluster's time, ends included. */
  record Window(long fromNs, long untilNs) {
    boolean holds(long timeNs) {
      return fromNs <= timeNs && timeNs <= untilNs;
    }
  }

  private final List<TrueEvent> events;
  private final List<List<TrueEvent>> groups;
  private final boolean inTrueTime;

  Slice(List<TrueEvent> events, boolean inTrueTime) {
    this.events = events;
    this.groups = RaceOracle.groups(events);
    this.inTrueTime = inTrueTime;
  }

  List<TrueEvent> events() {
    return events;
  }

  /** The earliest time of an event that was not accepted. */
  long firstLossNs() {
    return events.stream()
        .filter(event -> !event.isAccepted())
        .mapToLong(TrueEvent::earliestNs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The earliest stamp of an event that its source sent after a lost one. That loss is before it in
   * the cluster's time too, however far behind the source's clock was.
   */
  long firstStampAfterLossNs() {
    Map<String, Integer> firstLost = new HashMap<>();
    events.stream()
        .filter(event -> !event.isAccepted())
        .map(TrueEvent::emission)
        .forEach(lost -> firstLost.merge(lost.source(), lost.serial(), Math::min));
    return events.stream()
        .filter(TrueEvent::isAccepted)
        .filter(event ->
            event.emission().serial()
                > firstLost.getOrDefault(event.emission().source(), Integer.MAX_VALUE))
        .mapToLong(TrueEvent::stampNs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Where a verdict may lie if it is of a step of the true trace, or of one that races with it. For
   * exact times that is one instant.
   *
   * @param toClusterTime serves where the slice has no accepted event to count from
   */
  Window around(long stepNs, LongUnaryOperator toClusterTime) {
    long reachNs = 0;
    for (List<TrueEvent> group : groups) {
      if (RaceOracle.earliestNs(group) <= stepNs + reachNs) {
        reachNs =
            Math.max(reachNs, 2 * (RaceOracle.latestNs(group) - RaceOracle.earliestNs(group)));
      }
    }
    if (!inTrueTime) {
      return new Window(stepNs - reachNs, stepNs + reachNs);
    }
    long centreNs = toClusterTime.applyAsLong(stepNs);
    long driftNs = 0;
    for (TrueEvent event : events) {
      if (event.isAccepted() && event.timeNs() <= stepNs) {
        centreNs = event.stampNs() + stepNs - event.timeNs();
        driftNs = ClockLimits.driftNs(stepNs - events.getFirst().timeNs());
      }
    }
    return new Window(centreNs - reachNs - driftNs, centreNs + reachNs + driftNs);
  }

  /** The last events up to a time, for the report of a failure. */
  String describeUpTo(long timeNs) {
    List<TrueEvent> before =
        events.stream().filter(event -> event.earliestNs() <= timeNs + SHOWN_AFTER_NS).toList();
    return before.subList(Math.max(0, before.size() - SHOWN), before.size()).stream()
        .map(event -> "\n      " + event)
        .collect(joining("", "\n    the slice has " + before.size() + " events so far:", ""));
  }
}
