package io.slicewatch.simulator.oracle;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.kept.Backtest;
import io.slicewatch.cluster.kept.EventKeeper;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.kept.KeptCatalog;
import io.slicewatch.cluster.kept.KeptFile;
import io.slicewatch.cluster.kept.Playback;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.invariants.Excuse;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Tenant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Has the cluster keep its events, and gives the oracle what a backtest makes of them. */
public final class BacktestJudge {
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** A drain waits 15 s for the kept events of a node that has been marked as down. */
  private static final Duration LOST_NODES_LEAVE_WITHIN = Duration.ofSeconds(20);

  /** A backtest with holes misses failures, and doubts more. It must still report nothing false. */
  private static final Set<Invariant> BROKEN_BY_HOLES =
      Set.of(
          Invariant.TRACE_ORDER,
          Invariant.NO_SILENT_MISS,
          Invariant.NO_NEEDLESS_DOUBT,
          Invariant.HELD_BACK_IS_RELEASED);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final ClockLimits limits;
  private long keptFromNs;

  public BacktestJudge(SimulatedCluster cluster, Operator operator, ClockLimits limits) {
    this.cluster = cluster;
    this.operator = operator;
    this.limits = limits;
  }

  /** Call it before the first event. */
  public void startKeeping(Duration age) {
    EventRetention.of(cluster.map().settings())
        .beforeChangeAt(cluster.world().trueTimeNs())
        .forEach(
            (key, value) -> operator.await(OperatorRequest.SetValue.of(key, value.toString())));
    String ageNs = Long.toString(age.toNanos());
    operator.await(OperatorRequest.SetValue.of(EventRetention.AGE_KEY, ageNs));
    cluster.world().runFor(PATIENCE);
    keptFromNs = cluster.world().trueTimeNs();
  }

  /**
   * Backtests the rules of each tenant that has never changed them.
   *
   * @param stored the cluster's own verdicts up to {@code untilNs}
   */
  public void judge(
      List<Tenant> tenants, boolean mayHaveHoles, List<Verdict> stored, long untilNs) {
    // A slow disk's fault lasts until its queue is worked off, and a read would wait behind that.
    cluster
        .world()
        .runUntil(
            () -> cluster.hosts().stream().noneMatch(host -> host.disk().hasSlowOperations()),
            Duration.ofMinutes(3));
    Invariant.PROGRESS.require(
        cluster.world().runUntil(this::areAllMembersRunning, LOST_NODES_LEAVE_WITHIN),
        () -> "a node that is gone for good has not left: " + cluster.map().members());
    KeptCatalog catalog = catalog();
    List<Playback.Stretch> kept = playback(catalog).play(0, catalog.nowNs(), _ -> false, List.of());
    boolean isWhole =
        kept.size() == 1
            && kept.getFirst().fromNs() <= keptFromNs
            && kept.getFirst().untilNs() >= untilNs;
    Invariant.BACKTEST_AGREES.require(
        isWhole || mayHaveHoles,
        () ->
            "no disk was full, but of %d to %d only %s is kept"
                .formatted(keptFromNs, untilNs, kept));
    for (Tenant tenant : tenants) {
      if (tenant.fate() != Tenant.Fate.EDITED) {
        List<Verdict> found = new ArrayList<>();
        Backtest backtest = new Backtest(RuleSet.compile(tenant.rules().text()), found::add);
        playback(catalog).play(0, catalog.nowNs(), _ -> isWhole, List.of(backtest));
        if (!isWhole) {
          // The oracle learns from the witness which events were accepted.
          String witness = tenant.rules().witness();
          found.removeIf(verdict -> verdict.rule().name().equals(witness));
          stored.stream()
              .filter(verdict -> verdict.rule().name().equals(witness))
              .forEach(found::add);
        }
        judge(tenant, found, isWhole, untilNs);
      }
    }
  }

  private void judge(Tenant tenant, List<Verdict> found, boolean isWhole, long untilNs) {
    try {
      new Excuse(isWhole ? Set.of() : BROKEN_BY_HOLES, "")
          .during(() ->
              Oracle.judge(
                  tenant,
                  RuleHistory.of(tenant.name(), cluster, !isWhole),
                  limits,
                  found,
                  untilNs));
    } catch (Invariant.Broken broken) {
      Invariant.BACKTEST_AGREES.require(
          false,
          () ->
              "a backtest %s holes broke %s: %s"
                  .formatted(
                      isWhole ? "without" : "with", broken.invariant(), broken.getMessage()));
    }
  }

  private boolean areAllMembersRunning() {
    return cluster.map().members().stream()
        .allMatch(member -> cluster.world().host(member.id()).running());
  }

  private KeptCatalog catalog() {
    List<KeptFile> files =
        cluster.map().members().stream()
            .map(member -> (EventKeeper.Holdings) ask(member.id(), new EventKeeper.Query()))
            .flatMap(holdings -> holdings.files().stream())
            .toList();
    List<Integer> lanes = cluster.map().lanes().stream().map(LogChain::id).toList();
    OperatorReply.NodeView view =
        (OperatorReply.NodeView) operator.await(new OperatorRequest.GetView()).orElseThrow();
    long nowNs = Objects.requireNonNull(view.services()).clock().nowNs();
    return new KeptCatalog(nowNs, lanes, files, 0, List.of(), Map.of(), Map.of(), 0);
  }

  private Playback playback(KeptCatalog catalog) {
    return new Playback(
        catalog,
        (file, at) -> ((EventKeeper.Page) ask(file.node(), new EventKeeper.Read(file, at))).bytes(),
        null);
  }

  private Message ask(int node, Message question) {
    return operator.await(EventKeeper.address(node), question, PATIENCE).orElseThrow();
  }
}
