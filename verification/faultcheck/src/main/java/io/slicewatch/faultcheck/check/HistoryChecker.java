package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;

import io.slicewatch.faultcheck.history.Entry;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Checks a history against every {@link Promise}. It knows nothing but the history. */
public final class HistoryChecker {
  private final List<Entry> history;
  private final PromiseResults findings = new PromiseResults();

  /** Every verdict that any reader got, by ID. */
  private final Map<String, ReceivedVerdict> verdicts = new LinkedHashMap<>();

  private final List<ReceivedVerdict> lines;

  private HistoryChecker(List<Entry> history) {
    this.history = history;
    lines = ReceivedVerdict.byLine(history);
  }

  public static PromiseResults check(List<Entry> history) {
    HistoryChecker checker = new HistoryChecker(history);
    checker.checkReaders();
    Collection<ReceivedVerdict> all = checker.verdicts.values();
    new VerdictCheck(history, checker.findings)
        .check(
            all.stream()
                .filter(v -> !RequestCheck.RULES.contains(v.rule()))
                .filter(v -> !WarehouseCheck.RULES.contains(v.rule()))
                .toList());
    new WarehouseCheck(history, checker.findings).check(all);
    new RequestCheck(history, checker.findings).check(all);
    ProgressCheck.check(history, checker.findings);
    new WithdrawalCheck(history, checker.findings).check(checker.verdicts);
    checker.checkWebhook();
    checker.checkEmitters();
    checker.checkPosts();
    checker.checkFaults();
    return checker.findings;
  }

  /** Checks a history, prints its timings and findings, and returns whether it passed. */
  public static boolean report(List<Entry> history, PrintStream out) {
    PromiseResults findings = check(history);
    out.println(Timings.report(history));
    out.print(findings);
    out.println(findings.broken().isEmpty() ? "PASSED" : "FAILED " + findings.broken());
    return findings.broken().isEmpty();
  }

  private void checkReaders() {
    Map<String, List<String>> followed = new HashMap<>();
    for (Entry.Seen seen : only(Entry.Seen.class, history)) {
      followed.computeIfAbsent(seen.follower(), _ -> new ArrayList<>()).add(read(seen.line()));
    }
    Map<String, List<String>> listed = new LinkedHashMap<>();
    for (Entry.Listed list : only(Entry.Listed.class, history)) {
      listed.put(list.reader(), list.lines().stream().map(this::read).toList());
    }
    findings.require(Promise.COMPLETE_LISTS, !listed.isEmpty(), () -> "no list could be read");
    listed.forEach((reader, ids) -> {
      Set<String> stored = Set.copyOf(ids);
      findings.require(
          Promise.SAME_LOG_EVERYWHERE,
          stored.size() == ids.size(),
          () -> reader + " listed a verdict twice");
      verdicts.forEach((id, verdict) ->
          findings.require(
              Promise.NEVER_WITHDRAWN,
              stored.contains(id),
              () -> reader + " does not list " + verdict));
      followed.forEach((follower, got) ->
          findings.require(
              Promise.SAME_LOG_EVERYWHERE,
              follower.equals(Entry.Seen.AHEAD) ? sorted(got).equals(sorted(ids)) : got.equals(ids),
              () ->
                  "%s got %d verdicts and %s listed %d, the same only up to number %d"
                      .formatted(follower, got.size(), reader, ids.size(), shared(got, ids))));
    });
    for (Entry.LogEnd end : only(Entry.LogEnd.class, history)) {
      findings.require(Promise.COMPLETE_LISTS, end.end() >= end.read(), end::toString);
    }
  }

  private static List<String> sorted(List<String> ids) {
    return ids.stream().sorted().toList();
  }

  private static int shared(List<String> one, List<String> other) {
    int length = 0;
    while (length < Math.min(one.size(), other.size())
        && one.get(length).equals(other.get(length))) {
      length++;
    }
    return length;
  }

