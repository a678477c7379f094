package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.StepOrder;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.api.OpenViolations;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.Answer;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps alerts firing in every replica of an Alertmanager.
 *
 * <p>Alertmanager's success means only that it has the alert in memory. It notifies later, and
 * forgets in a restart. So an alert is sent again and again for its {@link AlertLifetime}, in which
 * Alertmanager answers. Only then does the cursor pass it, so that a new courier goes on with it
 * too.
 *
 * <p>Only new labels notify. So an alert that stands for many verdicts never changes once it has
 * fired: those that come soon after it are saved up for the next. It ends once all its violations
 * are withdrawn.
 *
 * <p>A firing alert carries no times. Alertmanager then counts by its own clock, whereas an end
 * from a slow clock of ours would make the alert arrive resolved.
 */
final class Alertmanager implements Receiver {
  /** Beyond this many firing alerts of one group, the next are spread over an alert's lifetime. */
  private static final int MANY_OF_A_GROUP = AlertLifetime.LEAST_REMINDERS;

  private static final int SINGLE_ALERTS_FOR_A_RULE = 10;

  /** Beyond this many firing alerts, a rule gets single ones only up to its own share. */
  private static final int MAX_SINGLE_ALERTS = 1000;

  private static final int SHARE_OF_A_RULE = 20;

  /** How many reminders apart a rule's grouped alerts of suspects or mass loss are. */
  private static final int REMINDERS_BETWEEN_DOUBTS = 6;

  /** With this many alerts refused in one reminder, it is taken to refuse all, and is spared. */
  private static final int MAX_REFUSALS = 20;

  /** What a resolution must match. */
  private record Violation(long slice, StepOrder step) {
    static Violation of(Verdict verdict) {
      return new Violation(OpenViolations.sliceOf(verdict), StepOrder.of(verdict));
    }
  }

  private static final class Alert {
    final Map<String, String> labels = new TreeMap<>();
    final Map<String, String> annotations = new TreeMap<>();
    final String id;
    final long from;

    /** In reminders. */
    int age;

    /** For an alert that stands for many verdicts: their subject and rule, and their number. */
    @Nullable String group;

    long verdicts;

    /** For the alert of one violation. */
    @Nullable Violation violation;

    /** Its violation is resolved, so it fires only until Alertmanager has notified of it. */
    boolean isResolved;

    /** For how many reminders it keeps the next of its group back. */
    int pause = 1;

    String rule = "";

    /** The page of the console that shows it. */
    String page = "cluster";

    Alert(String id, long from) {
      this.id = id;
      this.from = from;
    }

    String key() {
      return group == null ? id : id + " " + labels.get("until");
    }

    boolean isViolation() {
      return "violation".equals(labels.get("verdict"));
    }

    GroupedAlert asGrouped() {
      long until = Long.parseLong(labels.getOrDefault("until", ""));
      String owner = labels.getOrDefault("owner", "");
      return new GroupedAlert(rule, owner, labels.getOrDefault("severity", ""), id, from, until);
    }
  }

  private final String cluster;
  private final String console;
  private final JsonPoster poster;
  final AlertLifetime lifetime;
  private final FiredViolations violations;
  private final Map<String, Alert> firing = new LinkedHashMap<>();
  private final Map<String, Alert> lastOfGroups = new HashMap<>();
  private final Map<String, Alert> savedUp = new HashMap<>();
  private final List<Alert> ending = new ArrayList<>();
  private final Map<String, Alert> troubles = new TreeMap<>();

  /** Those that this node first saw with no leader. Only of those can it see the end. */
  private final Set<String> troublesOfAStandIn = new HashSet<>();

  private int remindersSinceStart;
  private long sentUpTo;

  Alertmanager(
      Destination destination,
      VerdictLog log,
      String cluster,
      String console,
      Predicate<VerdictBatch> isMuted,
      IntSupplier level) {
    this.violations = new FiredViolations(log, destination, isMuted, level);
    this.console = console;
    this.cluster = cluster;
    this.poster = new JsonPoster(destination, urlsOf(destination, "alerts"));
    this.lifetime = new AlertLifetime(poster, urlsOf(destination, "status"));
  }

