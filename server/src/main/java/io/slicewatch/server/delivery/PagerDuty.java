package io.slicewatch.server.delivery;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.delivery.PagedViolations.Action;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Triggers, acknowledges and resolves alerts through PagerDuty's Events API, version 2.
 *
 * <p>That takes one alert a call, and 120 calls a minute. So only a rule's first few violations get
 * alerts of their own, which end with them. The others share one for each ten minutes. Every
 * alert's key is made from its verdicts, so a call may be repeated, by any courier.
 *
 * <p>Endings, suspects and mass loss are put off, and told a few at a time between notifications.
 * So are a rule's later violations, if many rules fail at once. So a violation waits for few of
 * their calls, however many there are.
 *
 * <p>A trigger opens a resolved alert again, and a courier that was paused may make one after its
 * successor has resolved that. So each is made only after the log has shown that this courier still
 * serves, and the last is checked when it steps down. An ending is stored before it is told.
 */
final class PagerDuty implements Receiver {
  private static final int SINGLES_AT_ONCE = 10;
  private static final Duration BETWEEN_SINGLES = Duration.ofSeconds(30);
  private static final long GROUP_NS = Duration.ofMinutes(10).toNanos();
  private static final int PUT_OFF_CALLS_A_TURN = 2;

  /** They take over a day. */
  private static final int MOST_TRIES_TO_END_AGAIN = 10_000;

  private static final int MOST_TROUBLES = 20;
  private static final String STAND_INS_KEY = "trouble-no-leader";
  private static final int SUMMARY_CHARS = 1024;
  private static final int MOST_EXAMPLES = 10;
  private static final Set<String> SEVERITIES = Set.of("critical", "error", "warning", "info");
  private static final Map<Integer, String> ADVICE = Map.of(400, "Is the integration key right?");

  /** An alert, and the console's page for it. */
  private record Trigger(String key, Map<String, Object> payload, String page, String runbook) {}

  /** Verdicts of one rule and subject that share an alert, the first of them at a cursor. */
  private record Shared(Subject subject, long from, long count, List<Verdict> examples) {
    String key() {
      Verdict latest = examples.getLast();
      String rule = latest.rule().name();
      return "%s-%s-%08x-%d"
          .formatted(
              subject.word(),
              AlertText.cut(rule, 100),
              rule.hashCode(),
              latest.timeNs() / GROUP_NS);
    }

    Shared and(Shared later) {
      return new Shared(subject, Math.min(from, later.from), count + later.count, later.examples);
    }
  }

  private final Destination destination;
  private final Supplier<PagedViolations> stored;
  private final String cluster;
  private final String console;
  private final JsonPoster poster;

  /** At most 110 in any minute. */
  private final CallBudget calls = new CallBudget(10, Duration.ofMillis(600), System.nanoTime());

  private final Map<String, CallBudget> singlesByRule = new HashMap<>();

  private final PagedViolations paged;

  /** What has been put off, in turn: doubts by subject and rule, and violations one by one. */
  private final SequencedMap<String, Shared> putOff = new LinkedHashMap<>();

  private boolean isTurnOfTriggers;

  /** The last violation that was triggered, and whether that call may still be on its way. */
  private @Nullable VerdictId lastTriggered;

  private boolean isTriggering;

  /** The last notification, and the keys of its shared alerts that a retry need not repeat. */
  private @Nullable Notification last;

  private final Set<String> triggeredForLast = new HashSet<>();

  /** The troubles that any node may have triggered, and those of them that this one has. */
  private final SequencedSet<String> openTroubles = new LinkedHashSet<>();

  private final Set<String> toldTroubles = new HashSet<>();
  final StoredTroubles storedTroubles;

  /**
   * The troubles that this node has told as a stand-in, and whether any node may have told some.
   */
  private List<String> toldAsAStandIn = List.of();

  private boolean mayHaveStandIn = true;

  PagerDuty(
      Destination destination, VerdictLog log, String cluster, String console, IntSupplier level) {
    this.destination = destination;
    this.stored = () -> new PagedViolations(log, destination.name(), level);
    this.paged = stored.get();
    this.storedTroubles = new StoredTroubles(log, destination.name(), level);
    this.cluster = cluster;
    this.console = console;
    this.poster = new JsonPoster(destination, destination.urls());
  }

  @Override
  public void takeOver() {
    paged.load();
  }

