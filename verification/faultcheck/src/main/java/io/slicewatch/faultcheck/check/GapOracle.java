package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.check.Truth.after;
import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.check.VerdictOracle.Slice;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Entry.Sent;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds to a {@link VerdictOracle} what is due from the rules whose gaps have unknown keys: the past
 * of an edit, delayed posts, lost sources and long overflows.
 */
final class GapOracle {
  /** A stretch that must be reported for a whole rule. */
  record Stretch(String rule, TimeSpan time) {}

  /** Slices that fail on the accepted events. Each needs a verdict, of either kind. */
  final List<Slice> failing = new ArrayList<>();

  /** When the slices that an overflow may have touched were live. */
  final Map<Slice, TimeSpan> livesInOverflows = new HashMap<>();

  final List<Stretch> stretches = new ArrayList<>();

  private final VerdictOracle oracle;
  private final Map<String, TimeSpan> arrivals = new HashMap<>();
  private final List<Entry.Vanished> vanished;
  private final List<TimeSpan> overflows;
  private final TimeSpan revised;
  private final List<TimeSpan> cutOffs;
  private final List<TimeSpan> suspensions;

  GapOracle(List<Entry> history, VerdictOracle oracle) {
    this.oracle = oracle;
    only(Entry.Arrived.class, history).forEach(a -> arrivals.put(a.type() + a.key(), a.time()));
    Entry.Began began = only(Entry.Began.class, history).getFirst();
    cutOffs =
        only(Entry.ClientsCutOff.class, history).stream()
            .map(cut -> began.inClusterTime(cut.fromMs(), cut.untilMs()))
            .toList();
    suspensions =
        only(Entry.Suspended.class, history).stream()
            .map(stop -> began.inClusterTime(stop.fromMs(), stop.untilMs()).widened(SECOND))
            .toList();
    vanished = only(Entry.Vanished.class, history);
    vanished.forEach(source -> stretches.add(new Stretch("repaid", source.stretch())));
    // Drops are gathered into gaps by the second.
    overflows =
        only(Entry.Overflowed.class, history).stream()
            .map(Entry.Overflowed::stretch)
            .map(s -> new TimeSpan(s.earliestNs() / SECOND * SECOND, s.latestNs()))
            .toList();
    overflows.forEach(stretch -> stretches.add(new Stretch("delivered", stretch)));
    revised =
        only(Entry.RuleRevised.class, history).stream()
            .map(edit -> TimeSpan.at(edit.effectiveNs()))
            .findFirst()
            .orElse(TimeSpan.NEVER);
    for (Sent event : only(Sent.class, history)) {
      switch (event.type()) {
        case "pass" -> pass(event);
        case "order" -> order(event);
        case "lend" -> lend(event);
        case "dispatch" -> dispatch(event);
        default -> {}
      }
    }
  }

  /** Whether this report of a gap for a whole rule has a cause in the history. */
  boolean explains(ReceivedVerdict report) {
    return switch (report.rule()) {
      case "badged" -> !revised.equals(TimeSpan.NEVER) && report.blames("past");
      // Only the cluster knows when it was in trouble.
      case "quoted", "shipped" ->
          report.blames("delayed")
              || (report.blames("clock")
                  && suspensions.stream().anyMatch(stop -> stop.contains(report.timeNs())));
      default ->
          stretches.stream()
              .anyMatch(s -> s.rule().equals(report.rule()) && s.time().contains(report.timeNs()));
    };
  }

