package io.slicewatch.bench;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Matches the verdicts that arrive with the violations that were planted, one by one. */
final class Expectations {
  private static final int LEAST_SAMPLED_LOSS = 1_000_000;
  private static final int EXAMPLES = 5;

  /** An overload may bring millions, which its drops account for. */
  private static final int MOST_KEPT_DOUBTS = 1_000_000;

  /**
   * What makes a violation the one that was planted.
   *
   * @param binding {@code name=value} for each parameter, sorted and joined by commas
   */
  record Identity(String rule, String binding, String message) {
    boolean isOfSameSlice(Identity other) {
      return rule.equals(other.rule) && binding.equals(other.binding);
    }
  }

  private record Arrival(Identity identity, long timeNs, long arrivedNs) {}

  private record Doubt(Identity identity, long timeNs, boolean suspect, boolean matchRaced) {}

  /** A violation that has not arrived yet. */
  static final class Expected {
    private final EffectiveTime time;
    private final Alert kind;
    private final long plannedNs;
    private final long storyFromNs;
    private volatile boolean excused;
    private volatile boolean mayBeSuspect;

    private Expected(EffectiveTime time, Alert kind, long storyFromNs, long plannedNs) {
      this.time = time;
      this.kind = kind;
      this.plannedNs = plannedNs;
      this.storyFromNs = storyFromNs;
    }

    /** One of its events was dropped, so the cluster cannot be sure of it. */
    void excuse() {
      excused = true;
    }

    /** It hangs on a race. */
    void allowSuspect() {
      mayBeSuspect = true;
    }
  }

  private final long warmupNs;
  private final Stalls stalls;
  private final HostLosses losses;
  private final List<Doubt> doubts = new ArrayList<>();
  private final Map<Identity, Expected> awaited = new HashMap<>();
  private final Map<Identity, Arrival> unexpected = new HashMap<>();
  private final Map<Identity, String> unexpectedTexts = new HashMap<>();
  private final Map<String, Arrival> seenIds = new HashMap<>();
  private final Fingerprints doubted = new Fingerprints();
  private final Fingerprints lateHolds = new Fingerprints();
  private final Map<String, Long> mostLost = new HashMap<>();
  private final Map<String, Long> massLossFromNs = new HashMap<>();
  private final Map<Integer, Long> longestMsBySecond = new HashMap<>();
  private final Map<Alert, Histogram> latencies = new EnumMap<>(Alert.class);
  private final Histogram recent = PartTally.newHistogram();
  private final List<String> oddities = new ArrayList<>();
  private long alerts;
  private long inconclusive;
  private long misstated;
  private long lateSettlements;
  private long suspects;
  private long latestNs;
  private long clusterStartNs;
  private long freshAlerts;
  private boolean healthyStepsRace;

  Expectations(long warmupNs, Stalls stalls, List<Long> hostLossesNs) {
    this.stalls = stalls;
    this.warmupNs = warmupNs;
    this.losses = new HostLosses(hostLossesNs);
  }

  synchronized void startAt(long clusterTimeNs) {
    clusterStartNs = clusterTimeNs;
  }

  /**
   * From now on, a race between healthy steps accounts for a suspect that was not planted, and for
   * a look-up's uncertain match.
   */
  synchronized void allowRaces() {
    healthyStepsRace = true;
  }

  /** Takes the events that a lost host had no answer for, and their keys. */
  synchronized void lostWithHost(long events, List<String> keys) {
    losses.add(events, keys);
  }

  /**
   * Expects a violation, given when in the run its story and its event or deadline were planned.
   */
  synchronized Expected expect(
      Identity identity, EffectiveTime time, Alert kind, long storyFromNs, long plannedNs) {
    Expected expected = new Expected(time, kind, storyFromNs, plannedNs);
    latestNs = Math.max(latestNs, time.latestNs());
    Arrival arrival = unexpected.remove(identity);
    if (arrival == null) {
      awaited.put(identity, expected);
    } else {
      matched(expected, arrival);
    }
    return expected;
  }

  /**
   * Takes a hold that a load behind its plan has settled near or after a deadline. The deadline's
   * violation is then not false, and one that was planted for a later step need not come.
   *
   * @param binding {@code hold=} and its ID
   */
  synchronized void settledLate(String binding) {
    lateHolds.add(binding);
    lateSettlements++;
  }