  private static List<URI> urlsOf(Destination destination, String page) {
    return destination.urls().stream()
        .map(url ->
            URI.create(
                url.toString().replaceFirst("/*(/api/v2/alerts/?)?(?=[?#]|$)", "/api/v2/" + page)))
        .toList();
  }

  @Override
  public void send(Notification notification) throws PostFailure, InterruptedException {
    List<Alert> alerts = new ArrayList<>();
    notification.groups().forEach(group -> addAlerts(notification, group, alerts));
    notification.losses().forEach(loss -> alerts.add(alertFor(loss)));
    List<Verdict> withdrawals =
        notification.groups().stream()
            .flatMap(group -> group.verdicts().stream())
            .filter(verdict -> verdict.withdraws() != null)
            .toList();
    withdrawals.forEach(this::ended);
    List<Verdict> endings =
        notification.groups().stream()
            .flatMap(group -> group.verdicts().stream())
            .filter(Verdict::isEnding)
            .toList();
    endings.forEach(this::ended);
    List<Alert> due = alerts.stream().filter(alert -> !mustWait(alert)).toList();
    willFire(due);
    if (!withdrawals.isEmpty()) {
      endWithdrawnGroups();
    } else if (!endings.isEmpty()) {
      endResolved();
    }
    // The rest end with the next reminder, so that halving a notification makes it smaller.
    List<Alert> resolved =
        ending.subList(0, Math.min(withdrawals.size() + endings.size(), ending.size()));
    post(due, resolved);
    resolved.clear();
    alerts.stream().filter(this::mustWait).forEach(alert -> savedUp.put(alert.group, alert));
    due.forEach(this::fired);
  }

  /** What the courier before this one fired may still be firing, though this one never fired it. */
  @Override
  public void withdrawn(Verdict withdrawal, long from) {
    violations.withdrawn(withdrawal.rule().name(), from);
    String id = String.valueOf(withdrawal.withdraws());
    boolean mayHaveFired =
        violations.mayHaveOwnAlert(VerdictId.parse(id))
            || (remindersSinceStart < AlertLifetime.LEAST_REMINDERS
                && ending.size() < MAX_SINGLE_ALERTS);
    if (!endIfFiring(id) && mayHaveFired) {
      Alert alert = alertFor(Subject.VIOLATIONS, id, withdrawal, from);
      alert.labels.put("verdict", "violation");
      alert.annotations.put("summary", "Withdrawn: " + withdrawal.message());
      ending.add(alert);
    }
  }

  /** A person has seen what is acknowledged, and nobody need see what is withdrawn. */
  @Override
  public void ended(Verdict news) {
    Verdict.Acknowledgement given = news.acknowledgement();
    VerdictId named = given != null ? given.violation() : news.withdraws();
    if (named != null) {
      endIfFiring(named.toString());
      return;
    }
    long slice = OpenViolations.sliceOf(news);
    for (Alert alert : firing.values()) {
      Violation own = alert.violation;
      alert.isResolved |=
          own != null && own.slice == slice && own.step.isBefore(StepOrder.of(news));
    }
  }

  private void endResolved() {
    List<Alert> resolved = firing.values().stream().filter(alert -> alert.isResolved).toList();
    int leastAge = resolved.isEmpty() ? 0 : lifetime.remindersUntilNotified();
    resolved.stream()
        .filter(alert -> alert.age >= leastAge)
        .map(Alert::key)
        .forEach(this::endIfFiring);
  }

  private void willFire(List<Alert> alerts) {
    violations.willFire(
        alerts.stream()
            .filter(alert -> alert.group != null && alert.isViolation())
            .map(Alert::asGrouped)
            .toList(),
        singleViolations(alerts));
  }

  private void endWithdrawnGroups() throws InterruptedException {
    for (GroupedAlert group :
        violations.takeEnded(() -> singleViolations(firing.values()), toldUpTo(sentUpTo))) {
      if (!endIfFiring(group.key())) {
        Alert alert = newAlert(group.rule(), group.id(), sentUpTo);
        alert.labels.putAll(
            Map.of("verdict", "violation", "owner", group.owner(), "severity", group.severity()));
        alert.labels.put("team", TeamNames.teamOf(group.rule()));
        alert.labels.put("until", Long.toString(group.until()));
        alert.annotations.put("summary", "Withdrawn, or counted in a newer alert");
        ending.add(alert);
      }
    }
  }

