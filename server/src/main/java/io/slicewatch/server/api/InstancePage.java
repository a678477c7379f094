package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.cluster.shard.InstanceList;
import io.slicewatch.cluster.shard.InstanceList.Place;
import io.slicewatch.cluster.shard.InstanceList.Query;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.server.api.InstanceRoutes.Instances;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One page of a rule's instances, by state and age. */
final class InstancePage {
  /** A search that takes longer gives an empty page, and goes on when the next is asked for. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Between two slices of a search, so that it takes only part of each copy's core. */
  private static final Duration PAUSE = Duration.ofMillis(1);

  private static final long MAX_AGE_MS = Duration.ofDays(36_500).toMillis();

  /** All pages of a list have the same end, so that it ends however fast instances come. */
  private record Cursor(String rule, @Nullable String state, long untilNs, @Nullable Place after) {}

  private final ClusterAccess cluster;
  private final Query query;

  InstancePage(ClusterAccess cluster, Call call, String rule, int limit) {
    this.cluster = cluster;
    String state = call.parameter("state");
    requireState(rule, state);
    if (cluster.mapWithLogs().level() < Release.THIRD_LEVEL) {
      throw HttpFailure.badRequest("give a key, since a list " + Release.NEEDS_THIRD_LEVEL);
    }
    long nowNs = requireNonNull(cluster.viewWithRules().services()).clock().nowNs();
    long ageNs = TimeUnit.MILLISECONDS.toNanos(call.number("older_than_ms", 0, MAX_AGE_MS));
    String given = call.parameter("cursor");
    Cursor cursor = given == null ? new Cursor(rule, state, nowNs - ageNs, null) : parse(given);
    if (!rule.equals(cursor.rule) || (state != null && !state.equals(cursor.state))) {
      throw HttpFailure.badRequest("this cursor is from the list of another rule or state");
    }
    this.query = new Query(rule, cursor.state, cursor.untilNs, cursor.after, limit);
  }

  static boolean isAskedFor(Call call) {
    return Stream.of("state", "older_than_ms", "cursor").anyMatch(call.query()::containsKey);
  }

  private void requireState(String rule, @Nullable String state) {
    List<RuleVersion> versions = RulesInForce.programOf(cluster.viewWithRules()).rulesNamed(rule);
    List<String> states =
        versions.stream()
            .flatMap(
                version -> IntStream.range(0, version.stateCount()).mapToObj(version::stateName))
            .distinct()
            .toList();
    if (versions.stream().allMatch(version -> version.untilNs() != Long.MAX_VALUE)
        && !cluster.mapWithLogs().inForce().suspended().containsKey(rule)) {
      throw HttpFailure.badRequest(Inspection.NO_SUCH_RULE + rule);
    } else if (state != null && !states.contains(state)) {
      throw HttpFailure.badRequest(
          "%s has no state %s. It has %s".formatted(rule, state, String.join(", ", states)));
    }
  }

  Instances read() {
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    RangeQuestion question = new RangeQuestion(cluster, query);
    while (!question.proceed()) {
      if (System.nanoTime() - untilNanos > 0) {
        return page(List.of(), null, false, cursorAfter(query.after(), query.untilNs()));
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    InstanceList list =
        InstanceList.merge(question.answers(InstanceList.class), query.limit()).judgedPart();
    if (query.after() != null && list.asOfNs() < query.untilNs()) {
      throw HttpFailure.unavailable("a copy is behind the one that gave the first page. Ask again");
    }
    long endNs = Math.min(query.untilNs(), list.asOfNs());
    return page(
        list.entries().stream().map(entry -> InstanceRoutes.describe(entry.instance())).toList(),
        AnswerText.time(list.asOfNs()),
        list.isInDoubt(),
        list.reached() == null ? null : cursorAfter(list.reached(), endNs));
  }

  private Instances page(
      List<InstanceRoutes.Found> found,
      @Nullable String asOf,
      boolean inDoubt,
      @Nullable String next) {
    return new Instances(
        query.rule(), found, next != null, asOf, inDoubt, List.of(), null, null, next);
  }

  private String cursorAfter(@Nullable Place place, long endNs) {
    Cursor cursor = new Cursor(query.rule(), query.state(), endNs, place);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Codec.encode(cursor));
  }

  private static Cursor parse(String text) {
    try {
      Cursor cursor = Codec.decode(Base64.getUrlDecoder().decode(text), Cursor.class);
      if (cursor != null && (cursor.after == null || Objects.nonNull(cursor.after.keys()))) {
        return cursor;
      }
    } catch (IllegalArgumentException | JacksonException _) {
      // It is refused like one that lacks a part.
    }
    throw HttpFailure.badRequest("cursor must be the 'next' of an earlier page");
  }
}