  /** Takes a violation. The same one may come again, but only under the same ID. */
  synchronized void violation(String id, Identity identity, long timeNs, long arrivedNs) {
    Arrival arrival = new Arrival(identity, timeNs, arrivedNs);
    Arrival before = seenIds.putIfAbsent(id, arrival);
    if (before != null) {
      if (!before.identity.equals(identity) || before.timeNs != timeNs) {
        misstated++;
        note("one ID for two verdicts: " + before + " and " + identity);
      }
      return;
    }
    alerts++;
    Expected expected = awaited.remove(identity);
    if (expected != null) {
      matched(expected, arrival);
    } else if (unexpected.put(identity, arrival) != null) {
      misstated++;
    }
  }

  /** Keeps the whole text of the first false alerts, since a run's cluster ends with it. */
  synchronized void keepIfUnexpected(Identity identity, Supplier<String> text) {
    if (unexpected.containsKey(identity)) {
      unexpectedTexts.keySet().retainAll(unexpected.keySet());
      if (unexpectedTexts.size() < EXAMPLES) {
        unexpectedTexts.put(identity, text.get());
      }
    }
  }

  synchronized void inconclusive(Identity identity, long timeNs, boolean suspect, String reason) {
    inconclusive++;
    suspects += suspect ? 1 : 0;
    if (suspect) {
      doubted.add(identity.rule + " " + identity.binding);
    }
    if (doubts.size() < MOST_KEPT_DOUBTS) {
      doubts.add(new Doubt(identity, timeNs, suspect, reason.startsWith("look-up: a race")));
    }
    if (!losses.mayHaveBegunBy(timeNs - clusterStartNs)) {
      note("inconclusive: " + identity.rule + " " + identity.binding + ": " + reason);
    }
  }

  /**
   * A rule that has lost a million events may list only a sample of its suspects. Each report gives
   * the size of its loss so far, so their sum is at least what the rule has lost.
   */
  synchronized void massLoss(String rule, long fromNs, long size) {
    mostLost.merge(rule, size, Long::sum);
    massLossFromNs.merge(rule, fromNs, Math::min);
  }

  /** The number of violations that must still come. */
  synchronized long outstanding() {
    return missing().count();
  }

  synchronized long alerts() {
    return alerts;
  }

  /** The cluster's time of the last violation that was planted. */
  synchronized long latestNs() {
    return latestNs;
  }

  /** The latencies, in microseconds, since this was last called. */
  synchronized Histogram takeRecent() {
    Histogram taken = recent.copy();
    recent.reset();
    return taken;
  }

  /**
   * Counts an absent alert as missing if the cluster has judged up to its time, or else as late.
   */
  synchronized void addTo(PartTally tally, long judgedNs) {
    long lost = lost(judgedNs).count();
    tally.add(PartTally.Count.ALERTS, alerts);
    tally.add(PartTally.Count.FALSE_ALERTS, falseAlerts().count() + misstated);
    tally.add(PartTally.Count.LATE_SETTLEMENTS, lateSettlements);
    tally.add(PartTally.Count.MISSING_ALERTS, lost);
    tally.add(PartTally.Count.UNJUDGED_ALERTS, outstanding() - lost);
    tally.add(PartTally.Count.SUSPECTS, suspects);
    longestMsBySecond.forEach((second, ms) -> tally.add(RunTimeline.Series.ALERT_MS, second, ms));
    tally.add(PartTally.Count.HELD_BACK_ALERTS, awaited.size() - outstanding());
    tally.add(PartTally.Count.INCONCLUSIVE, inconclusive);
    tally.add(PartTally.Count.UNEXPLAINED, inconclusive - doubts.size() + unexplained().count());
    tally.add(PartTally.Count.LOST_WITH_HOSTS, losses.events());
    tally.add(PartTally.Count.FRESH_ALERTS, freshAlerts);
    tally.add(
        PartTally.Count.FRESH_SUSPECTS,
        awaited.entrySet().stream()
            .filter(each -> isFresh(each.getKey(), each.getValue()))
            .count());
    latencies.forEach(tally::add);
  }

  /** A few of the things that were wrong or doubtful, for a person to read. */
  synchronized List<String> examples(long judgedNs) {
    List<String> examples = new ArrayList<>(oddities);
    falseAlerts().limit(EXAMPLES).forEach(each -> examples.add("false: " + each));
    unexpectedTexts.keySet().retainAll(unexpected.keySet());
    unexpectedTexts.values().forEach(text -> examples.add("false, in full: " + text));
    lost(judgedNs).limit(EXAMPLES).forEach(each -> examples.add("missing: " + each));
    if (losses.events() > 0) {
      unexplained().limit(EXAMPLES).forEach(each -> examples.add("unexplained: " + each));
    }
    return examples;
  }

  private Stream<Identity> falseAlerts() {
    return unexpected.keySet().stream()
        .filter(each -> !isDeadlineThatTheLoadMissed(each) && !standsForAnEarlierOne(each));
  }

