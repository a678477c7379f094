package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.engine.gaps.Gap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code GET /v1/gaps}. Lanes know the open gaps. The closed ones are gathered from the
 * verdicts that name them, and kept between calls so that the log is read only once.
 */
final class GapList {
  private static final int MAX_REMEMBERED = 1000;

  /**
   * @param state {@code open}, {@code dismissed} while its source is still silent, or {@code
   *     closed}
   * @param until null if it is open, or if no verdict gives its end
   * @param verdicts how many name it
   */
  record Row(
      String id,
      String state,
      String cause,
      List<String> sources,
      @Nullable String from,
      @Nullable String until,
      List<String> rules,
      long verdicts) {}

  /**
   * @param gaps the open ones, and then those that were named last
   * @param complete false while there are verdicts left to read
   * @param truncated whether older gaps have been left out
   */
  record Result(List<Row> gaps, boolean complete, boolean truncated) {}

  /** What verdicts have said of one gap. */
  private static final class Mentions {
    final Set<String> rules = new TreeSet<>();
    Verdict.Gap gap;
    long verdicts;

    Mentions(Verdict.Gap gap) {
      this.gap = gap;
    }
  }

  private final ClusterAccess cluster;
  private final VerdictFollower follower;
  private final LinkedHashMap<String, Mentions> named = new LinkedHashMap<>();
  private boolean truncated;

  GapList(ClusterAccess cluster) {
    this.cluster = cluster;
    this.follower = new VerdictFollower(cluster, 0);
  }

  /** Asks the lanes last, or a gap that has just opened would seem closed. */
  synchronized Result read() {
    boolean complete = follower.readOn(this::note);
    RulesInForce rules = RulesInForce.of(cluster.viewWithRules());
    List<LaneStatus> lanes = cluster.askLanes(new LaneMessage.Query(true), LaneStatus.class);
    Map<String, List<LaneStatus.SourceStatus>> open =
        lanes.stream()
            .flatMap(lane -> lane.sources().stream())
            .filter(source -> source.gapId() != 0)
            .collect(Collectors.groupingBy(source -> Gap.formatId(source.gapId())));
    List<Row> rows = new ArrayList<>();
    open.forEach((id, sources) -> rows.add(openRow(id, sources, rules)));
    OverdueNode.of(lanes).forEach(node -> rows.add(openRow(node, rules)));
    named.reversed().values().stream()
        .filter(mentions -> !open.containsKey(mentions.gap.id()))
        .forEach(mentions -> rows.add(closedRow(mentions)));
    return new Result(rows, complete, truncated);
  }

  private void note(Verdict verdict) {
    for (Verdict.Gap gap : verdict.gaps()) {
      if (!gap.id().isEmpty()) {
        Mentions mentions = named.computeIfAbsent(gap.id(), _ -> new Mentions(gap));
        named.putLast(gap.id(), mentions);
        mentions.gap = gap.untilNs() == Verdict.Gap.OPEN ? mentions.gap : gap;
        mentions.rules.add(verdict.rule().name());
        mentions.verdicts++;
      }
      if (named.size() > MAX_REMEMBERED) {
        named.pollFirstEntry();
        truncated = true;
      }
    }
  }

  private Row openRow(String id, List<LaneStatus.SourceStatus> sources, RulesInForce rules) {
    Mentions mentions = named.get(id);
    return new Row(
        id,
        sources.stream().allMatch(source -> source.state() == LaneStatus.State.DISMISSED)
            ? "dismissed"
            : "open",
        AnswerText.of(Gap.Reason.SILENT),
        sources.stream().map(LaneStatus.SourceStatus::name).sorted().toList(),
        AnswerText.time(mentions == null ? sources.getFirst().promiseNs() : mentions.gap.fromNs()),
        null,
        rules.using(
            sources.stream().flatMap(source -> source.types().stream()).distinct().toList()),
        mentions == null ? 0 : mentions.verdicts);
  }

  /** Its pieces have the IDs, and dismissing one of those does not end it. */
  private static Row openRow(OverdueNode node, RulesInForce rules) {
    return new Row(
        "node-" + node.node(),
        "open",
        AnswerText.of(Gap.Reason.DELAYED),
        List.of(node.name()),
        AnswerText.time(node.sinceNs()),
        null,
        rules.using(node.types()),
        0);
  }

  private static Row closedRow(Mentions mentions) {
    Verdict.Gap gap = mentions.gap;
    return new Row(
        gap.id(),
        "closed",
        gap.cause(),
        List.of(gap.source()),
        gap.fromNs() == Long.MIN_VALUE ? null : VerdictJson.time(gap.fromNs()),
        gap.untilNs() == Verdict.Gap.OPEN ? null : VerdictJson.time(gap.untilNs()),
        List.copyOf(mentions.rules),
        mentions.verdicts);
  }
}
