package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.check.Truth.after;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Entry.Sent;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Works out from the events that were sent what faultcheck.rules must report.
 *
 * <p>It is not an interpreter. It knows those rules, and that the clients use each key for one
 * story. So it shares no code, and no mistake, with the product. {@link GapOracle} has the rules
 * whose gaps have unknown keys.
 */
final class VerdictOracle {
  static final Set<String> RULES =
      Set.of(
          "counts",
          "counts_restarts",
          "settled",
          "ends_with_account",
          "answered",
          "edited",
          "badged",
          "quoted",
          "shipped",
          "repaid",
          "delivered",
          "handed");

  /** One binding of one rule. */
  record Slice(String rule, String key) {}

  /** What a failure in the trace may be reported as. */
  enum Kind {
    VIOLATION,
    /** It truly happened, but the cluster may be unable to tell. */
    VIOLATION_OR_SUSPECT,
    /** The trace has its events in another order than they happened in. */
    SUSPECT
  }

  /** A failure. It is not certain if it hangs on a time that the client knows too roughly. */
  record Due(Slice slice, String message, TimeSpan time, boolean certain, Kind kind) {}

  /** A dropped event that must make a slice inconclusive. */
  record Drop(Slice slice, TimeSpan time, boolean certain) {}

  final List<Due> failures = new ArrayList<>();
  final List<Drop> drops = new ArrayList<>();

  /** The slices that may be inconclusive. */
  final Set<Slice> doubtful = new HashSet<>();

  /** When the requests that fail around a long silence of the straggler were open. */
  final Map<Slice, TimeSpan> unansweredInSilence = new HashMap<>();

  final WidestBounds bounds;

  private final Map<String, Sent> byTypeAndKey = new HashMap<>();
  private final Map<String, TreeMap<Long, Sent>> closes = new HashMap<>();
  private final List<Entry.Stalled> silences;
  private final TimeSpan edit;

  VerdictOracle(List<Entry> history) {
    bounds = new WidestBounds(history);
    silences =
        History.only(Entry.Stalled.class, history).stream()
            .filter(Entry.Stalled::pastSourceWait)
            .toList();
    edit =
        History.only(Entry.RulesEdited.class, history).stream()
            .map(edited -> TimeSpan.at(edited.effectiveNs()))
            .findFirst()
            .orElse(TimeSpan.NEVER);
    List<Sent> events = History.only(Sent.class, history);
    for (Sent event : events) {
      byTypeAndKey.put(event.type() + " " + event.key(), event);
      if (event.type().equals("close")) {
        closes
            .computeIfAbsent(event.account(), _ -> new TreeMap<>())
            .put(event.time().latestNs(), event);
      }
    }
    for (Sent event : events) {
      switch (event.type()) {
        case "probe" -> count("counts", event);
        case "audit" -> count("counts_restarts", event);
        case "hold" -> hold(event);
        case "ask" -> ask(event);
        case "enter" -> enter(event);
        case "give" -> give(event);
        default -> {}
      }
    }
  }

  /** Whether the straggler was silent for longer than the cluster waits, about then. */
  boolean inSilence(long timeNs) {
    return silences.stream()
        .anyMatch(s -> timeNs >= s.fromNs() - 2 * SECOND && timeNs <= s.untilNs() + 2 * SECOND);
  }

  private void hold(Sent hold) {
    Slice settled = new Slice("settled", hold.key());
    Slice ends = new Slice("ends_with_account", hold.account() + " " + hold.key());
    Sent lost = hold.lost() ? hold : byTypeAndKey.get("capture " + hold.key());
    TimeSpan captured = timeOf("capture", hold);
    if (lost != null && lost.lost()) {
      doubtful.addAll(List.of(settled, ends));
      // Only a stall of the client makes such a capture late, and its instance may be gone by then.
      boolean timely = after(captured, hold.time().plus(SECOND)) == Truth.NO;
      drops.add(new Drop(settled, lost.time(), timely));
      drops.add(new Drop(ends, lost.time(), timely));
    }
    Truth known = lost != null && lost.lost() ? Truth.MAYBE : Truth.YES;
    TimeSpan deadline = hold.time().plus(5 * SECOND);
    Truth late = after(captured, deadline);
    boolean nearDeadline = bounds.later(captured, hold.time(), 5 * SECOND) == Truth.MAYBE;
    due(late.and(known), nearDeadline, settled, "not captured", deadline);
    TimeSpan released = timeOf("release", hold);
    Truth remembered = after(released, captured.plus(5 * SECOND)).not();
    due(
        late.not().and(remembered),
        nearDeadline || bounds.later(released, captured, 5 * SECOND) == Truth.MAYBE,
        settled,
        "released after capture",
        released);
    close(hold, captured, known, ends);
  }