  /**
   * A failing event that was dropped raises no violation. Its slice is broken all the same, so the
   * rule may report a later step of it instead, such as the deadline that the event would have
   * ended. That is allowed once.
   */
  private boolean standsForAnEarlierOne(Identity identity) {
    long timeNs = requireNonNull(unexpected.get(identity)).timeNs;
    return awaited.entrySet().stream()
            .filter(each -> each.getKey().isOfSameSlice(identity))
            .map(Map.Entry::getValue)
            .anyMatch(planted -> planted.excused && planted.time.earliestNs() <= timeNs)
        && unexpected.keySet().stream().filter(identity::isOfSameSlice).count() == 1;
  }

  private boolean isDeadlineThatTheLoadMissed(Identity identity) {
    return Team.isDeadline(identity.message) && wasSettledLate(identity);
  }

  private boolean wasSettledLate(Identity identity) {
    int hold = identity.binding.indexOf("hold=");
    return hold >= 0 && lateHolds.contains(identity.binding.substring(hold));
  }

  private Stream<Doubt> unexplained() {
    return doubts.stream().filter(doubt -> !isExplained(doubt));
  }

  /**
   * A race accounts only for a suspect or an uncertain match. A lost host accounts for a planted
   * violation's suspect, for the report of its gap, and for a failure that the lack of its events
   * brought about.
   */
  private boolean isExplained(Doubt doubt) {
    Identity identity = doubt.identity;
    if (doubt.suspect && wasSettledLate(identity)) {
      return true;
    }
    Expected planted = doubt.suspect ? awaited.get(identity) : null;
    if (planted == null
        ? healthyStepsRace && (doubt.suspect || doubt.matchRaced)
        : planted.mayBeSuspect) {
      return true;
    }
    return losses.mayHaveBegunBy(doubt.timeNs - clusterStartNs)
        && (planted != null
            || identity.binding.isEmpty()
            || identity.message.equals(Team.WRONG_TOTAL)
            || losses.mayHaveTouched(identity.binding));
  }

  private boolean isFresh(Identity identity, Expected expected) {
    return losses.isFresh(expected.storyFromNs, expected.plannedNs)
        && identity.binding.contains("hold=");
  }

  private Stream<Map.Entry<Identity, Expected>> missing() {
    return awaited.entrySet().stream().filter(each -> mustCome(each.getKey(), each.getValue()));
  }

  private boolean mustCome(Identity identity, Expected expected) {
    return !expected.excused
        && (Team.isDeadline(identity.message) || !wasSettledLate(identity))
        && !losses.mayHaveTouched(identity.binding)
        && !doubted.contains(identity.rule() + " " + identity.binding())
        && (mostLost.getOrDefault(identity.rule(), 0L) < LEAST_SAMPLED_LOSS
            || expected.time.latestNs()
                < massLossFromNs.getOrDefault(identity.rule(), Long.MAX_VALUE));
  }

  private Stream<Identity> lost(long judgedNs) {
    return missing()
        .filter(each -> each.getValue().time.latestNs() <= judgedNs)
        .map(Map.Entry::getKey);
  }

  private void matched(Expected expected, Arrival arrival) {
    if (!expected.time.contains(arrival.timeNs)) {
      misstated++;
      note("the time of " + arrival + " is outside " + expected.time);
    }
    freshAlerts += isFresh(arrival.identity, expected) ? 1 : 0;
    long latencyUs = Math.max(0, arrival.arrivedNs - expected.plannedNs) / 1000;
    recent.recordValue(latencyUs);
    longestMsBySecond.merge(
        (int) (expected.plannedNs / Workload.SECOND_NS), latencyUs / 1000, Math::max);
    if (expected.plannedNs >= warmupNs) {
      record(expected.kind, latencyUs);
    }
    if (expected.plannedNs >= warmupNs && !stalls.all().isEmpty()) {
      record(stalls.causeAt(expected.plannedNs), latencyUs);
      long backNs =
          stalls.heldUntilNs(arrival.identity.rule(), expected.storyFromNs, expected.plannedNs);
      if (backNs < 0) {
        record(Alert.UNAFFECTED, latencyUs);
      } else {
        record(Alert.AFTER_RETURN, Math.max(0, arrival.arrivedNs - backNs) / 1000);
      }
    }
  }

  private void record(Alert kind, long latencyUs) {
    latencies.computeIfAbsent(kind, _ -> PartTally.newHistogram()).recordValue(latencyUs);
  }

  private void note(String oddity) {
    if (oddities.size() < EXAMPLES) {
      oddities.add(oddity);
    }
  }
}
