package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.wire.Protocol;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Lists sources, retires the dead ones, and lists and dismisses gaps. */
final class SourceRoutes {
  record Retire(
      @Nullable Set<String> names,
      @Nullable Set<String> liveHosts,
      @Nullable Set<String> goneHosts,
      @Nullable String deadSince) {}

  record Dismiss(@Nullable String gap, boolean all, boolean force) {}

  private static final int LOOKS_AT_LANES = 15;
  private static final long NS_BETWEEN_LOOKS = 150_000_000;

  private static final Duration SEARCH_FOR = Duration.ofSeconds(3);

  /** A command turns to another node after 25 s, of which 10 may have passed before the route. */
  private static final long DISMISSAL_LASTS_NS = 12_000_000_000L;

  private final ClusterAccess cluster;
  private final GapList gaps;

  SourceRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
    this.gaps = new GapList(cluster);
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read("/v1/sources", call -> list(call.parameter("only"))),
        HttpRoute.admin("/v1/sources/retire", call -> retire(call.json(Retire.class))),
        HttpRoute.read("/v1/gaps", _ -> Answer.json(gaps.read())),
        HttpRoute.admin("/v1/gaps/dismiss", call -> dismiss(call.json(Dismiss.class))));
  }

  private Answer list(@Nullable String only) {
    if (only != null && !only.equals("behind")) {
      throw HttpFailure.badRequest("only=behind is the one filter");
    }
    List<LaneStatus> lanes =
        cluster.askLanes(new LaneMessage.Query(only == null), LaneStatus.class);
    return Answer.json(
        Map.of("sources", SourceView.of(lanes, RulesInForce.of(cluster.viewWithRules()))));
  }

  private Answer retire(Retire retire) {
    Set<String> names = retire.names() == null ? Set.of() : retire.names();
    Set<String> liveHosts = retire.liveHosts();
    Set<String> goneHosts = retire.goneHosts() == null ? Set.of() : retire.goneHosts();
    if (liveHosts == null ? names.isEmpty() && goneHosts.isEmpty() : liveHosts.isEmpty()) {
      throw HttpFailure.badRequest(
          "give \"names\", \"gone_hosts\", or \"live_hosts\" with at least one host");
    }
    Long deadSinceNs = retire.deadSince() == null ? null : deathNs(retire.deadSince());
    List<String> retired = new ArrayList<>();
    List<String> stillHeard = new ArrayList<>();
    for (LaneMessage.Retired lane :
        cluster.askLanes(
            new LaneMessage.Retire(names, liveHosts, goneHosts, deadSinceNs),
            LaneMessage.Retired.class)) {
      retired.addAll(lane.retired());
      stillHeard.addAll(lane.stillHeard());
    }
    return Answer.json(new LaneMessage.Retired(retired, stillHeard));
  }

  /** The latest that a date on a wall clock can be in the cluster's time. */
  private long deathNs(String date) {
    if (cluster.map().level() < Release.FOURTH_LEVEL) {
      throw HttpFailure.badRequest("a time of death " + Release.NEEDS_FOURTH_LEVEL);
    }
    long dateNs;
    try {
      dateNs = ChronoUnit.NANOS.between(Instant.EPOCH, OffsetDateTime.parse(date));
    } catch (DateTimeException | ArithmeticException wrong) {
      throw HttpFailure.badRequest("dead_since is a time such as 2027-01-04T10:00:00Z");
    }
    ClusterClock clock = requireNonNull(cluster.readyView().services()).clock();
    long skewNs = clock.mostSkewSinceNs(dateNs) + clock.unmeasuredSkewNs();
    if (dateNs > clock.nowNs() + skewNs + Protocol.MAX_ERROR_NS) {
      throw HttpFailure.badRequest("the time of death is in the future. Is its zone right?");
    }
    return Math.min(dateNs + skewNs, clock.nowNs());
  }

  private Answer dismiss(Dismiss dismiss) {
    String gap = dismiss.gap();
    if (dismiss.all() == (gap != null)) {
      throw HttpFailure.badRequest("give either \"gap\" or \"all\": true");
    }
    if (gap != null && (!gap.matches("[0-9a-fA-F]{16}") || Gap.parseId(gap) == Gap.ALL)) {
      throw HttpFailure.badRequest(
          "a gap's ID is 16 hex digits, as an inconclusive verdict gives it");
    }
    if (gap == null) {
      return dismissAll();
    }
    long id = Gap.parseId(gap);
    boolean isKnown =
        GapSearch.isOfSource(cluster, id)
            || (!dismiss.force() && GapSearch.isInVerdict(VerdictLog.of(cluster), id, SEARCH_FOR));
    if (!isKnown && !dismiss.force()) {
      throw HttpFailure.badRequest(
          "there is no gap "
              + gap
              + " in 'slicewatch sources', or in the verdicts that could be searched. Check the ID"
              + " in 'slicewatch gaps list'. If its verdicts are old or yet to come, add --force");
    }
    cluster.askLanes(new LaneMessage.Dismiss(id), LaneMessage.Dismissed.class);
    return Answer.json(
        Map.of("message", "Dismissed gap " + gap + (isKnown ? "." : ", if there is one.")));
  }

  /** It covers what rules can have judged, so it gives them a moment to get as far as the call. */
  private Answer dismissAll() {
    long startedNanos = System.nanoTime();
    List<LaneStatus> lanes = askLanes();
    long calledNs = lanes.stream().mapToLong(LaneStatus::nowNs).max().orElseThrow();
    long expiresNs = calledNs - (System.nanoTime() - startedNanos) + DISMISSAL_LASTS_NS;
    for (int i = 0; i < LOOKS_AT_LANES && loggedBy(lanes).leastNs() < calledNs; i++) {
      LockSupport.parkNanos(NS_BETWEEN_LOOKS);
      lanes = askLanes();
    }
    LaneFrontier logged = loggedBy(lanes);
    cluster.askLanes(
        new LaneMessage.Dismiss(Gap.ALL, logged, expiresNs), LaneMessage.Dismissed.class);
    String waiting =
        " Some rules are waiting for a source, and may keep the gaps that they have yet to reach.";
    return Answer.json(
        Map.of(
            "message",
            "Dismissed every gap so far." + (logged.leastNs() < calledNs ? waiting : "")));
  }

  private List<LaneStatus> askLanes() {
    return cluster.askLanes(new LaneMessage.Query(false), LaneStatus.class);
  }

  private static LaneFrontier loggedBy(List<LaneStatus> lanes) {
    return lanes.stream().map(LaneStatus::frontier).reduce(LaneFrontier::and).orElseThrow();
  }
}
