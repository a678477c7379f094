package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;

import io.slicewatch.faultcheck.history.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How long clients waited, around each fault and before the first. These are reported and not
 * judged, because they depend on the machine.
 */
public final class Timings {

  /**
   * These rules wait for sources that are slow on purpose, or for clients that a fault may have
   * delayed.
   */
  private static final Set<String> SLOW_RULES =
      Set.of("answered", "counts_restarts", "repaid", "quoted", "shipped", "alarmed");

  /** A wait counts against the last fault that began before it ended. */
  private record Wait(long endMs, long lengthMs) {}

  private Timings() {}

  /** Emitters' acknowledgements, and the first 200 for each post. */
  static List<Entry.Acknowledged> acknowledgements(List<Entry> history) {
    List<Entry.Acknowledged> all = new ArrayList<>(only(Entry.Acknowledged.class, history));
    for (Entry.Posted post : only(Entry.Posted.class, history)) {
      if (post.status() == 200 && !post.again() && post.events() > 0) {
        all.add(new Entry.Acknowledged("http", post.sentMs(), post.atMs()));
      }
    }
    return all;
  }

  public static String report(List<Entry> history) {
    List<Wait> acceptance =
        only(Entry.Acknowledged.class, history).stream()
            .map(ack -> new Wait(ack.atMs(), ack.atMs() - ack.sentMs()))
            .toList();
    List<Wait> alerts = alerts(history);
    long beganMs = only(Entry.Began.class, history).getFirst().atMs();
    List<Entry.Fault> stretches = new ArrayList<>(only(Entry.Fault.class, history));
    stretches.sort(Comparator.comparingLong(Entry.Fault::fromMs));
    stretches.addFirst(new Entry.Fault("no fault yet", beganMs, beganMs, false));
    StringBuilder text =
        new StringBuilder("    AT   LASTED  LONGEST WAIT TO ACCEPT  ALERT P99  LATEST ALERT\n");
    for (int i = 0; i < stretches.size(); i++) {
      Entry.Fault fault = stretches.get(i);
      long fromMs = fault.fromMs();
      long untilMs = i + 1 < stretches.size() ? stretches.get(i + 1).fromMs() : Long.MAX_VALUE;
      text.append(
          "%5.0fs  %6.1fs  %22s  %9s  %12s  %s%n"
              .formatted(
                  (fault.fromMs() - beganMs) / 1e3,
                  (fault.untilMs() - fault.fromMs()) / 1e3,
                  quantile(acceptance, fromMs, untilMs, 1),
                  quantile(alerts, fromMs, untilMs, 0.99),
                  quantile(alerts, fromMs, untilMs, 1),
                  fault.what()));
    }
    long events = only(Entry.Closed.class, history).stream().mapToLong(c -> c.accepted()).sum();
    return text
        + "%d events accepted from emitters, %d alerts timed, %d moves of sources between lanes%n"
            .formatted(events, alerts.size(), only(Entry.Moved.class, history).size());
  }

  /** The 99th percentile of the waits for the alerts that came between two times, or -1. */
  public static long alertP99Ms(List<Entry> history, long fromMs, long untilMs) {
    return quantileMs(alerts(history), fromMs, untilMs, 0.99);
  }

  /** The longest that an alert which fell due between two times had waited by the second. */
  static long longestAlertWaitMs(List<Entry> history, long fromMs, long untilMs) {
    return alerts(history).stream()
        .filter(wait -> wait.endMs() - wait.lengthMs() >= fromMs)
        .mapToLong(wait -> wait.lengthMs() - Math.max(0, wait.endMs() - untilMs))
        .max()
        .orElse(0);
  }

  /** From each violation's time until the first follower had it. */
  private static List<Wait> alerts(List<Entry> history) {
    List<Wait> waits = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    List<ReceivedVerdict> lines = ReceivedVerdict.byLine(history);
    for (Entry.Seen seen : only(Entry.Seen.class, history)) {
      ReceivedVerdict verdict = lines.get(seen.line());
      if (verdict.violation() && !SLOW_RULES.contains(verdict.rule()) && ids.add(verdict.id())) {
        long lateMs = (seen.timeNs() - verdict.timeNs()) / MILLISECOND;
        waits.add(new Wait(seen.atMs(), lateMs));
      }
    }
    return waits;
  }

  private static String quantile(List<Wait> waits, long fromMs, long untilMs, double share) {
    long lengthMs = quantileMs(waits, fromMs, untilMs, share);
    return lengthMs < 0 ? "-" : lengthMs + " ms";
  }

  private static long quantileMs(List<Wait> waits, long fromMs, long untilMs, double share) {
    long[] lengths =
        waits.stream()
            .filter(wait -> wait.endMs() >= fromMs && wait.endMs() < untilMs)
            .mapToLong(Wait::lengthMs)
            .sorted()
            .toArray();
    return lengths.length == 0 ? -1 : lengths[(int) Math.ceil(share * lengths.length) - 1];
  }
}