  @Override
  public void stepDown() {
    VerdictId violation = lastTriggered;
    if (violation != null) {
      Duration wait = isTriggering ? JsonPoster.PATIENCE : Duration.ZERO;
      Thread.startVirtualThread(() -> endAgainIfOver(violation, wait));
    }
  }

  private void endAgainIfOver(VerdictId violation, Duration firstWait) {
    for (int failures = 0; failures < MOST_TRIES_TO_END_AGAIN; ) {
      try {
        Thread.sleep(failures == 0 ? firstWait : Pacing.backOff(failures));
        PagedViolations successors = stored.get();
        successors.load();
        Action ending = successors.endingOf(violation);
        if (ending != null) {
          postAtOnce(ending, violation.toString(), Map.of());
        }
        return;
      } catch (HttpFailure | PostFailure away) {
        failures++;
      } catch (InterruptedException stopped) {
        return;
      }
    }
  }

  @Override
  public void withdrawn(Verdict withdrawal, long from) {
    ended(withdrawal);
  }

  @Override
  public void ended(Verdict news) {
    paged.end(news);
  }

  @Override
  public void send(Notification notification) throws PostFailure, InterruptedException {
    if (!notification.equals(last)) {
      last = notification;
      triggeredForLast.clear();
    }
    for (Notification.Loss loss : notification.losses()) {
      String key = loss.cause() + "-" + Objects.requireNonNullElse(loss.id(), loss.from());
      triggerOnce(aboutCluster(key, "Slicewatch could not deliver here: " + loss.summary(), ""));
    }
    Subject subject = notification.subject();
    // With many rules at once, each gets its first page before any gets its tenth.
    int mostAtOnce = Math.max(1, 2 * SINGLES_AT_ONCE / Math.max(1, notification.groups().size()));
    for (Notification.Group group : notification.groups()) {
      if (subject == Subject.SUSPECTS || subject == Subject.MASS_LOSS) {
        List<Verdict> examples =
            group.verdicts().reversed().stream()
                .limit(MOST_EXAMPLES)
                .map(Verdict::withoutEvidence)
                .toList()
                .reversed();
        Shared shared = new Shared(subject, notification.from(), group.count(), examples);
        putOff.merge(subject + " " + group.rule().name(), shared, Shared::and);
      } else if (!subject.followsViolation()) {
        triggerFor(notification, group, mostAtOnce);
      }
    }
  }

  @Override
  public boolean hasPutOffCalls() {
    return !putOff.isEmpty() || paged.due() != null;
  }

  /** A call that fails goes to the back, so that it keeps no other from being made. */
  @Override
  public void makePutOffCalls() throws PostFailure, InterruptedException {
    for (int made = 0; made < PUT_OFF_CALLS_A_TURN && hasPutOffCalls(); made++) {
      PagedViolations.Due due = paged.due();
      isTurnOfTriggers = !isTurnOfTriggers;
      if (due == null || (isTurnOfTriggers && !putOff.isEmpty())) {
        Map.Entry<String, Shared> first = putOff.firstEntry();
        putOff.putLast(first.getKey(), first.getValue());
        Shared next = first.getValue();
        if (next.subject == Subject.VIOLATIONS) {
          triggerSingle(next.examples.getFirst(), next.from);
        } else {
          trigger(alertFor(next));
        }
        putOff.remove(first.getKey());
      } else {
        paged.tried(due.violation());
        paged.store();
        post(due.action(), due.violation().toString());
        paged.told(due.violation(), due.action());
      }
    }
  }

  @Override
  public long toldUpTo(long sent) {
    return putOff.values().stream().mapToLong(Shared::from).reduce(sent, Math::min);
  }

  @Override
  public long settledUpTo(long sent) {
    // The cursor may then pass endings that are still to be told.
    paged.store();
    return toldUpTo(sent);
  }

  private void triggerFor(Notification notification, Notification.Group group, int mostAtOnce)
      throws PostFailure, InterruptedException {
    Subject subject = notification.subject();
    List<Verdict> singles = new ArrayList<>();
    List<Verdict> others = new ArrayList<>();
    for (Verdict verdict : group.verdicts()) {
      boolean hasRoom = singles.size() < mostAtOnce || paged.hasRoom(verdict.timeNs() - GROUP_NS);
      boolean isSingle =
          subject == Subject.VIOLATIONS && (paged.has(verdict.id()) || (hasRoom && admit(verdict)));
      (isSingle ? singles : others).add(verdict);
    }
    for (int index = 0; index < singles.size(); index++) {
      Verdict violation = singles.get(index);
      if (index < mostAtOnce) {
        triggerSingle(violation, notification.from());
      } else {
        List<Verdict> alone = List.of(violation.withoutEvidence());
        putOff.putIfAbsent(
            violation.id().toString(), new Shared(subject, notification.from(), 1, alone));
      }
    }
    if (group.count() > singles.size()) {
      List<Verdict> examples = others.isEmpty() ? singles : others;
      long count = group.count() - singles.size();
      triggerOnce(alertFor(new Shared(subject, notification.from(), count, examples)));
    }
  }

