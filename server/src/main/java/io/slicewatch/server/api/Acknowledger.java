package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.verdicts.BatchBuilder;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Stores a person's acknowledgements of violations in the verdict log. A retry adds nothing. */
final class Acknowledger {
  /**
   * @param by counts only on a node without credentials. Otherwise it is the token's holder
   */
  record Request(@Nullable List<String> ids, @Nullable String note, @Nullable String by) {}

  private static final int MAX_IDS = 1000;
  private static final int MAX_NOTE_CHARS = 1000;
  private static final int MAX_NAME_CHARS = 100;
  private static final int BATCH_VERDICTS = 50;
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final ClusterAccess cluster;
  private final VerdictLog log;
  private final VerdictFinder finder;

  Acknowledger(ClusterAccess cluster, VerdictLog log) {
    this.cluster = cluster;
    this.log = log;
    this.finder = new VerdictFinder(log, PATIENCE);
  }

  Answer acknowledge(Call call) {
    Request request = call.json(Request.class);
    TeamScope scope = TeamScope.toChange(call, cluster);
    Set<VerdictId> ids = parse(Call.required(request.ids(), "ids"));
    String note = requireNonNullElse(request.note(), "");
    String by = call.token() != null ? scope.holder() : requireNonNullElse(request.by(), "");
    if (note.length() > MAX_NOTE_CHARS || (call.token() == null && by.length() > MAX_NAME_CHARS)) {
      throw HttpFailure.badRequest(
          "a note has up to %d characters, and a name %d"
              .formatted(MAX_NOTE_CHARS, MAX_NAME_CHARS));
    } else if (cluster.mapWithLogs().level() < Release.THIRD_LEVEL) {
      throw HttpFailure.badRequest("an acknowledgement " + Release.NEEDS_THIRD_LEVEL);
    }
    List<Verdict> violations = find(ids);
    for (Verdict verdict : violations) {
      if (!scope.includes(verdict.rule().name())) {
        throw new HttpFailure(
            403, verdict.rule().name() + " does not belong to team " + scope.team());
      } else if (!verdict.isViolation()) {
        throw HttpFailure.badRequest(
            "nothing was acknowledged: %s is no violation, and so is not open"
                .formatted(verdict.id()));
      }
    }
    store(violations, by, note);
    int count = violations.size();
    return Answer.json(
        Map.of("message", "Acknowledged %d violation%s.".formatted(count, count == 1 ? "" : "s")));
  }

  private static Set<VerdictId> parse(List<String> given) {
    if (given.isEmpty() || given.size() > MAX_IDS) {
      throw HttpFailure.badRequest("give 1 to " + MAX_IDS + " IDs");
    }
    Set<VerdictId> ids = new HashSet<>();
    for (String id : given) {
      try {
        ids.add(VerdictId.parse(Call.required(id, "ids")));
      } catch (IllegalArgumentException _) {
        throw HttpFailure.badRequest("an ID is 32 hexadecimal digits, as 'alerts' prints it");
      }
    }
    return ids;
  }

  private List<Verdict> find(Set<VerdictId> ids) {
    VerdictFinder.Outcome found = finder.find(ids);
    if (found.absent() != null) {
      throw new HttpFailure(
          404,
          "nothing was acknowledged: %s is not among the stored verdicts"
              .formatted(found.absent()));
    }
    return found.verdicts();
  }

  private void store(List<Verdict> violations, String by, String note) {
    long nowNs = requireNonNull(cluster.viewWithRules().services()).clock().nowNs();
    for (List<Verdict> ofRule :
        violations.stream().collect(Collectors.groupingBy(each -> each.rule().name())).values()) {
      for (List<Verdict> some :
          ofRule.stream().gather(Gatherers.windowFixed(BATCH_VERDICTS)).toList()) {
        BatchBuilder batch = new BatchBuilder();
        some.forEach(each -> batch.add(Verdicts.acknowledgement(each, nowNs, by, note)));
        log.publish(batch.take());
      }
    }
  }
}