  private void pass(Sent pass) {
    Slice slice = new Slice("badged", pass.key());
    TimeSpan badge = oracle.timeOf("badge", pass);
    Truth broken = after(badge, pass.time()).or(after(pass.time(), badge.plus(3 * SECOND)));
    Truth edited = after(pass.time(), revised);
    boolean mayRace = oracle.bounds.later(pass.time(), badge, 3 * SECOND) == Truth.MAYBE;
    oracle.due(broken.and(edited.not()), mayRace, slice, "no badge in revision 1", pass.time());
    // The pass may race with the end of a badge that the rule has not seen.
    Truth remembered = after(oracle.bounds.around(pass.time()), revised.plus(3 * SECOND));
    oracle.due(
        broken.and(edited).and(remembered.or(Truth.MAYBE)),
        mayRace,
        slice,
        "no badge in revision 2",
        pass.time());
    if (edited != Truth.NO && remembered != Truth.YES) {
      doubt(slice, broken.or(after(badge, revised).not().and(Truth.MAYBE)).and(edited));
    }
  }

  /** A violation must hold for the times at which things happened, and not only as stamped. */
  private void order(Sent order) {
    Slice quoted = new Slice("quoted", order.key());
    Truth unquoted = after(happened("quote", order), order.time());
    oracle.due(unquoted.and(Truth.MAYBE), quoted, "not quoted", order.time());
    doubt(quoted, after(arrival("quote", order), order.time()));
    Slice shipped = new Slice("shipped", order.key());
    TimeSpan deadline = order.time().plus(3 * SECOND);
    Truth unshipped = after(happened("ship", order), deadline);
    oracle.due(unshipped.and(Truth.MAYBE), shipped, "not shipped", deadline);
    doubt(shipped, after(arrival("ship", order), deadline));
  }

  private void lend(Sent loan) {
    Slice slice = new Slice("repaid", loan.key());
    TimeSpan deadline = loan.time().plus(SECOND);
    Truth broken = after(oracle.timeOf("repay", loan), deadline);
    for (Entry.Vanished source : vanished) {
      Truth savable =
          after(deadline, TimeSpan.at(source.stretch().earliestNs()))
              .and(after(loan.time(), TimeSpan.at(source.stretch().latestNs())).not());
      TimeSpan life = new TimeSpan(loan.time().earliestNs(), deadline.latestNs());
      if (savable == Truth.NO && oracle.bounds.around(life).overlaps(source.stretch())) {
        savable = Truth.MAYBE;
      }
      if (savable != Truth.NO) {
        doubt(slice, broken);
        broken = source.dismissed() ? broken : broken.and(savable.not());
      }
    }
    oracle.due(broken, slice, "not repaid", deadline);
  }

  private void dispatch(Sent parcel) {
    Slice slice = new Slice("delivered", parcel.key());
    TimeSpan deadline = parcel.time().plus(SECOND);
    Truth broken = after(oracle.timeOf("deliver", parcel), deadline);
    TimeSpan life =
        oracle.bounds.around(new TimeSpan(parcel.time().earliestNs(), deadline.latestNs()));
    if (overflows.stream().anyMatch(life::overlaps)) {
      livesInOverflows.put(slice, life);
      doubt(slice, oracle.wasLost("deliver", parcel) ? Truth.YES : broken);
      broken = broken.and(Truth.MAYBE);
    }
    Truth sure = oracle.bounds.later(oracle.timeOf("deliver", parcel), parcel.time(), SECOND);
    oracle.due(broken, sure == Truth.MAYBE, slice, "not delivered", deadline);
  }

  /** A post that could reach no node happens when it does reach one. */
  private TimeSpan happened(String type, Sent story) {
    TimeSpan own = oracle.timeOf(type, story);
    TimeSpan way =
        new TimeSpan(own.earliestNs(), Math.max(own.latestNs(), arrival(type, story).latestNs()));
    return cutOffs.stream().anyMatch(way::overlaps) ? way : own;
  }

  private TimeSpan arrival(String type, Sent story) {
    return arrivals.getOrDefault(type + story.key(), TimeSpan.NEVER);
  }

  /** Notes a slice that a gap may bear on, given whether it fails on the accepted events. */
  private void doubt(Slice slice, Truth fails) {
    if (fails != Truth.NO) {
      oracle.doubtful.add(slice);
    }
    if (fails == Truth.YES) {
      failing.add(slice);
    }
  }
}
