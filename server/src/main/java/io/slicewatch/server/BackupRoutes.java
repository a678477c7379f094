package io.slicewatch.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.verdicts.Retention;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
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
   */
  record Contents(
      int slicewatchBackup,
      @Nullable String cluster,
      long sourceWaitNs,
      long verdictRetentionNs,
      @Nullable Map<String, String> ruleFiles,
      @Nullable Map<String, String> values,
      @Nullable Map<String, String> suspended) {}

  private static final int FORMAT = 1;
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
    ClusterMap map = cluster.map();
    Settings settings = map.settings();
    return Answer.json(
        new Contents(
            FORMAT,
            HexFormat.of().toHexDigits(settings.clusterId()),
            settings.sourceWaitNs(),
            settings.verdictRetentionNs(),
            new TreeMap<>(map.inForce().ruleFiles()),
            settings.values(),
            map.inForce().suspended().isEmpty() ? null : map.inForce().suspended()));
  }

  /** It can be repeated, should it fail halfway. */
  private Answer restore(Contents backup) {
    Settings settings = settingsOf(backup);
    Map<String, String> files = new TreeMap<>(Call.required(backup.ruleFiles(), "rule_files"));
    files.forEach((name, text) -> Call.required(text, name));
    Map<String, String> suspended = Objects.requireNonNullElse(backup.suspended(), Map.of());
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
    if (!files.isEmpty()) {
      cluster.control(
          new OperatorRequest.ApplyRules(files, false, false), OperatorReply.Applied.class);
    }
    suspendAgain(suspended);
    String restored = "Restored the settings and " + files.size() + " rule files.";
    return Answer.json(Map.of("message", restored + " All time until now is a gap."));
  }

  /** What an operator suspended is suspended by one again. The rest its team may resume. */
  private void suspendAgain(Map<String, String> suspended) {
    suspended.keySet().stream()
        .collect(
            Collectors.groupingBy(rule ->
                Change.SUSPENDED_BY_OPERATOR.equals(suspended.get(rule))
                    ? TeamNames.NONE
                    : TeamNames.teamOf(rule)))
        .forEach((team, rules) ->
            cluster.control(
                new OperatorRequest.SuspendRules(rules, false, new Author(team, "")),
                OperatorReply.Done.class));
  }

  private static Settings settingsOf(Contents backup) {
    if (backup.slicewatchBackup() != FORMAT) {
      throw HttpFailure.badRequest(
          backup.slicewatchBackup() > FORMAT
              ? "this backup was made by a newer release"
              : "this is not what 'slicewatch backup' wrote");
    }
    String id = Call.required(backup.cluster(), "cluster");
    Map<String, String> values = Call.required(backup.values(), "values");
    values.forEach((key, value) -> Call.required(value, key));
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
      Destination.requireWhole(settings);
      Mute.allIn(settings)
          .forEach(mute -> {
            Call.required(Call.required(mute, "a mute").rule(), "a mute's rule");
            Call.required(mute.key(), "a mute's key");
          });
      return Destination.withCursorsReset(settings);
    } catch (JacksonException damaged) {
      throw HttpFailure.badRequest("the backup's destinations or mutes are damaged");
    }
  }
}
