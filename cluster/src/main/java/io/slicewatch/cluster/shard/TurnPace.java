package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.feed.FeedTick;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.services.CpuPriority;
import io.slicewatch.cluster.shard.ShardMessage.Standing;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a copy may take its next turn. A copy that alerts wait for claims its node's {@link
 * CpuPriority} when it is short of CPU, and the node's redundant copies then rest. Which kind a
 * copy is follows from its {@link Rank}, for which it tells the other copies of its range how far
 * it is.
 */
final class TurnPace {
  private static final long TELL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int TURNS_FOR_PIECES = 8;
  private static final long MOST_REST_NS = TimeUnit.SECONDS.toNanos(10);

  /** A copy that is late for longer is in an overload, and no longer just catching up. */
  private static final long CATCH_UP_NS = TimeUnit.SECONDS.toNanos(30);

  private final ShardSite site;
  private final CpuPriority cpuPriority;
  private final Rank rank = new Rank();
  private final AlternateTicks alternateTicks;

  private List<ShardCopy> others = List.of();
  private @Nullable ShardCopy liveTwin;
  private boolean live;
  private boolean isGivingPiece;
  private boolean isBeingCopied;
  private boolean isOnlyCopy;

  /** When it last had a running twin, or was on time. */
  private long soundNs;

  private long reachedNs = Long.MIN_VALUE / 2;
  private boolean backlogged;
  private long backloggedNs;
  private long lastNs;
  private long lastCpuNs;
  private long toldNs;
  private long restsUntilNs;

  TurnPace(ShardSite site) {
    this.site = site;
    this.cpuPriority = site.services.cpuPriority();
    this.restsUntilNs = site.context.monotonicNs();
    this.toldNs = restsUntilNs - TELL_NS;
    this.soundNs = restsUntilNs;
    this.alternateTicks = new AlternateTicks(restsUntilNs);
    mapChanged();
  }

  void mapChanged() {
    ShardCopy own = site.map().shard(site.copy.id());
    live = own != null && own.live();
    others =
        site.map().shards().stream()
            .filter(other ->
                other.id() != site.copy.id() && ShardSite.rangeOf(other).overlaps(site.range))
            .toList();
    liveTwin =
        site.twins().stream()
            .filter(twin -> live && twin.live() && site.map().isUp(twin.node()))
            .findFirst()
            .orElse(null);
    isOnlyCopy =
        live && others.stream().noneMatch(other -> other.live() && site.map().isUp(other.node()));
    isBeingCopied =
        live && others.stream().anyMatch(other -> !other.live() && site.map().isUp(other.node()));
  }

  void heard(long copy, Standing standing) {
    ShardCopy other = site.map().shard(copy);
    if (other != null) {
      boolean covers = ShardSite.rangeOf(other).contains(site.range);
      boolean winsTies = other.live() == live ? Rank.winsTies(copy, site.copy.id()) : other.live();
      rank.hear(
          copy,
          standing,
          new Rank.Relation(covers, other.live(), winsTies),
          site.context.monotonicNs());
    }
  }

  /**
   * Takes a turn that has just ended.
   *
   * @param backlogNs the event time that it left undone and could have done
   * @param newReachedNs see {@link Standing}
   */
  void turned(long startNs, long backlogNs, long newReachedNs) {
    long nowNs = site.context.monotonicNs();
    reachedNs = newReachedNs;
    Rank.Role role = rank.role(reachedNs, site.services.clock().nowNs(), nowNs);
    soundNs = isOnlyCopy && isLate() ? soundNs : nowNs;
    backloggedNs += nowNs - (backlogged ? lastNs : startNs);
    if (backlogNs > 0) {
      long cpuNs = site.context.cpuNs();
      if (backlogged && role == Rank.Role.LEADS) {
        double cores = (double) (cpuNs - lastCpuNs) / (double) Math.max(1, nowNs - lastNs);
        if (goesFirst(nowNs)) {
          cpuPriority.leftOverByOnlyCopy(backlogNs, cores, nowNs);
        } else {
          cpuPriority.leftOver(backlogNs, cores, nowNs);
        }
      }
      lastCpuNs = cpuNs;
    }

    backlogged = backlogNs > 0;
    lastNs = nowNs;
    restsUntilNs = nowNs + restNs(role, nowNs - startNs, nowNs);
    tell(nowNs);
  }

  /**
   * Under a long overload nothing is spare, and a new copy would never get its state or catch up.
   * So a copy whose alerts are late in any case leaves a third of its time to that. One that is
   * being cut leaves nearly all, while pieces fetch from it: only they can end its overload.
   */
  private long restNs(Rank.Role role, long turnNs, long nowNs) {
    if (role == Rank.Role.GIVES_WAY
        || (role == Rank.Role.FOLLOWS && cpuPriority.isClaimedByOnlyCopy(nowNs))) {
      return cpuPriority.restNs(turnNs, nowNs);
    }
    if (isLate() && isGivingPiece) {
      return Math.min(MOST_REST_NS, TURNS_FOR_PIECES * turnNs);
    }
    return isBeingCopied && isLate() && !goesFirst(nowNs) ? turnNs / 2 : 0;
  }

  private boolean isLate() {
    return !Rank.isPrompt(reachedNs, site.services.clock().nowNs());
  }

  /**
   * Whether every redundant copy gives way to this one, however late. Lanes hold sources back for a
   * copy without a twin, so when that is behind it makes all others late.
   */
  private boolean goesFirst(long nowNs) {
    return isOnlyCopy && nowNs - soundNs < CATCH_UP_NS;
  }

  /** Copies that all keep up have nothing to settle, and say nothing. */
  private void tell(long nowNs) {
    boolean asks = !live || backlogged || cpuPriority.isClaimed(nowNs);
    if ((asks || rank.isAsked(nowNs)) && nowNs - toldNs >= TELL_NS) {
      toldNs = nowNs;
      Standing standing = new Standing(reachedNs, asks);
      others.forEach(other -> site.context.send(Address.shard(other.node(), other.id()), standing));
    }
  }

  /**
   * Says whether a piece of this copy's range is fetching its state from here. Returns whether that
   * has just ended.
   */
  boolean setGivingPiece(boolean isGiving) {
    boolean hasEnded = isGivingPiece && !isGiving;
    isGivingPiece = isGiving;
    restsUntilNs = hasEnded ? site.context.monotonicNs() : restsUntilNs;
    return hasEnded;
  }

  /** Follows each turn. See {@link AlternateTicks#review}. */
  void sawBounds(long boundsNs) {
    alternateTicks.review(backloggedNs, boundsNs, lastNs);
  }

  /** How long new input may wait, since the twin checks it in this tick. */
  long leftToTwinNs() {
    if (liveTwin == null) {
      return 0;
    }
    return alternateTicks.waitNs(
        Rank.winsTies(site.copy.id(), liveTwin.id()),
        FeedTick.of(site.map(), site.program().latest().rules().size()),
        site.services.clock().nowNs());
  }

  /** The time until the next turn may start. */
  long restNs() {
    return Math.max(0, restsUntilNs - site.context.monotonicNs());
  }

  /** Whether it is known to be about as far as every other copy that is getting on. */
  boolean isLevel() {
    return rank.isLevel(reachedNs, site.context.monotonicNs());
  }

  /** For how long, in all, the copy has been working or had work waiting. */
  long backloggedNs() {
    return backloggedNs;
  }
}
