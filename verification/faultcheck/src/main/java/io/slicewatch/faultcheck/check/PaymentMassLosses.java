package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Entry.Sent;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The reported mass losses of holds and captures, as when a long outage keeps a small buffer full.
 * Their drops have no keys, so a failure of any hold that was live then may be only a suspect.
 *
 * <p>A report counts only if its stretch starts at a drop that the clients recorded. It must end at
 * one too, or where its source's buffer got room again, since drops with no record have no times.
 */
final class PaymentMassLosses {
  /** How long an instance of each rule can live. */
  private static final Map<String, Long> LONGEST_LIVES_NS =
      Map.of("settled", 10 * SECOND, "ends_with_account", 4 * SECOND);

  /**
   * One piece of a loss, for one rule.
   *
   * @param doubt its stretch, and the life of any instance that it could have started
   */
  private record Piece(ReceivedVerdict report, TimeSpan stretch, TimeSpan doubt) {
    boolean continues(Piece other) {
      return other.report.lostEvents() < report.lostEvents()
          && other.report.gapSource().equals(report.gapSource())
          && other.stretch.widened(SECOND).overlaps(stretch);
    }
  }

  private final List<Piece> pieces = new ArrayList<>();
  private final Map<String, TimeSpan> holds = new HashMap<>();
  private final WidestBounds bounds;
  private final Entry.Began began;
  private final List<Entry.Acknowledged> acknowledgements;

  PaymentMassLosses(List<Entry> history, WidestBounds bounds, List<ReceivedVerdict> verdicts) {
    this.bounds = bounds;
    began = only(Entry.Began.class, history).getFirst();
    acknowledgements = only(Entry.Acknowledged.class, history);
    List<Sent> drops = new ArrayList<>();
    for (Sent event : only(Sent.class, history)) {
      if (isHold(event)) {
        holds.put(event.key(), event.time());
      }
      if (event.lost() && (isHold(event) || event.type().equals("capture"))) {
        drops.add(event);
      }
    }
    for (ReceivedVerdict report : verdicts) {
      Long lifeNs = LONGEST_LIVES_NS.get(report.rule());
      if (lifeNs != null && report.key().isEmpty() && report.lostEvents() > 0) {
        addIfTrue(report, drops, lifeNs);
      }
    }
  }

  private void addIfTrue(ReceivedVerdict report, List<Sent> drops, long lifeNs) {
    TimeSpan stretch = report.stretch();
    List<Sent> within =
        drops.stream().filter(drop -> bounds.around(drop.time()).overlaps(stretch)).toList();
    if (hasDropAt(within, stretch.earliestNs())
        && (hasDropAt(within, stretch.latestNs()) || endsWithAWait(report, within))) {
      long afterNs = within.stream().anyMatch(PaymentMassLosses::isHold) ? lifeNs : 0;
      TimeSpan doubt = new TimeSpan(stretch.earliestNs(), stretch.latestNs() + afterNs);
      pieces.add(new Piece(report, stretch, doubt));
    }
  }

  private boolean hasDropAt(List<Sent> drops, long timeNs) {
    return drops.stream().anyMatch(drop -> bounds.around(drop.time()).contains(timeNs));
  }

  /**
   * Whether it ends where its source got an answer, for which it waited during one of the drops.
   */
  private boolean endsWithAWait(ReceivedVerdict report, List<Sent> drops) {
    return acknowledgements.stream()
        .filter(ack -> ack.source().equals(report.gapSource()))
        .map(ack -> began.inClusterTime(ack.sentMs(), ack.atMs()))
        .filter(wait ->
            bounds.around(TimeSpan.at(wait.latestNs())).contains(report.stretch().latestNs()))
        .anyMatch(wait -> drops.stream().anyMatch(drop -> drop.time().overlaps(wait)));
  }

  private static boolean isHold(Sent event) {
    return event.type().equals("hold");
  }

  boolean isReport(ReceivedVerdict verdict) {
    return pieces.stream().anyMatch(piece -> piece.report().equals(verdict));
  }

  /** Whether this drop lies in a reported stretch. */
  boolean standsFor(VerdictOracle.Drop drop) {
    return of(drop.slice().rule()).stream().anyMatch(p -> p.stretch().overlaps(drop.time()));
  }

  /**
   * How many of a rule's drops may have lost their keys. A piece gives the size of its loss so far,
   * so it adds only what it has beyond its source's piece just before.
   */
  long mostUnkeyed(String rule) {
    List<Piece> ofRule = of(rule);
    long unkeyed = 0;
    for (Piece piece : ofRule) {
      long before =
          ofRule.stream()
              .filter(piece::continues)
              .mapToLong(other -> other.report().lostEvents())
              .reduce(VerdictCheck.MOST_KEYED_DROPS, Math::max);
      unkeyed += Math.max(0, piece.report().lostEvents() - before);
    }
    return unkeyed;
  }

  /** Whether this is a suspect that blames a loss, which came between its hold and its failure. */
  boolean couldHaveSaved(ReceivedVerdict verdict) {
    List<Piece> ofRule = of(verdict.rule());
    TimeSpan hold = holds.get(verdict.key().substring(verdict.key().indexOf(' ') + 1));
    if (ofRule.isEmpty() || hold == null || !verdict.isSuspect() || !verdict.blames("overflow")) {
      return false;
    }
    TimeSpan life =
        new TimeSpan(
            bounds.around(hold).earliestNs(),
            bounds.around(TimeSpan.at(verdict.timeNs())).latestNs());
    return ofRule.stream().anyMatch(piece -> piece.doubt().overlaps(life));
  }

  private List<Piece> of(String rule) {
    return pieces.stream().filter(piece -> piece.report().rule().equals(rule)).toList();
  }
}
