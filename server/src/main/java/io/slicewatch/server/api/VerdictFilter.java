package io.slicewatch.server.api;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which verdicts a reader has asked for. A token's team plays no part, so that a reader who asks
 * for all gets all.
 *
 * @param team {@link TeamNames#NONE} for any
 * @param sinceNs the earliest time, or the least long
 * @param untilNs the latest, or the greatest long
 */
record VerdictFilter(@Nullable String rule, String team, long sinceNs, long untilNs) {
  static VerdictFilter of(Call call) {
    String team = TeamScope.named(call);
    String rule = call.parameter("rule");
    long sinceNs = Objects.requireNonNullElse(AnswerText.timeOf(call, "since"), Long.MIN_VALUE);
    long untilNs = Objects.requireNonNullElse(AnswerText.timeOf(call, "until"), Long.MAX_VALUE);
    if (sinceNs > untilNs) {
      throw HttpFailure.badRequest("since is later than until");
    }
    return new VerdictFilter(
        rule == null ? null : TeamNames.fullName(team, rule), team, sinceNs, untilNs);
  }

  boolean takesRule(String name) {
    return (rule == null || rule.equals(name))
        && (team.isEmpty() || TeamNames.teamOf(name).equals(team));
  }

  boolean takesTime(long timeNs) {
    return timeNs >= sinceNs && timeNs <= untilNs;
  }

  /** A cursor before which it takes nothing. */
  long firstCursor(VerdictLog log) {
    return sinceNs == Long.MIN_VALUE ? 0 : log.firstSince(sinceNs);
  }

  /** What it takes of some batches, of the verdicts that pass another test if one is given. */
  List<byte[]> applyTo(List<byte[]> batches, @Nullable Predicate<VerdictBatch> test) {
    Stream<byte[]> taken = batches.stream();
    if (rule != null || !team.isEmpty()) {
      taken = taken.filter(batch -> takesRule(VerdictBatch.ruleOf(batch)));
    }
    if (sinceNs != Long.MIN_VALUE || untilNs != Long.MAX_VALUE || test != null) {
      Predicate<VerdictBatch> takes =
          each -> takesTime(each.timeNs()) && (test == null || test.test(each));
      taken =
          taken
              .map(batch -> VerdictBatch.keeping(batch, takes))
              .filter(batch -> VerdictBatch.withEndings(batch).next());
    }
    return taken.toList();
  }
}