  private void triggerSingle(Verdict violation, long from)
      throws PostFailure, InterruptedException {
    if (paged.needsTrigger(violation.id())) {
      calls.awaitTurn();
      paged.confirm();
      lastTriggered = violation.id();
      isTriggering = true;
      triggerAtOnce(single(violation, from));
      isTriggering = false;
      paged.told(violation.id(), Action.TRIGGER);
    }
  }

  /** Gives a violation an alert of its own, unless its rule has had too many lately. */
  private boolean admit(Verdict violation) {
    long nowNanos = System.nanoTime();
    CallBudget budget =
        singlesByRule.computeIfAbsent(
            violation.rule().name(),
            _ -> new CallBudget(SINGLES_AT_ONCE, BETWEEN_SINGLES, nowNanos));
    if (budget.waitAt(nowNanos).isPositive()) {
      return false;
    }
    budget.spend(nowNanos);
    paged.add(violation);
    return true;
  }

  private Trigger single(Verdict violation, long from) {
    Verdict.Rule rule = violation.rule();
    Map<String, Object> details =
        Map.of("id", violation.id().toString(), "binding", violation.binding());
    String summary = rule.name() + ": " + AlertText.line(violation);
    return new Trigger(
        violation.id().toString(),
        payload(Subject.VIOLATIONS, violation, summary, details),
        AlertText.pageOf(violation, from),
        rule.runbook());
  }

  /**
   * PagerDuty adds each further trigger to the alert's log, or opens it again if it is resolved.
   */
  private Trigger alertFor(Shared shared) {
    Subject subject = shared.subject;
    long count = shared.count;
    List<Verdict> examples = shared.examples;
    Verdict latest = examples.getLast();
    String rule = latest.rule().name();
    Map<String, Object> details =
        Map.of(
            "count",
            count,
            "cursor",
            shared.from,
            "examples",
            examples.stream()
                .limit(MOST_EXAMPLES)
                .map(verdict -> AlertText.cut(AlertText.line(verdict), SUMMARY_CHARS))
                .toList());
    String summary = AlertText.counted(subject, count, rule) + ", and any that follow soon";
    return new Trigger(
        shared.key(),
        payload(subject, latest, summary, details),
        AlertText.pageOf(latest.rule()),
        latest.rule().runbook());
  }

  private Map<String, Object> payload(
      Subject subject, Verdict verdict, String summary, Map<String, Object> details) {
    Verdict.Rule rule = verdict.rule();
    String stated = rule.severity().toLowerCase(Locale.ROOT);
    String severity = SEVERITIES.contains(stated) ? stated : "error";
    boolean isToned = subject != Subject.VIOLATIONS && !severity.equals("info");
    Map<String, Object> payload = payload(summary, isToned ? "warning" : severity, details);
    payload.put("timestamp", VerdictJson.time(verdict.timeNs() / 1_000_000 * 1_000_000));
    payload.put("component", rule.name());
    payload.put("class", subject.word());
    if (!rule.owner().isEmpty()) {
      payload.put("group", rule.owner());
    }
    return payload;
  }

  private Map<String, Object> payload(String summary, String severity, Map<String, ?> details) {
    Map<String, Object> payload = new TreeMap<>();
    payload.put("summary", AlertText.cut(summary, SUMMARY_CHARS));
    payload.put("source", "slicewatch-" + cluster);
    payload.put("severity", severity);
    payload.put("custom_details", details);
    return payload;
  }

  private Trigger aboutCluster(String key, String summary, String command) {
    Map<String, String> details = command.isEmpty() ? Map.of() : Map.of("command", command);
    return new Trigger(key, payload(summary, "error", details), "cluster", "");
  }

