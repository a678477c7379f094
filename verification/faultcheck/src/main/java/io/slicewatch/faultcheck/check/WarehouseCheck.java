package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the verdicts of the rules that are fed from a log file, and what the pager made of them.
 */
final class WarehouseCheck {
  static final Set<String> RULES = Set.of("scans", "boxed_once");

  private static final long DEADLINE_NS = 5 * SECOND;

  /** The most that two times can be wrong together. */
  private static final long ERROR_NS = 2 * SECOND;

  /** An agent that is away for longer may outlast the source wait, with its delay. */
  private static final long BRIEF_MS = 8000;

  private final List<Entry> history;
  private final PromiseResults findings;
  private final Map<String, Long> waitsNs = new HashMap<>();

  WarehouseCheck(List<Entry> history, PromiseResults findings) {
    this.history = history;
    this.findings = findings;
    only(Entry.Boxed.class, history).forEach(box -> waitsNs.put(box.item(), box.waitedNs()));
  }

  void check(Collection<ReceivedVerdict> all) {
    if (waitsNs.isEmpty()) {
      return;
    }
    Entry.Began began = only(Entry.Began.class, history).getFirst();
    List<ReceivedVerdict> ours =
        all.stream()
            .filter(v -> RULES.contains(v.rule()) && v.key().startsWith(began.run()))
            .toList();
    List<ReceivedVerdict> violations = ours.stream().filter(ReceivedVerdict::violation).toList();
    checkVerdicts(ours);
    checkPager(violations);
    checkHeard("Slack", only(Entry.Chatted.class, history), violations);
  }

  /** Only a violation that was merely counted may go unnamed. */
  private void checkHeard(String who, List<Entry.Chatted> calls, List<ReceivedVerdict> violations) {
    Set<String> named = calls.stream().flatMap(c -> c.items().stream()).collect(Collectors.toSet());
    long counted = calls.stream().mapToLong(call -> call.count() - call.items().size()).sum();
    List<String> unnamed =
        violations.stream().map(ReceivedVerdict::key).filter(key -> !named.contains(key)).toList();
    findings.require(
        Promise.WEBHOOKS_ARE_NOTIFIED,
        unnamed.size() <= counted,
        () -> who + " heard of only " + counted + " of " + unnamed);
  }

  private void checkVerdicts(List<ReceivedVerdict> verdicts) {
    boolean mayBeSilent =
        !only(Entry.ClientsCutOff.class, history).isEmpty()
            || only(Entry.AgentAway.class, history).stream().anyMatch(a -> a.forMs() > BRIEF_MS);
    Set<String> reported = new HashSet<>();
    for (ReceivedVerdict verdict : verdicts) {
      boolean mayFail = waitsNs.getOrDefault(verdict.key(), 0L) > DEADLINE_NS - ERROR_NS;
      if (verdict.violation()) {
        findings.require(
            Promise.EXACTLY_ONCE_IN_ORDER, verdict.rule().equals("scans"), verdict::toString);
        findings.require(Promise.NO_FALSE_ALERT, mayFail, verdict::toString);
      } else {
        findings.require(
            Promise.NO_NEEDLESS_DOUBT,
            (mayBeSilent && (verdict.blames("silent") || verdict.blames("late")))
                || verdict.blames("clock")
                || (mayFail && verdict.isRace()),
            verdict::toString);
      }
      if (verdict.violation() || verdict.isSuspect()) {
        reported.add(verdict.key());
      }
    }
    waitsNs.forEach((item, waitedNs) ->
        findings.require(
            Promise.NO_LOST_ALERT,
            waitedNs < DEADLINE_NS + ERROR_NS || reported.contains(item),
            () -> "no verdict for " + item));
  }

  /** An alert of one violation is left open just if its item was never scanned. */
  private void checkPager(List<ReceivedVerdict> violations) {
    Map<String, String> itemsById =
        violations.stream().collect(Collectors.toMap(ReceivedVerdict::id, ReceivedVerdict::key));
    Map<String, String> lastActions = new HashMap<>();
    List<Entry.Chatted> triggers = new ArrayList<>();
    for (Entry.Paged page : only(Entry.Paged.class, history)) {
      boolean isSingle = !page.key().contains("-");
      if (page.action().equals("trigger") && (isSingle || page.key().startsWith("violations-"))) {
        triggers.add(new Entry.Chatted(page.count(), page.items()));
      }
      if (isSingle) {
        lastActions.put(page.key(), page.action());
      }
    }
    lastActions.forEach((id, action) -> {
      String item = itemsById.get(id);
      boolean isOpen = waitsNs.getOrDefault(item, Long.MAX_VALUE) == Long.MAX_VALUE;
      findings.require(
          Promise.WEBHOOKS_ARE_NOTIFIED,
          item != null && action.equals(isOpen ? "trigger" : "resolve"),
          () -> "the pager's last call for " + item + ", id " + id + ", was " + action);
    });
    checkHeard("the pager", triggers, violations);
  }
}
