package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardMessage.Progress;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.scout.Scout;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a copy's {@link Scout}, and starts it afresh when what it has read is no longer good. Which
 * twin scouts, and which catches up first, is for {@link ScoutDuty} to say.
 */
final class Scouting {
  private static final long PROGRESS_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * If all input is older than this, the whole cluster is behind. A scout then makes no alert
   * prompt, and takes the cores that catching up needs.
   */
  private static final long MAX_INPUT_AGE_NS = TimeUnit.SECONDS.toNanos(5);

  /** A scout that is further behind its input is losing ground, and an engine is faster. */
  private static final long MOST_BEHIND_NS = TimeUnit.SECONDS.toNanos(8);

  private final ShardSite site;
  private final ScoutDuty duty = new ScoutDuty();
  private List<Address> primaries = List.of();
  private @Nullable Scout scout;
  private @Nullable Inbox inbox;
  private boolean isChosen;
  private boolean hasRoomToWait;
  private boolean hasMoreToRead;
  private boolean isWaiting;
  private boolean toldOfStall;
  private long toldNs;

  Scouting(ShardSite site) {
    this.site = site;
    this.toldNs = site.context.monotonicNs();
    mapChanged();
  }

  void mapChanged() {
    List<Address> before = primaries;
    primaries = site.map().lanes().stream().map(LogChain::primary).toList();
    if (before.size() == primaries.size() && !before.equals(primaries)) {
      duty.laneMoved(site.context.monotonicNs());
    }
    isChosen = FirstCopies.of(site.map()).contains(site.copy.id());
  }

  /** Ends a scout whose rule has rows beyond the cut that it reads from. Call it in every turn. */
  void endIfOvertaken(Parts parts) {
    if (isOut()
        && IntStream.range(0, site.program().rules().size())
            .anyMatch(rule -> isOutFor(rule) && parts.isBeyondCut(rule))) {
      close();
    }
  }

  /**
   * Looks a little further ahead of the stalled rules, and tells whether there is more to do.
   *
   * @param isBehind whether the engine has a backlog that it could be working on
   */
  boolean turn(Parts parts, Inbox current, Frontiers frontiers, boolean isBehind) {
    long nowNs = site.context.monotonicNs();
    boolean isWorthIt = frontiers.commonNs() > site.services.clock().nowNs() - MAX_INPUT_AGE_NS;
    // Among a large cluster's sources some are nearly always a little overdue.
    boolean isBusy =
        isBehind
            || site.map().isLarge()
            || !(isOut() || Scout.mayFindAny(site.program(), frontiers.overdue().keySet()));
    boolean mayScout =
        duty.isAffordable(frontiers.overdueNs(), isOut(), isBusy, nowNs)
            && isWorthIt
            && site.crashes.mayScout()
            && parts.isWhole()
            && (isOut()
                || (!parts.crowds(parts.whole()).isAnyInside() && duty.maySetOut(isChosen, nowNs)));
    if (scout != null && !(mayScout && current.equals(inbox) && scout.serves(parts.whole()))) {
      close();
      current.setLatecomers(null);
    }
    if (scout == null && mayScout) {
      Engine engine = parts.whole();
      scout = new Scout(engine, found -> publish(found, engine), Scout.PATIENCE_NS, this::borrow);
      inbox = current;
      current.setLatecomers(scout);
    }
    site.crashes.scoutAtWork();
    Scout out = scout;
    hasMoreToRead =
        out != null
            && site.unmeasured(
                () -> out.advance(current, frontiers.commonNs(), frontiers.overdue()));
    return hasMoreToRead;
  }

  /**
   * The scout knew nothing of late events placed after its rule's cut. The verdict says so, and can
   * then be withdrawn by one that is placed before the verdict's own time. The engine may know less
   * after such news than the scout did, so the verdict also takes the place of the step's suspect.
   */
  private void publish(Verdict found, Engine engine) {
    long cutNs = found.timeNs();
    for (RuleVersion rule : engine.program().rulesNamed(found.rule().name())) {
      if (rule.key() == found.rule().version()) {
        cutNs = Math.min(cutNs, Math.max(rule.fromNs(), engine.cutNs(rule.index())));
      }
    }
    site.accept(found.decidedAt(cutNs), site.gapSuspectOf(found));
  }

  /** Tells the twin how a stall is going, and once that it is over. */
  void turned(long leastCutNs, long commonNs, boolean isCatchingUp) {
    long nowNs = site.context.monotonicNs();
    // The engine shares the scout's thread, and its backlog is spare work, as the twin's is.
    boolean scoutNeedsCpu = hasMoreToRead || site.services.cpuPriority().isShortOfCpu(nowNs);
    isWaiting = hasRoomToWait && (duty.isTwinGaining(nowNs) || (scoutNeedsCpu && leads(commonNs)));
    boolean isStalled = leastCutNs < commonNs - Scout.PATIENCE_NS;
    if (isStalled ? nowNs - toldNs >= PROGRESS_PERIOD_NS : toldOfStall) {
      toldNs = nowNs;
      toldOfStall = isStalled;
      Progress progress = new Progress(leastCutNs, isCatchingUp, isChosen, isOut());
      for (ShardCopy twin : site.twins()) {
        site.context.send(Address.shard(twin.node(), twin.id()), progress);
      }
    }
  }

  void twinProgressed(Progress twin, long leastCutNs, long commonNs) {
    duty.hear(twin, leastCutNs, site.context.monotonicNs());
    if (scout != null
        && twin.cutNs() > leastCutNs
        && twin.cutNs() >= commonNs - Scout.PATIENCE_NS) {
      scout.standDown(twin.cutNs());
    }
  }

  /** The twin then counts on this copy to work off the backlog, and so to end the scouting. */
  boolean isTwinScouting() {
    return duty.isTwinScouting(site.context.monotonicNs());
  }

  /** Whether a rule should leave its backlog for later, for the scout or the twin. */
  boolean defers(int rule) {
    return isWaiting && isOutFor(rule);
  }

  boolean isOutFor(int rule) {
    return scout != null && scout.isOutFor(rule);
  }

  private boolean borrow(long changeBytes) {
    MemoryBudget budget = site.services.rowBudget();
    long spareBytes = budget.lend(changeBytes);
    // Only the engine's progress lets the scout free anything.
    hasRoomToWait = spareBytes > budget.lentBytes() / 8;
    if (spareBytes < 0 && changeBytes > 0) {
      Shard.LOG.info("{} has no memory to look further ahead of an overdue source", site);
    }
    return spareBytes >= 0;
  }

  /** Whether alerts wait for the scout, which then needs input and CPU before any engine does. */
  boolean leads(long commonNs) {
    return scout != null && scout.isOut() && commonNs - scout.passedNs() < MOST_BEHIND_NS;
  }

  /** Whether the scout is ahead of some rule. */
  boolean isOut() {
    return scout != null && scout.isOut();
  }

  void close() {
    if (scout != null) {
      scout.close();
      scout = null;
    }
  }
}