  private String read(int line) {
    ReceivedVerdict verdict = lines.get(line);
    ReceivedVerdict before = verdicts.putIfAbsent(verdict.id(), verdict);
    if (before != null) {
      findings.require(
          Promise.STABLE_IDS,
          before.sameAs(verdict),
          () -> "one ID for " + before.json() + " and " + verdict.json());
    }
    return verdict.id();
  }

  private void checkWebhook() {
    checkTopic(
        only(Entry.Notified.class, history).stream().flatMap(n -> n.ids().stream()),
        ReceivedVerdict::violation);
    checkTopic(
        only(Entry.NotifiedOfSuspects.class, history).stream().flatMap(n -> n.ids().stream()),
        ReceivedVerdict::isSuspect);
  }

  private void checkTopic(Stream<String> ids, Predicate<ReceivedVerdict> isOfTopic) {
    Set<String> notified = ids.collect(Collectors.toSet());
    for (ReceivedVerdict verdict : verdicts.values()) {
      boolean wanted = isOfTopic.test(verdict) && Entry.Notified.RULES.contains(verdict.rule());
      if (wanted || notified.contains(verdict.id())) {
        findings.require(
            Promise.WEBHOOKS_ARE_NOTIFIED,
            wanted && notified.contains(verdict.id()),
            () -> (wanted ? "no notification of " : "an unwanted notification of ") + verdict);
      }
    }
    for (String id : notified) {
      findings.require(
          Promise.NEVER_WITHDRAWN, verdicts.containsKey(id), () -> "only the webhook got " + id);
    }
  }

  private void checkEmitters() {
    boolean silence =
        only(Entry.Stalled.class, history).stream().anyMatch(Entry.Stalled::pastSourceWait);
    for (Entry.Closed closed : only(Entry.Closed.class, history)) {
      long excused = silence && closed.source().endsWith("straggler") ? closed.refused() : 0;
      findings.require(
          Promise.EVERYTHING_IS_ACCEPTED,
          !closed.delivery().equals("PENDING") && closed.accepted() + excused == closed.buffered(),
          closed::toString);
    }
  }

  private void checkPosts() {
    for (Entry.Posted post : only(Entry.Posted.class, history)) {
      switch (post.status()) {
        case 0 -> {}
        case 200 -> {
          long repeated = JsonMapper.shared().readTree(post.body()).path("repeated").asLong();
          if (post.again()) {
            findings.require(Promise.RETRIES_ARE_SAFE, repeated == post.events(), post::toString);
          }
        }
        case 429, 503 ->
            findings.require(Promise.REFUSALS_ARE_EXPLICIT, post.retryAfter(), post::toString);
        // The cluster has forgotten events that it had acknowledged.
        case 409 -> findings.require(Promise.RETRIES_ARE_SAFE, false, post::toString);
        default -> findings.require(Promise.EVERYTHING_IS_ACCEPTED, false, post::toString);
      }
    }
  }

  private void checkFaults() {
    List<Entry.Acknowledged> acknowledgements = Timings.acknowledgements(history);
    for (Entry.Fault fault : only(Entry.Fault.class, history)) {
      if (fault.alone()) {
        List<Entry.Acknowledged> within =
            acknowledgements.stream()
                .filter(ack -> ack.sentMs() > fault.fromMs() && ack.atMs() < fault.untilMs())
                .toList();
        findings.require(
            Promise.TWO_NODES_TO_ACCEPT,
            within.isEmpty(),
            () -> within.getFirst() + " in " + fault);
      }
    }
    for (Entry.Digests digests : only(Entry.Digests.class, history)) {
      findings.require(Promise.TWINS_AGREE, digests.mismatches() == 0, digests::toString);
    }
    String stuck =
        only(Entry.Stuck.class, history).stream()
            .map(Entry.Stuck::what)
            .collect(Collectors.joining("\n    "));
    findings.require(Promise.RECOVERS_UNAIDED, stuck.isEmpty(), () -> stuck);
    findings.require(
        Promise.RECOVERS_UNAIDED,
        !only(Entry.Ended.class, history).isEmpty(),
        () -> "the history is cut short");
  }
}