  private static Set<VerdictId> singleViolations(Collection<Alert> alerts) {
    return alerts.stream()
        .filter(alert -> alert.group == null && alert.isViolation())
        .map(alert -> VerdictId.parse(alert.id))
        .collect(Collectors.toSet());
  }

  private boolean endIfFiring(String id) {
    Alert alert = firing.remove(id);
    if (alert != null && alert.violation != null) {
      violations.noteOver(VerdictId.parse(id));
    }
    return alert != null && ending.add(alert);
  }

  private boolean mustWait(Alert alert) {
    Alert last = lastOfGroups.get(alert.group);
    return last != null && last.age < last.pause;
  }

  private void fired(Alert alert) {
    firing.put(alert.key(), alert);
    if (alert.group != null) {
      if (firing.values().stream().filter(other -> Objects.equals(other.group, alert.group)).count()
          > MANY_OF_A_GROUP) {
        alert.pause = Math.max(alert.pause, lifetime.reminders() / MANY_OF_A_GROUP);
      }
      lastOfGroups.put(alert.group, alert);
      savedUp.remove(alert.group);
    }
  }

  @Override
  public void send(List<Trouble> present) throws PostFailure, InterruptedException {
    tell(present, _ -> true);
    troublesOfAStandIn.clear();
  }

  @Override
  public void standIn(List<Trouble> present) throws PostFailure, InterruptedException {
    present.stream()
        .map(Trouble::id)
        .filter(id -> !troubles.containsKey(id))
        .forEach(troublesOfAStandIn::add);
    tell(present, troublesOfAStandIn::contains);
    troublesOfAStandIn.retainAll(troubles.keySet());
  }

  private void tell(List<Trouble> present, Predicate<String> mayEnd)
      throws PostFailure, InterruptedException {
    Map<String, Alert> now = alertsFor(present);
    List<Alert> over =
        troubles.values().stream()
            .filter(old -> !now.containsKey(old.id) && mayEnd.test(old.id))
            .toList();
    if (!now.isEmpty() || !over.isEmpty()) {
      post(now.values(), over);
    }
    troubles.values().removeAll(over);
    troubles.putAll(now);
  }

  @Override
  public void test() throws PostFailure, InterruptedException {
    Alert alert = newAlert("SlicewatchTest", "test-" + System.currentTimeMillis(), 0);
    alert.annotations.put("summary", AlertText.TEST);
    post(List.of(alert), List.of());
  }

  /** This node may have to end them, should it take over before the other has. */
  @Override
  public void othersTellTroubles(List<Trouble> present) {
    troubles.values().removeIf(alert -> ++alert.age == AlertLifetime.LEAST_REMINDERS);
    troubles.putAll(alertsFor(present));
  }

  private Map<String, Alert> alertsFor(List<Trouble> present) {
    Map<String, Alert> alerts = new TreeMap<>();
    for (Trouble trouble : present) {
      Alert alert = newAlert("SlicewatchTrouble", trouble.id(), 0);
      alert.annotations.put("summary", trouble.summary());
      alert.annotations.put("command", Objects.requireNonNullElse(trouble.command(), ""));
      alerts.put(trouble.id(), alert);
    }
    return alerts;
  }

  @Override
  public void remind() throws PostFailure, InterruptedException {
    List<PostFailure> refusals = new ArrayList<>();
    if (repeat(List.copyOf(firing.values()), this::postFiring, refusals).isEmpty()
        && !refusals.isEmpty()) {
      // It has had none of them, so none gets older.
      throw refusals.getFirst();
    }
    remindersSinceStart = Math.min(remindersSinceStart + 1, AlertLifetime.LEAST_REMINDERS);
    lifetime.reminded(firing.values().stream().mapToInt(alert -> alert.age).max().orElse(0));
    firing.values().removeIf(alert -> ++alert.age >= lifetime.reminders());
    lastOfGroups.values().removeIf(alert -> !mustWait(alert));
    List<Alert> due = savedUp.values().stream().filter(alert -> !mustWait(alert)).toList();
    willFire(due);
    repeat(due, this::postFiring, refusals).forEach(this::fired);
    endWithdrawnGroups();
    endResolved();
    // An alert whose end is refused is no longer sent, and so ends by itself a little later.
    repeat(List.copyOf(ending), resolved -> post(List.of(), resolved), refusals);
    ending.clear();
    violations.reminded(lifetime.reminders());
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
  }