  /** Tags order an account's holds and closes in the trace, so their spans do not overlap. */
  private void close(Sent hold, TimeSpan captured, Truth known, Slice slice) {
    TreeMap<Long, Sent> ofAccount = closes.getOrDefault(hold.account(), new TreeMap<>());
    Map.Entry<Long, Sent> next = ofAccount.higherEntry(hold.time().latestNs());
    if (next == null) {
      return;
    }
    TimeSpan closed = next.getValue().time();
    Map.Entry<Long, Sent> previous = ofAccount.lowerEntry(hold.time().latestNs());
    boolean mayRace =
        bounds.mayRace(hold, next.getValue())
            || (previous != null && bounds.mayRace(previous.getValue(), hold))
            || bounds.later(closed, hold.time(), 3 * SECOND) == Truth.MAYBE
            || bounds.later(captured, closed, SECOND) == Truth.MAYBE;
    Truth open = after(closed, hold.time().plus(3 * SECOND)).not();
    TimeSpan limit = closed.plus(SECOND);
    due(open.and(after(captured, limit)).and(known), mayRace, slice, "open after the close", limit);
  }

  private void give(Sent give) {
    Slice slice = new Slice("handed", give.key());
    TimeSpan deadline = give.time().plus(5 * SECOND);
    TimeSpan taken = timeOf("take", give);
    Truth takenFirst = after(give.time(), taken);
    Kind kind =
        give.n() == 1
            ? Kind.SUSPECT
            : bounds.later(give.time(), taken, 0) == Truth.YES
                ? Kind.VIOLATION
                : Kind.VIOLATION_OR_SUSPECT;
    due(takenFirst, kind, slice, "taken before it was given", taken);
    due(takenFirst, kind, slice, "not taken", deadline);
    boolean nearDeadline = bounds.later(taken, give.time(), 5 * SECOND) == Truth.MAYBE;
    due(after(taken, deadline), nearDeadline, slice, "not taken", deadline);
  }

  private void ask(Sent ask) {
    Slice slice = new Slice("answered", ask.key());
    TimeSpan deadline = ask.time().plus(SECOND);
    Truth unanswered = after(timeOf("answer", ask), deadline);
    due(unanswered, slice, "not answered", deadline);
    if (inSilence(ask.time().latestNs())) {
      doubtful.add(slice);
      if (unanswered == Truth.YES) {
        unansweredInSilence.put(slice, new TimeSpan(ask.time().earliestNs(), deadline.latestNs()));
      }
    }
  }

  private void enter(Sent enter) {
    Slice slice = new Slice("edited", enter.key());
    Truth edited = after(timeOf("lock", enter), edit);
    due(edited.not(), slice, "edition 1", enter.time());
    due(edited, slice, "edition 2", enter.time());
  }

  private void count(String rule, Sent probe) {
    due(Truth.YES, new Slice(rule, probe.key()), "counted " + probe.n(), probe.time());
  }

  boolean wasLost(String type, Sent story) {
    Sent event = byTypeAndKey.get(type + " " + story.key());
    return event != null && event.lost();
  }

  /** Whether this is a slice of the rule {@code settled} whose capture was dropped. */
  boolean lostItsCapture(Slice slice) {
    Sent hold = byTypeAndKey.get("hold " + slice.key());
    return slice.rule().equals("settled") && hold != null && wasLost("capture", hold);
  }

  /** When the event of this type in the same story happened. */
  TimeSpan timeOf(String type, Sent story) {
    Sent event = byTypeAndKey.get(type + " " + story.key());
    return event == null ? TimeSpan.NEVER : event.time();
  }

  void due(Truth broken, Slice slice, String message, TimeSpan time) {
    due(broken, Kind.VIOLATION, slice, message, time);
  }

  void due(Truth broken, boolean mayRace, Slice slice, String message, TimeSpan time) {
    due(broken, mayRace ? Kind.VIOLATION_OR_SUSPECT : Kind.VIOLATION, slice, message, time);
  }

  private void due(Truth broken, Kind kind, Slice slice, String message, TimeSpan time) {
    if (broken != Truth.NO) {
      failures.add(new Due(slice, message, time, broken == Truth.YES, kind));
    }
  }
}
