package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import io.slicewatch.faultcheck.history.Timestamps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Holds each withdrawal to what its reason says that the cluster has learned. A withdrawal loses an
 * alert, so the history must have evidence for that time, those types and its keys.
 */
final class WithdrawalCheck {
  /** A known event's types are in brackets. */
  private static final Pattern NEWS =
      Pattern.compile(
          "(?:(?<keyed>\\()|may have emitted )(?<types>\\w+(?: or \\w+)*) (?:at|since|between)"
              + " (?<from>\\S+Z)(?: and (?<until>\\S+Z))?");

  private static final Set<String> POSTED = Set.of("quote", "order", "ship", "alarm");

  /** The rules that have a client which can be late, with their types. */
  private static final Map<String, Set<String>> TYPES =
      Map.of(
          "quoted", Set.of("quote", "order"),
          "shipped", Set.of("order", "ship"),
          "alarmed", Set.of("alarm"),
          "answered", Set.of("ask", "answer"),
          "repaid", Set.of("lend", "repay"),
          "delivered", Set.of("dispatch", "deliver"),
          "settled", Set.of("hold", "capture", "release"),
          "ends_with_account", Set.of("hold", "capture", "release", "close"));

  /** A gap starts at the last promise before its cause, which is at most this old. */
  private static final long PROMISE_NS = 5 * SECOND;

  /** A starved node may delay posts with no fault on record, but its gap is then no longer. */
  private static final long LONGEST_STALL_NS = 30 * SECOND;

  /** Events of these types may have been lost or held up in this stretch. */
  private record Cause(Set<String> types, TimeSpan time) {}

  private final List<Cause> causes = new ArrayList<>();
  private final List<Entry.Sent> events;
  private final PromiseResults findings;

  WithdrawalCheck(List<Entry> history, PromiseResults findings) {
    this.findings = findings;
    this.events = only(Entry.Sent.class, history);
    Entry.Began began = only(Entry.Began.class, history).getFirst();
    for (Entry entry : history) {
      switch (entry) {
        case Entry.Sent sent when sent.lost() -> add(Set.of(sent.type()), sent.time());
        case Entry.Stalled stall when stall.pastSourceWait() ->
            add(typesOf("answered"), new TimeSpan(stall.fromNs(), stall.untilNs()));
        case Entry.Vanished source -> add(typesOf("repaid"), source.stretch());
        case Entry.Overflowed drops -> add(typesOf("delivered"), drops.stretch());
        case Entry.Fault fault -> add(POSTED, began.inClusterTime(fault.fromMs(), fault.untilMs()));
        case Entry.ClientsCutOff cut ->
            add(POSTED, began.inClusterTime(cut.fromMs(), cut.untilMs()));
        case Entry.Suspended stop ->
            add(POSTED, began.inClusterTime(stop.fromMs(), stop.untilMs()));
        default -> {}
      }
    }
  }

  private void add(Set<String> types, TimeSpan time) {
    causes.add(new Cause(types, time.widened(PROMISE_NS)));
  }

  private static Set<String> typesOf(String rule) {
    return TYPES.getOrDefault(rule, Set.of());
  }

  /** Takes every verdict, by its ID. */
  void check(Map<String, ReceivedVerdict> verdicts) {
    Set<String> withdrawn = new HashSet<>();
    for (ReceivedVerdict verdict : verdicts.values()) {
      String id = verdict.withdraws();
      ReceivedVerdict violation = verdicts.get(id);
      if (!id.isEmpty()) {
        findings.require(
            Promise.STABLE_IDS,
            violation != null
                && violation.violation()
                && violation.slice().equals(verdict.slice())
                && withdrawn.add(id),
            () -> "a withdrawal of nothing, or a second one: " + verdict);
        findings.require(
            Promise.WITHDRAWALS_HAVE_EVIDENCE,
            hasEvidence(verdict),
            () -> "nothing in the history fits the time, types and keys of " + verdict.json());
      }
    }
  }

  private boolean hasEvidence(ReceivedVerdict withdrawal) {
    Matcher news = NEWS.matcher(withdrawal.reason());
    if (!news.find()) {
      return false;
    }
    long fromNs = Timestamps.parse(news.group("from"));
    List<String> types = new ArrayList<>(List.of(news.group("types").split(" or ", -1)));
    types.retainAll(typesOf(withdrawal.rule()));
    boolean isStall =
        POSTED.containsAll(types)
            && news.group("until") != null
            && Timestamps.parse(news.group("until")) - fromNs <= LONGEST_STALL_NS;
    return !types.isEmpty()
        && fromNs <= withdrawal.timeNs() + SECOND
        && (isStall || causes.stream().anyMatch(cause -> fits(cause, types, fromNs)))
        && (news.group("keyed") == null || hasEvent(withdrawal, types, fromNs));
  }

  private static boolean fits(Cause cause, Collection<String> types, long fromNs) {
    return cause.time.contains(fromNs) && types.stream().anyMatch(cause.types::contains);
  }

  /** Whether the withdrawal's slice had an event of these types by about that time. */
  private boolean hasEvent(ReceivedVerdict withdrawal, List<String> types, long fromNs) {
    List<String> keys = List.of(withdrawal.key().split(" ", -1));
    return events.stream()
        .filter(event -> types.contains(event.type()))
        .filter(event -> keys.contains(event.key().isEmpty() ? event.account() : event.key()))
        .anyMatch(event -> event.time().earliestNs() <= fromNs + 2 * SECOND);
  }
}