  @Override
  public boolean isOver(VerdictBatch violation) {
    return violations.isOver(violation);
  }

  @Override
  public void sentUpTo(long cursor) {
    sentUpTo = cursor;
  }

  @Override
  public long toldUpTo(long sent) {
    return earliest(savedUp.values(), sent);
  }

  @Override
  public long settledUpTo(long sent) {
    violations.store();
    return earliest(firing.values(), earliest(ending, toldUpTo(sent)));
  }

  private static long earliest(Collection<Alert> alerts, long cursor) {
    return alerts.stream().mapToLong(alert -> alert.from).reduce(cursor, Math::min);
  }

  private interface Call {
    void post(List<Alert> alerts) throws PostFailure, InterruptedException;
  }

  private void postFiring(List<Alert> alerts) throws PostFailure, InterruptedException {
    post(alerts, List.of());
  }

  /**
   * Posts alerts in as many parts as it takes, and returns those that were accepted. One that is
   * refused alone for what it holds is added to the refusals, and keeps back no other.
   */
  private static List<Alert> repeat(List<Alert> alerts, Call call, List<PostFailure> refusals)
      throws PostFailure, InterruptedException {
    try {
      if (!alerts.isEmpty()) {
        call.post(alerts);
      }
      return alerts;
    } catch (PostFailure failure) {
      if (!failure.blamesContent() || refusals.size() == MAX_REFUSALS) {
        throw failure;
      } else if (alerts.size() == 1) {
        refusals.add(failure);
        return List.of();
      }
      int half = alerts.size() / 2;
      List<Alert> accepted = new ArrayList<>(repeat(alerts.subList(0, half), call, refusals));
      accepted.addAll(repeat(alerts.subList(half, alerts.size()), call, refusals));
      return accepted;
    }
  }

  /** Turns a rule's verdicts into a few single alerts and at most one for all the rest. */
  private void addAlerts(Notification notification, Notification.Group group, List<Alert> alerts) {
    Subject subject = notification.subject();
    boolean isDoubt = subject == Subject.SUSPECTS || subject == Subject.MASS_LOSS;
    String rule = group.rule().name();
    long ownSingles =
        firing.values().stream().filter(one -> one.group == null && one.rule.equals(rule)).count();
    int singles =
        Math.clamp(
            Math.max(
                MAX_SINGLE_ALERTS - firing.size() - alerts.size(), SHARE_OF_A_RULE - ownSingles),
            0,
            isDoubt ? 0 : Math.min(SINGLE_ALERTS_FOR_A_RULE, group.verdicts().size()));
    for (Verdict verdict : group.verdicts().subList(0, singles)) {
      Alert alert = alertFor(subject, verdict.id().toString(), verdict, notification.from());
      String summary = verdict.message().isEmpty() ? verdict.reason() : verdict.message();
      Verdict.Acknowledgement given = verdict.acknowledgement();
      if (given != null) {
        summary = "Acknowledged: " + summary;
        alert.annotations.putAll(
            Map.of(
                "acknowledges",
                given.violation().toString(),
                "by",
                given.by(),
                "note",
                given.note()));
      }
      alert.annotations.put(
          "summary", verdict.withdraws() == null ? summary : "Withdrawn: " + summary);
      alert.violation = verdict.isViolation() ? Violation.of(verdict) : null;
      describe(verdict, alert);
      alert.page = AlertText.pageOf(verdict, notification.from());
      alerts.add(alert);
    }
    if (group.count() > singles) {
      Verdict first = group.verdicts().getFirst();
      Alert rest = groupFor(subject, first, notification.from());
      rest.verdicts += group.count() - singles;
      rest.annotations.put("count", Long.toString(rest.verdicts));
      rest.annotations.put("cursor", Long.toString(rest.from));
      rest.annotations.put(
          "summary", rest.verdicts + " " + plural(subject) + " of " + group.rule().name());
      rest.labels.put("until", Long.toString(notification.next()));
      if (isDoubt) {
        rest.pause = REMINDERS_BETWEEN_DOUBTS;
        describe(first, rest);
      }
      alerts.add(rest);
    }
  }

