package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and ends {@link Mute}s. */
final class MuteRoutes {
  record Start(
      @Nullable String rule,
      @Nullable Map<String, String> key,
      @Nullable Long forMs,
      @Nullable String reason) {}

  record End(@Nullable String rule, @Nullable Map<String, String> key) {}

  /** A mute as answers have it. */
  record Shown(
      String rule, Map<String, String> key, @Nullable String until, String by, String reason) {}

  private static final Duration LONGEST = Duration.ofDays(30);

  /** A destination that is further behind than this gets what an ended mute had covered. */
  private static final Duration KEPT_AFTER_ITS_END = Duration.ofDays(1);

  private static final int MOST_A_TEAM = 100;
  private static final int MOST_CHARS = 1000;

  private final ClusterAccess cluster;

  MuteRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.team("/v1/rules/mute", this::start),
        HttpRoute.team("/v1/rules/unmute", this::end));
  }

  static Stream<Shown> lasting(Settings settings, long nowNs) {
    return Mute.allIn(settings).stream()
        .filter(mute -> mute.untilNs() > nowNs)
        .map(mute ->
            new Shown(
                mute.rule(),
                mute.key(),
                AnswerText.time(mute.untilNs()),
                mute.by(),
                mute.reason()));
  }

  private Answer start(Call call) {
    Start start = call.json(Start.class);
    TeamScope scope = TeamScope.toChange(call, cluster);
    String rule = scope.own(Call.required(start.rule(), "rule"));
    Map<String, String> key = Objects.requireNonNullElse(start.key(), Map.of());
    String reason = Objects.requireNonNullElse(start.reason(), "");
    long forMs = Call.required(start.forMs(), "for_ms");
    if (forMs <= 0 || forMs > LONGEST.toMillis()) {
      throw HttpFailure.badRequest("a mute lasts from 1 ms to " + LONGEST.toDays() + " days");
    } else if (key.toString().length() + reason.length() > MOST_CHARS) {
      throw HttpFailure.badRequest("the key and the reason may have " + MOST_CHARS + " characters");
    }
    List<Mute> all = Mute.allIn(cluster.newestMap().settings());
    checkKey(rule, key);
    long nowNs = nowNs();
    Optional<Mute> running =
        all.stream()
            .filter(
                old -> old.rule().equals(rule) && old.key().equals(key) && old.untilNs() > nowNs)
            .findAny();
    if (running.isEmpty()) {
      makeRoom(all, TeamNames.teamOf(rule), nowNs);
    }
    long untilNs = nowNs + Duration.ofMillis(forMs).toNanos();
    store(
        new Mute(
            rule, key, running.map(Mute::fromNs).orElse(nowNs), untilNs, scope.holder(), reason));
    return Answer.json(
        Map.of(
            "message",
            "Muted %s until %s. Its verdicts are still stored."
                .formatted(describe(rule, key), AnswerText.time(untilNs))));
  }

  private Answer end(Call call) {
    End end = call.json(End.class);
    String rule = TeamScope.toChange(call, cluster).own(Call.required(end.rule(), "rule"));
    Map<String, String> key = Objects.requireNonNullElse(end.key(), Map.of());
    List<Mute> chosen =
        Mute.allIn(cluster.newestMap().settings()).stream()
            .filter(mute -> mute.rule().equals(rule) && (key.isEmpty() || mute.key().equals(key)))
            .toList();
    if (chosen.isEmpty()) {
      throw HttpFailure.badRequest("there is no mute of " + describe(rule, key));
    }
    long nowNs = nowNs();
    for (Mute mute : chosen) {
      if (mute.untilNs() > nowNs) {
        store(new Mute(rule, mute.key(), mute.fromNs(), nowNs, mute.by(), mute.reason()));
      }
    }
    return Answer.json(Map.of("message", "Unmuted " + describe(rule, key) + "."));
  }

  private void checkKey(String name, Map<String, String> key) {
    Rule rule =
        RulesInForce.ruleSetOf(cluster.viewWithRules())
            .rule(name)
            .orElseThrow(() -> HttpFailure.badRequest("the cluster has no rule named " + name));
    key.forEach((parameter, value) -> {
      Call.required(value, parameter);
      if (!rule.parameters().contains(parameter)) {
        throw HttpFailure.badRequest(
            "%s has no parameter '%s'. It has %s".formatted(name, parameter, rule.parameters()));
      }
    });
  }

  /** Forgets a team's mutes that ended long ago, and if it has too many, the first that ended. */
  private void makeRoom(List<Mute> all, String team, long nowNs) {
    List<Mute> own =
        all.stream()
            .filter(mute -> TeamNames.teamOf(mute.rule()).equals(team))
            .sorted(Comparator.comparingLong(Mute::untilNs))
            .toList();
    int left = own.size();
    for (Mute mute : own) {
      if (mute.untilNs() <= nowNs - (left < MOST_A_TEAM ? KEPT_AFTER_ITS_END.toNanos() : 0)) {
        cluster.control(
            new OperatorRequest.SetValue(mute.settingsKey(), null), OperatorReply.Done.class);
        left--;
      }
    }
    if (left >= MOST_A_TEAM) {
      throw HttpFailure.badRequest("a team has at most " + MOST_A_TEAM + " mutes at a time");
    }
  }

  private void store(Mute mute) {
    cluster.control(
        new OperatorRequest.SetValue(mute.settingsKey(), Answer.JSON.writeValueAsString(mute)),
        OperatorReply.Done.class);
  }

  private long nowNs() {
    return requireNonNull(cluster.readyView().services()).clock().nowNs();
  }

  private static String describe(String rule, Map<String, String> key) {
    return key.isEmpty() ? rule : rule + " for " + key;
  }
}
