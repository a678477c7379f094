package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.control.OperatorRequest.SetValue;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.runtime.Message;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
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

  /** An ended mute is kept for at least this long, and then until its room is needed. */
  private static final Duration KEPT_AFTER_ITS_END = Duration.ofDays(1);

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int MOST_CHARS_A_TEAM = 150_000;
  private static final int MOST_CHARS_KEPT = 1_000_000;

  /** Past this many in the cluster, a team has little, so that the settings keep room for all. */
  private static final int CHARS_WHEN_SHORT = 2_000_000;

  private static final int LEAST_CHARS_A_TEAM = 5_000;
  private static final int MOST_A_TEAM = 100;
  private static final int MOST_CHARS = 1000;

  private final ClusterAccess cluster;

  MuteRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read("/v1/rules/mutes", cluster.whenCurrent(this::list)),
        HttpRoute.team("/v1/rules/mute", this::start),
        HttpRoute.team("/v1/rules/unmute", this::end));
  }

  static Stream<Shown> lasting(Settings settings, long nowNs) {
    return shown(settings, mute -> mute.untilNs() > nowNs);
  }

  private Answer list(Call call) {
    Long atNs = AnswerText.timeOf(call, "at");
    Settings settings = cluster.map().settings();
    Stream<Shown> mutes =
        atNs == null ? lasting(settings, nowNs()) : shown(settings, mute -> mute.holdsAt(atNs));
    return Answer.json(Map.of("mutes", mutes.toList()));
  }

  private static Stream<Shown> shown(Settings settings, Predicate<Mute> isWanted) {
    return Mute.allIn(settings).stream()
        .filter(isWanted)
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
    cluster.newestMap();
    checkKey(rule, key);
    long untilNs = nowNs() + Duration.ofMillis(forMs).toNanos();
    boolean hasForgotten;
    do {
      hasForgotten = cluster.changeValue(map -> forgetOne(map, TeamNames.teamOf(rule)));
    } while (hasForgotten);
    cluster.changeValue(
        map -> started(map, new Mute(rule, key, nowNs(), untilNs, scope.holder(), reason)));
    awaitCouriers();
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
    Predicate<Mute> isChosen =
        mute -> mute.rule().equals(rule) && (key.isEmpty() || mute.key().equals(key));
    Map<String, Mute> chosen = Mute.bySettingsKey(cluster.newestMap().settings());
    chosen.values().removeIf(isChosen.negate());
    if (chosen.isEmpty()) {
      throw HttpFailure.badRequest("there is no mute of " + describe(rule, key));
    }
    long askedNs = nowNs();
    chosen.values().removeIf(mute -> mute.untilNs() <= askedNs);
    chosen.keySet().forEach(name -> cluster.changeValue(map -> ended(map, name, nowNs())));
    awaitCouriers();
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

  /** Ends a stored mute, unless another request already has. */
  static @Nullable SetValue ended(ClusterMap map, String name, long nowNs) {
    Mute mute = Mute.bySettingsKey(map.settings()).get(name);
    return mute == null || mute.untilNs() <= nowNs
        ? null
        : stored(name, new Mute(mute.rule(), mute.key(), mute.fromNs(), nowNs, mute.by(), ""));
  }

  /** Stores a new mute, or gives the one that lasts its end. */
  static SetValue started(ClusterMap map, Mute mute) {
    Map<String, Mute> lasting = ofTeam(map, TeamNames.teamOf(mute.rule()));
    lasting.values().removeIf(old -> old.untilNs() <= mute.fromNs());
    for (Map.Entry<String, Mute> each : lasting.entrySet()) {
      Mute old = each.getValue();
      if (old.rule().equals(mute.rule()) && old.key().equals(mute.key())) {
        return stored(
            each.getKey(),
            new Mute(
                old.rule(), old.key(), old.fromNs(), mute.untilNs(), mute.by(), mute.reason()));
      }
    }
    if (lasting.size() >= MOST_A_TEAM) {
      throw HttpFailure.badRequest("a team has at most " + MOST_A_TEAM + " mutes at a time");
    } else if (isFull(map, TeamNames.teamOf(mute.rule()))) {
      throw HttpFailure.badRequest(
          "a team's mutes, with those that ended in the last day, may have "
              + mostCharsOfATeam(map)
              + " characters. Use fewer and longer ones");
    }
    return stored(mute.settingsKey(), mute);
  }

  /**
   * Forgets the mute that ended first, if its team or the cluster needs the room and that was long
   * ago.
   */
  private @Nullable SetValue forgetOne(ClusterMap map, String team) {
    long oldNs = nowNs() - KEPT_AFTER_ITS_END.toNanos();
    Map<String, Mute> all = Mute.bySettingsKey(map.settings());
    boolean isCrowded = charsOf(all, map) >= MOST_CHARS_KEPT;
    return (isCrowded ? all : ofTeam(map, team))
        .entrySet().stream()
            .min(Comparator.comparingLong(each -> each.getValue().untilNs()))
            .filter(
                first -> first.getValue().untilNs() <= oldNs && (isCrowded || isFull(map, team)))
            .map(first -> SetValue.of(first.getKey(), null))
            .orElse(null);
  }

  private static boolean isFull(ClusterMap map, String team) {
    return charsOf(ofTeam(map, team), map) >= mostCharsOfATeam(map);
  }

  private static int mostCharsOfATeam(ClusterMap map) {
    return charsOf(Mute.bySettingsKey(map.settings()), map) < CHARS_WHEN_SHORT
        ? MOST_CHARS_A_TEAM
        : LEAST_CHARS_A_TEAM;
  }

  private static int charsOf(Map<String, Mute> mutes, ClusterMap map) {
    return mutes.keySet().stream()
        .mapToInt(name -> name.length() + map.settings().values().getOrDefault(name, "").length())
        .sum();
  }

  private static Map<String, Mute> ofTeam(ClusterMap map, String team) {
    Map<String, Mute> mutes = Mute.bySettingsKey(map.settings());
    mutes.values().removeIf(mute -> !TeamNames.teamOf(mute.rule()).equals(team));
    return mutes;
  }

  private static SetValue stored(String name, Mute mute) {
    return SetValue.of(name, Answer.JSON.writeValueAsString(mute));
  }

  /** The verdict log's primary delivers by its own map, which a failed link may keep old. */
  private void awaitCouriers() {
    long version = cluster.map().version();
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    int node;
    do {
      node = cluster.mapWithLogs().log(LogChain.VERDICTS).primary().node();
      Message reply =
          ClusterAccess.await(
              cluster.ask(
                  ProcessStatus.address(node), new ProcessStatus.Query(), Duration.ofSeconds(1)));
      if (reply instanceof ProcessStatus status && status.mapVersion() >= version) {
        return;
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    } while (System.nanoTime() - untilNanos < 0);
    throw HttpFailure.unavailable(
        "the change is stored, but not yet in force: node "
            + node
            + ", which sends notifications, has not heard of it");
  }

  private long nowNs() {
    return requireNonNull(cluster.readyView().services()).clock().nowNs();
  }

  private static String describe(String rule, Map<String, String> key) {
    return key.isEmpty() ? rule : rule + " for " + key;
  }
}
