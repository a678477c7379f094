package io.slicewatch.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.lane.HomeLanes;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.rules.program.FormerDeclarations;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.Mute;
import io.slicewatch.server.delivery.Destination;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.Role;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Saves all that operators have told a running cluster, and tells it to a new one.
 *
 * <p>Instances are not saved. After a restore, any event may have happened since, so nearly all of
 * them would be in doubt for as long as a rule that has just been added is.
 */
final class BackupRoutes {
  /**
   * A backup, as its file has it.
   *
   * @param values the settings' values, with the destinations' secrets
   * @param suspended by name, why each suspended rule is. Releases before 0.3.0 saved none
   * @param formerDeclarations null if there are none, or from those releases
   * @param delaysNs likewise. By event type, the delay that its senders have stated
   * @param delaysUnknown true if no lane answered, and otherwise null
   */
  record Contents(
      int slicewatchBackup,
      @Nullable String cluster,
      long sourceWaitNs,
      long verdictRetentionNs,
      @Nullable Map<String, String> ruleFiles,
      @Nullable Map<String, String> values,
      @Nullable Map<String, String> suspended,
      @Nullable FormerDeclarations formerDeclarations,
      @Nullable Map<String, Long> delaysNs,
      @Nullable Boolean delaysUnknown) {}

  private static final int FORMAT = 1;
  private static final Duration LANE_PATIENCE = Duration.ofSeconds(5);
  private static final int MAX_BYTES = 2 * RuleFile.MAX_BYTES + (16 << 20);

  private final ClusterAccess cluster;

  BackupRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        new HttpRoute("GET", "/v1/backup", Role.ADMIN, 0, _ -> backUp()),
        new HttpRoute(
            "PUT",
            "/v1/backup",
            Role.ADMIN,
            MAX_BYTES,
            call -> restore(call.json(Contents.class))));
  }

  private Answer backUp() {
    cluster.control(new OperatorRequest.CatchUp(), OperatorReply.Done.class);
    OperatorReply.NodeView view = cluster.viewWithRules();
    ClusterMap map = Objects.requireNonNull(view.map());
    Settings settings = map.settings().withFormerDeclarations(FormerDeclarations.NONE);
    FormerDeclarations former =
        Objects.requireNonNull(view.services()).programs().latest(map).formerDeclarations();
    Map<String, Long> delaysNs = delaysNs(map);
    return Answer.json(
        new Contents(
            FORMAT,
            HexFormat.of().toHexDigits(settings.clusterId()),
            settings.sourceWaitNs(),
            settings.verdictRetentionNs(),
            new TreeMap<>(map.inForce().ruleFiles()),
            settings.values(),
            map.inForce().suspended().isEmpty() ? null : map.inForce().suspended(),
            former.equals(FormerDeclarations.NONE) ? null : former,
            delaysNs == null || delaysNs.isEmpty() ? null : delaysNs,
            delaysNs == null ? true : null));
  }

  /**
   * Every lane that takes posts is told of each delay, so any of them will do. A cluster in which
   * none answers is the one that most needs a backup, so this then gives null.
   */
  private @Nullable Map<String, Long> delaysNs(ClusterMap map) {
    List<CompletableFuture<Message>> answers =
        HomeLanes.all(map).stream()
            .map(lane -> cluster.ask(lane.primary(), new LaneMessage.AskPast(), LANE_PATIENCE))
            .toList();
    Map<String, Long> longestNs = new TreeMap<>();
    boolean isKnown = answers.isEmpty();
    for (CompletableFuture<Message> answer : answers) {
      if (ClusterAccess.await(answer) instanceof LaneMessage.Past past) {
        isKnown = true;
        past.delayNsByType().forEach((type, ns) -> longestNs.merge(type, ns, Math::max));
      }
    }
    return isKnown ? longestNs : null;
  }

  private void announce(Map<String, Long> delaysNs) {
    if (!delaysNs.isEmpty()) {
      for (LogChain lane : HomeLanes.all(cluster.newestMap())) {
        cluster.askPrimary(lane.id(), new Post.ExpectDelays(delaysNs), 0, Post.ExpectDelays.class);
      }
    }
  }

  /** It can be repeated, should it fail halfway. */
  private Answer restore(Contents backup) {
    Settings settings = settingsOf(backup, cluster.map().level());
    Map<String, String> files = new TreeMap<>(Call.required(backup.ruleFiles(), "rule_files"));
    files.forEach((name, text) -> Call.required(text, name));
    Map<String, String> suspended = Objects.requireNonNullElse(backup.suspended(), Map.of());
    Map<String, Long> delaysNs = Objects.requireNonNullElse(backup.delaysNs(), Map.of());
    delaysNs.forEach((type, ns) -> {
      if (Call.required(ns, type) <= 0
          || ns > MILLISECONDS.toNanos(Post.MAX_DELAY_MS) + 2L * Protocol.MAX_ERROR_NS) {
        throw HttpFailure.badRequest("the backup's delay of " + type + " is damaged");
      }
    });
    Set<String> unknown = new TreeSet<>(suspended.keySet());
    if (!files.isEmpty()) {
      cluster
          .control(new OperatorRequest.ApplyRules(files, false, true), OperatorReply.Applied.class)
          .rules()
          .forEach(outcome -> unknown.remove(outcome.rule()));
    }
    if (!unknown.isEmpty()) {
      throw HttpFailure.badRequest("the backup suspends rules that its files lack: " + unknown);
    }
    String name = UUID.nameUUIDFromBytes(backup.toString().getBytes(UTF_8)).toString();
    cluster.control(new OperatorRequest.Succeed(name, settings, files), OperatorReply.Done.class);
    announce(delaysNs);
    if (!files.isEmpty()) {
      cluster.control(
          new OperatorRequest.ApplyRules(files, false, false), OperatorReply.Applied.class);
      // Lanes keep the delays of only so many types that no file declares.
      announce(delaysNs);
    }
    suspendAgain(suspended);
    String restored = "Restored the settings and " + files.size() + " rule files.";
    if (Boolean.TRUE.equals(backup.delaysUnknown())) {
      restored += " The backup lacks senders' delays, so announce each max_delay_ms again.";
    }
    return Answer.json(Map.of("message", restored + " All time until now is a gap."));
  }

  /** What its team may not resume is suspended as by an operator. */
  private void suspendAgain(Map<String, String> suspended) {
    suspended.keySet().stream()
        .collect(
            Collectors.groupingBy(rule ->
                Change.isForTeamToResume(Objects.requireNonNull(suspended.get(rule)))
                    ? TeamNames.teamOf(rule)
                    : TeamNames.NONE))
        .forEach((team, rules) ->
            cluster.control(
                new OperatorRequest.SuspendRules(rules, false, new Author(team, "")),
                OperatorReply.Done.class));
  }

  static Settings settingsOf(Contents backup, int level) {
    if (backup.slicewatchBackup() != FORMAT) {
      throw HttpFailure.badRequest(
          backup.slicewatchBackup() > FORMAT
              ? "this backup was made by a newer release"
              : "this is not what 'slicewatch backup' wrote");
    }
    String id = Call.required(backup.cluster(), "cluster");
    Map<String, String> values = Call.required(backup.values(), "values");
    values.forEach((key, value) -> Call.required(value, key));
    if (backup.suspended() != null) {
      backup
          .suspended()
          .forEach((rule, why) -> Call.required(why, "why " + rule + " is suspended"));
    }
    if (!id.matches("[0-9a-f]{16}")
        || backup.sourceWaitNs() <= 0
        || backup.verdictRetentionNs() <= 0) {
      throw HttpFailure.badRequest("the backup's settings are damaged");
    }
    try {
      Settings settings =
          new Settings(
              HexFormat.fromHexDigitsToLong(id),
              backup.sourceWaitNs(),
              backup.verdictRetentionNs(),
              values);
      for (String key :
          List.of(
              Retention.AGE_KEY,
              Retention.SIZE_KEY,
              EventRetention.AGE_KEY,
              EventRetention.SIZE_KEY)) {
        if (values.containsKey(key) && settings.number(key, -1) < 0) {
          throw HttpFailure.badRequest(
              "the backup's " + key + " must be a whole number, and not '" + values.get(key) + "'");
        }
      }
      Destination.requireWhole(settings, level);
      Mute.allIn(settings)
          .forEach(mute -> {
            Call.required(mute.rule(), "a mute's rule");
            Call.required(mute.key(), "a mute's key");
          });
      return Destination.withCursorsReset(settings)
          .withFormerDeclarations(
              Objects.requireNonNullElse(backup.formerDeclarations(), FormerDeclarations.NONE));
    } catch (JacksonException damaged) {
      throw HttpFailure.badRequest("the backup's destinations or mutes are damaged");
    }
  }
}
