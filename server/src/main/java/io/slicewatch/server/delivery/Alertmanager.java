package io.slicewatch.server.delivery;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.http.Answer;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps alerts firing in every replica of an Alertmanager.
 *
 * <p>Alertmanager's success means only that it has the alert in memory. It notifies later, forgets
 * in a restart, and ignores an alert that has ended. So an alert is sent again and again for ten
 * minutes in which Alertmanager answers, each time ending a little after the present, however old
 * its verdict is. Only then does the cursor pass it, so that a new courier goes on with it too.
 */
final class Alertmanager implements Receiver {
  private static final Duration REMIND_EVERY = Duration.ofSeconds(10);
  private static final int REMINDERS = 60;

  /** Long enough for a failover, and for clocks that disagree. */
  private static final Duration ENDS_AFTER = Duration.ofMinutes(3);

  private static final int SINGLE_ALERTS_FOR_A_RULE = 10;

  /** Beyond this many firing alerts, a rule's new verdicts only add to its one grouped alert. */
  private static final int MAX_SINGLE_ALERTS = 1000;

  private static final class Firing {
    final Map<String, String> labels;
    final Map<String, String> annotations = new TreeMap<>();
    final long from;
    long verdicts;
    int remindersLeft = REMINDERS;

    Firing(Map<String, String> labels, long from) {
      this.labels = labels;
      this.from = from;
    }
  }

  private final Destination destination;
  private final String cluster;
  private final List<URI> urls;
  private final Map<String, Firing> firing = new LinkedHashMap<>();
  private final Map<String, Firing> openGroups = new HashMap<>();
  private Map<String, Firing> troubles = Map.of();
  private long takenUpTo = -1;
  private List<Firing> unsent = List.of();
  private long remindedNanos = System.nanoTime();

  Alertmanager(Destination destination, String cluster) {
    this.destination = destination;
    this.cluster = cluster;
    this.urls =
        destination.urls().stream()
            .map(url ->
                URI.create(url.toString().replaceFirst("/*(/api/v2/alerts)?$", "/api/v2/alerts")))
            .toList();
  }

  @Override
  public void send(Digest digest) throws IOException, InterruptedException {
    if (digest.next() > takenUpTo) {
      takenUpTo = digest.next();
      unsent =
          digest.groups().stream().flatMap(group -> take(group, digest.from()).stream()).toList();
    }
    post(unsent, ENDS_AFTER);
  }

  @Override
  public void send(List<Trouble> present) throws IOException, InterruptedException {
    Map<String, Firing> now = new TreeMap<>();
    for (Trouble trouble : present) {
      Firing alert =
          new Firing(
              Map.of("alertname", "SlicewatchTrouble", "cluster", cluster, "id", trouble.id()), 0);
      alert.annotations.put("summary", trouble.summary());
      Optional.ofNullable(trouble.command())
          .ifPresent(command -> alert.annotations.put("command", command));
      now.put(trouble.id(), alert);
    }
    post(now.values(), ENDS_AFTER);
    post(
        troubles.entrySet().stream()
            .filter(old -> !now.containsKey(old.getKey()))
            .map(Map.Entry::getValue)
            .toList(),
        Duration.ZERO);
    troubles = now;
  }

  @Override
  public void remind() throws IOException, InterruptedException {
    if (System.nanoTime() - remindedNanos >= REMIND_EVERY.toNanos()) {
      post(firing.values(), ENDS_AFTER);
      remindedNanos = System.nanoTime();
      firing.values().removeIf(alert -> --alert.remindersLeft == 0);
      openGroups.values().removeIf(alert -> alert.remindersLeft <= REMINDERS / 2);
    }
  }

  @Override
  public long settledUpTo(long sent) {
    return firing.isEmpty() ? sent : firing.values().iterator().next().from;
  }

  /** Turns a rule's verdicts into a few single alerts and at most one for all the rest. */
  private List<Firing> take(Digest.Group group, long from) {
    List<Firing> alerts = new ArrayList<>();
    int singles =
        Math.clamp(
            MAX_SINGLE_ALERTS - (long) firing.size(),
            0,
            Math.min(SINGLE_ALERTS_FOR_A_RULE, group.kept.size()));
    for (Verdict verdict : group.kept.subList(0, singles)) {
      Firing alert = fire(verdict.id().toString(), verdict, from);
      alert.annotations.put(
          "summary", verdict.message().isEmpty() ? verdict.reason() : verdict.message());
      alert.annotations.put("binding", Answer.JSON.writeValueAsString(verdict.binding()));
      alert.annotations.put("time", VerdictJson.time(verdict.timeNs()));
      alert.annotations.put("reason", verdict.reason());
      alerts.add(alert);
    }
    if (group.count > singles) {
      Verdict first = group.kept.getFirst();
      Firing rest =
          openGroups.computeIfAbsent(
              group.rule().name(), _ -> fire("more-after-" + first.id(), first, from));
      rest.verdicts += group.count - singles;
      rest.annotations.put("count", Long.toString(rest.verdicts));
      rest.annotations.put("summary", rest.verdicts + " more verdicts of " + group.rule().name());
      rest.annotations.put("cursor", Long.toString(rest.from));
      alerts.add(rest);
    }
    return alerts;
  }

  private Firing fire(String id, Verdict verdict, long from) {
    Verdict.Rule rule = verdict.rule();
    String kind = verdict.isViolation() ? "violation" : "inconclusive";
    Map<String, String> labels =
        Map.of(
            "alertname",
            rule.name(),
            "id",
            id,
            "cluster",
            cluster,
            "verdict",
            kind,
            "owner",
            rule.owner(),
            "severity",
            rule.severity());
    Firing alert = firing.computeIfAbsent(id, _ -> new Firing(labels, from));
    alert.annotations.put("runbook_url", rule.runbook());
    return alert;
  }

  private void post(Collection<Firing> alerts, Duration endsAfter)
      throws IOException, InterruptedException {
    if (alerts.isEmpty()) {
      return;
    }
    Instant now = Instant.now();
    List<Map<String, Object>> body =
        alerts.stream()
            .map(alert ->
                Map.<String, Object>of(
                    "labels",
                    given(alert.labels),
                    "annotations",
                    given(alert.annotations),
                    "startsAt",
                    now.toString(),
                    "endsAt",
                    now.plus(endsAfter).toString()))
            .toList();
    Poster.post(destination, urls, Map.of(), Answer.JSON.writeValueAsBytes(body));
  }

  private static Map<String, String> given(Map<String, String> texts) {
    Map<String, String> given = new TreeMap<>(texts);
    given.values().removeIf(String::isEmpty);
    return given;
  }
}