  @Override
  public void send(List<Trouble> all) throws PostFailure, InterruptedException {
    Set<String> present = new HashSet<>();
    for (Trouble trouble : listed(all)) {
      present.add(trouble.id());
      openTroubles.add(trouble.id());
      if (!toldTroubles.contains(trouble.id())) {
        String command = Objects.requireNonNullElse(trouble.command(), "");
        trigger(aboutCluster("trouble-" + trouble.id(), trouble.summary(), command));
        toldTroubles.add(trouble.id());
      }
    }
    storedTroubles.share(openTroubles);
    for (String id : List.copyOf(openTroubles)) {
      if (!present.contains(id)) {
        post(Action.RESOLVE, "trouble-" + id);
        openTroubles.remove(id);
        toldTroubles.remove(id);
        // That may have been a node that was cut off, and then ended with its alert open.
        mayHaveStandIn = true;
      }
    }
    if (mayHaveStandIn) {
      endStandInsAlert();
    }
  }

  /** All stand-ins share one alert, so that a leader can end it without having heard from them. */
  @Override
  public void standIn(List<Trouble> all) throws PostFailure, InterruptedException {
    List<String> ids = all.stream().map(Trouble::id).toList();
    if (all.isEmpty()) {
      endStandInsAlert();
    } else if (!ids.equals(toldAsAStandIn)) {
      mayHaveStandIn = true;
      List<String> texts = listed(all).stream().map(Trouble::summary).toList();
      String summary = "A node of Slicewatch has no leader: " + String.join("; ", texts);
      Map<String, ?> details = Map.of("troubles", texts, "command", "slicewatch status");
      trigger(new Trigger(STAND_INS_KEY, payload(summary, "error", details), "cluster", ""));
      toldAsAStandIn = ids;
    }
  }

  private void endStandInsAlert() throws PostFailure, InterruptedException {
    post(Action.RESOLVE, STAND_INS_KEY);
    toldAsAStandIn = List.of();
    mayHaveStandIn = false;
  }

  private static List<Trouble> listed(List<Trouble> all) {
    List<Trouble> listed = new ArrayList<>(all.subList(0, Math.min(all.size(), MOST_TROUBLES)));
    if (all.size() > MOST_TROUBLES) {
      listed.add(Trouble.of((all.size() - MOST_TROUBLES) + " more troubles", "slicewatch status"));
    }
    return listed;
  }

  /** This node may have to resolve them, should it take over before the other has. */
  @Override
  public void othersTellTroubles(List<Trouble> present) {
    toldTroubles.clear();
    toldAsAStandIn = List.of();
    mayHaveStandIn = true;
    listed(present).forEach(trouble -> openTroubles.addLast(trouble.id()));
    while (openTroubles.size() > 2 * MOST_TROUBLES) {
      openTroubles.removeFirst();
    }
  }

  @Override
  public void test() throws PostFailure, InterruptedException {
    trigger(aboutCluster("test-" + System.currentTimeMillis(), AlertText.TEST, ""));
  }

  private void triggerOnce(Trigger alert) throws PostFailure, InterruptedException {
    if (!triggeredForLast.contains(alert.key)) {
      trigger(alert);
      triggeredForLast.add(alert.key);
    }
  }

  private void trigger(Trigger alert) throws PostFailure, InterruptedException {
    calls.awaitTurn();
    triggerAtOnce(alert);
  }

  private void triggerAtOnce(Trigger alert) throws PostFailure, InterruptedException {
    List<Map<String, String>> links =
        alert.runbook.isEmpty()
            ? List.of()
            : List.of(Map.of("href", alert.runbook, "text", "Runbook"));
    String page = AlertText.link(console, alert.page);
    postAtOnce(
        Action.TRIGGER,
        alert.key,
        Map.of(
            "payload", alert.payload, "client", "Slicewatch", "client_url", page, "links", links));
  }

  private void post(Action ending, String key) throws PostFailure, InterruptedException {
    calls.awaitTurn();
    postAtOnce(ending, key, Map.of());
  }

  private void postAtOnce(Action action, String key, Map<String, Object> more)
      throws PostFailure, InterruptedException {
    Map<String, Object> event = new TreeMap<>(more);
    event.put("routing_key", Objects.requireNonNull(destination.secret()));
    event.put("event_action", action.name().toLowerCase(Locale.ROOT));
    event.put("dedup_key", cluster + "-" + key);
    try {
      poster.post(Map.of(), Answer.JSON.writeValueAsBytes(event));
    } catch (PostFailure failure) {
      throw failure.explainedBy(ADVICE);
    }
  }
}