  /** A copy of what is saved up for the rule, so that a failed post leaves its count alone. */
  private Alert groupFor(Subject subject, Verdict first, long from) {
    String key = subject + " " + first.rule().name();
    Alert saved = savedUp.get(key);
    Alert alert =
        saved == null
            ? alertFor(subject, "more-after-" + first.id(), first, from)
            : alertFor(subject, saved.id, first, Math.min(from, saved.from));
    alert.group = key;
    alert.verdicts = saved == null ? 0 : saved.verdicts;
    return alert;
  }

  private static String plural(Subject subject) {
    return switch (subject) {
      case SUSPECTS -> "suspects";
      case MASS_LOSS -> "reports of mass loss";
      case WITHDRAWALS -> "more withdrawals";
      case ENDINGS -> "more endings";
      case VIOLATIONS, INCONCLUSIVE, UNDELIVERED -> "more verdicts";
    };
  }

  private static void describe(Verdict verdict, Alert alert) {
    alert.annotations.put("binding", Answer.JSON.writeValueAsString(verdict.binding()));
    alert.annotations.put("time", VerdictJson.time(verdict.timeNs()));
    alert.annotations.put("reason", verdict.reason());
    alert.annotations.put("withdraws", Objects.toString(verdict.withdraws(), ""));
  }

  private Alert alertFor(Subject subject, String id, Verdict verdict, long from) {
    Verdict.Rule rule = verdict.rule();
    String name =
        switch (subject) {
          case SUSPECTS -> "SlicewatchSuspects";
          case MASS_LOSS -> "SlicewatchMassLoss";
          case WITHDRAWALS -> "SlicewatchWithdrawal";
          case ENDINGS -> "SlicewatchEnding";
          case VIOLATIONS, INCONCLUSIVE, UNDELIVERED -> rule.name();
        };
    Alert alert = newAlert(name, id, from);
    alert.rule = rule.name();
    alert.labels.put("rule", name.equals(rule.name()) ? "" : rule.name());
    alert.labels.put("verdict", verdict.kind().word());
    alert.labels.put("owner", rule.owner());
    alert.labels.put("team", TeamNames.teamOf(rule.name()));
    alert.labels.put("severity", rule.severity());
    alert.page = AlertText.pageOf(rule);
    alert.annotations.put("runbook_url", rule.runbook());
    return alert;
  }

  /** It holds the cursor at its end, or a new courier would meet the same loss again. */
  private Alert alertFor(Notification.Loss loss) {
    String id = Objects.requireNonNullElse(loss.id(), "from-" + loss.from());
    Alert alert = newAlert("SlicewatchUndelivered", loss.cause() + "-" + id, loss.next());
    alert.annotations.put("summary", loss.summary());
    alert.annotations.put("cursor", Long.toString(loss.from()));
    return alert;
  }

  private Alert newAlert(String name, String id, long from) {
    Alert alert = new Alert(id, from);
    alert.labels.putAll(Map.of("alertname", name, "id", id, "cluster", cluster));
    return alert;
  }

  private void post(Collection<Alert> fired, Collection<Alert> resolved)
      throws PostFailure, InterruptedException {
    List<Map<String, Object>> body = new ArrayList<>();
    fired.forEach(alert -> body.add(json(alert)));
    for (Alert alert : resolved) {
      Map<String, Object> ended = json(alert);
      ended.put("endsAt", poster.receiversTime().toString());
      body.add(ended);
    }
    poster.post(Map.of(), Answer.JSON.writeValueAsBytes(body));
  }

  private Map<String, Object> json(Alert alert) {
    return new TreeMap<>(
        Map.of(
            "labels",
            given(alert.labels),
            "annotations",
            given(alert.annotations),
            "generatorURL",
            AlertText.link(console, alert.page)));
  }

  private static Map<String, String> given(Map<String, String> texts) {
    Map<String, String> given = new TreeMap<>(texts);
    given.values().removeIf(String::isEmpty);
    return given;
  }
}
