package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.List;

/**
 * The very first post without times to a rule, if it met a fault. No lane waits for that post, so
 * the fault may make it late news as well as accepted.
 */
final class FirstPost {
  private final String rule;
  private final List<Entry.Arrived> events;

  FirstPost(String type, String rule, List<Entry> history) {
    this.rule = rule;
    Entry.Began began = only(Entry.Began.class, history).getFirst();
    List<TimeSpan> faults =
        only(Entry.Fault.class, history).stream()
            .map(fault -> began.inClusterTime(fault.fromMs(), fault.untilMs()))
            .toList();
    List<Entry.Arrived> all =
        only(Entry.Arrived.class, history).stream().filter(a -> a.type().equals(type)).toList();
    // The events of one post end at its answer's tag, and each post waits for the last one's.
    long firstTag = all.stream().mapToLong(a -> a.time().latestNs()).min().orElse(0);
    List<Entry.Arrived> first = all.stream().filter(a -> a.time().latestNs() == firstTag).toList();
    boolean metFault = first.stream().anyMatch(a -> faults.stream().anyMatch(a.time()::overlaps));
    events = metFault ? first : List.of();
  }

  /** Whether this doubt blames lateness, for a key of this post or for the rule at its time. */
  boolean explains(ReceivedVerdict doubt) {
    return doubt.rule().equals(rule)
        && doubt.blames("late")
        && events.stream()
            .anyMatch(event ->
                doubt.key().isEmpty()
                    ? event.time().widened(SECOND).contains(doubt.timeNs())
                    : event.key().equals(doubt.key()));
  }
}
