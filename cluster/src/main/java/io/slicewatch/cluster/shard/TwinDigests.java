package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardMessage.Digest;
import io.slicewatch.cluster.shard.ShardMessage.PeriodDigest;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares a copy's state with its twin's. Every rule stops for an instant at each multiple of a
 * period of event time, where equal input must have given equal state. A difference is a bug in
 * Slicewatch or bad hardware, and nothing can tell which twin is right, so both say so and go on.
 *
 * <p>Only after the cluster has lost events or a state may twins have had different input. Both are
 * right, as each has a gap for what it lacks, and the one that knows less takes the other's state.
 * So does one of two that have each upgraded a checkpoint of their own.
 *
 * <p>Two releases may keep the same doubt in different ways, so twins on those may differ too.
 */
final class TwinDigests {
  static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(5);
  static final int UPGRADE_BITS = 48;
  private static final long RELEASE =
      Long.MIN_VALUE | (long) Release.highestLevel() << UPGRADE_BITS;
  private static final int KEPT = 64;
  private static final long NO_LOSS = Long.MAX_VALUE;

  /** The digests of the rules that have stopped at one time so far. */
  private static final class Sum {
    final BitSet rules = new BitSet();
    long digest;
    boolean mayDiffer;
    long lossNs = NO_LOSS;
    PeriodDigest period;

    Sum(long cutNs) {
      period = new PeriodDigest(cutNs, 0, 0);
    }
  }

  private record Heard(long copy, Digest digest) {}

  final PeriodDigests periods;
  private final ShardSite site;
  private final TreeMap<Long, Sum> partial = new TreeMap<>();
  private final TreeMap<Long, Digest> own = new TreeMap<>();
  private final Deque<Heard> early = new ArrayDeque<>();
  private @Nullable ShardCopy betterTwin;
  private long upgrade;
  private long compared;
  private long mismatches;
  private long lastMismatchNs = Long.MIN_VALUE;

  TwinDigests(ShardSite site) {
    this.site = site;
    this.periods = new PeriodDigests(site, this::mismatch);
  }

  /** See {@link StateHeader#upgrade}. */
  long upgrade() {
    return upgrade;
  }

  void setUpgrade(long ofState) {
    upgrade = ofState;
    site.twinMayDoubt = ofState != 0;
  }

  /** The first time after a cut at which a rule stops. */
  static long nextStopNs(long cutNs) {
    return (Math.floorDiv(cutNs, PERIOD_NS) + 1) * PERIOD_NS;
  }

  /** Notes that some rules have been advanced to a time. */
  void advanced(Engine engine, BitSet rules, long cutNs) {
    if (cutNs % PERIOD_NS != 0) {
      return;
    }
    Sum sum = partial.computeIfAbsent(cutNs, Sum::new);
    int running = 0;
    for (RuleVersion rule : engine.program().rules()) {
      // A twin that has not yet heard of a later rule must get the same sum.
      if (rule.fromNs() <= cutNs) {
        running++;
        // A copy that has loaded its state again passes the same times again.
        if (engine.cutNs(rule.index()) == Engine.ABANDONED) {
          sum.rules.set(rule.index());
          sum.mayDiffer |= cutNs < rule.verdictsUntilNs();
        } else if (rules.get(rule.index()) && !sum.rules.get(rule.index())) {
          sum.rules.set(rule.index());
          add(sum, engine, rule, cutNs);
        }
      }
    }
    if (running > 0 && sum.rules.cardinality() == running) {
      partial.headMap(cutNs, true).clear();
      periods.completed(sum.period, RELEASE | upgrade);
      if (!sum.mayDiffer) {
        Long lossNs = sum.lossNs == NO_LOSS ? null : sum.lossNs;
        completed(new Digest(cutNs, sum.digest, lossNs, RELEASE | upgrade));
      }
    }
    trim(partial);
  }

  private static void add(Sum sum, Engine engine, RuleVersion rule, long cutNs) {
    List<Gap> gaps = engine.gaps().gapsThatCount(rule.index());
    boolean mayDiffer = gaps.stream().anyMatch(Gap::isLocal);
    // The twin may have come this far before it heard that the rule was stopped early.
    mayDiffer |= rule.untilNs() < rule.verdictsUntilNs() && cutNs < rule.removedNs();
    long lossNs = lossNs(gaps, cutNs);
    long digest = engine.digest(rule.index());
    sum.mayDiffer |= mayDiffer;
    sum.lossNs = Math.min(sum.lossNs, lossNs);
    sum.digest += digest * (2L * rule.index() + 1);
    if (!mayDiffer && lossNs == NO_LOSS) {
      sum.period = PeriodDigests.with(sum.period, engine, rule, digest);
    }
  }

  /** Twins have the same gaps, but not from the same times. So their ages are added up. */
  private static long lossNs(List<Gap> gaps, long cutNs) {
    long sinceNs = NO_LOSS;
    for (Gap gap : gaps) {
      if (gap.reason() == Gap.Reason.FORGOTTEN || gap.reason() == Gap.Reason.VANISHED) {
        sinceNs = Math.max(0, Math.min(sinceNs, cutNs) - (cutNs - gap.fromNs()));
      }
    }
    return sinceNs;
  }

  private void completed(Digest digest) {
    own.put(digest.cutNs(), digest);
    trim(own);
    for (ShardCopy twin : site.twins()) {
      site.context.send(Address.shard(twin.node(), twin.id()), digest);
    }
    early.removeIf(this::compare);
  }

  void receive(Address from, Digest digest) {
    Heard heard = new Heard(from.id(), digest);
    if (!compare(heard)) {
      early.add(heard);
      if (early.size() > KEPT) {
        early.removeFirst();
      }
    }
  }

  /** Returns whether this copy has a digest for the same time. */
  private boolean compare(Heard heard) {
    Digest digest = own.get(heard.digest.cutNs());
    if (digest == null) {
      return false;
    }
    compared++;
    boolean isSameRelease = heard.digest.upgrade() >>> UPGRADE_BITS == RELEASE >>> UPGRADE_BITS;
    site.twinMayDoubt |= !isSameRelease;
    if (digest.digest() == heard.digest.digest()) {
      if (isSameRelease) {
        upgrade = Math.max(upgrade, heard.digest.upgrade() ^ RELEASE);
        site.twinMayDoubt = false;
      }
      return true;
    }
    long ownNs = Objects.requireNonNullElse(digest.lossNs(), NO_LOSS);
    long twinNs = Objects.requireNonNullElse(heard.digest.lossNs(), NO_LOSS);
    if (ownNs < twinNs || (ownNs == twinNs && ownNs != NO_LOSS && heard.copy < site.copy.id())) {
      betterTwin = site.map().shard(heard.copy);
    } else if (twinNs == NO_LOSS && isSameRelease && digest.upgrade() < heard.digest.upgrade()) {
      betterTwin = site.map().shard(heard.copy);
    } else if (twinNs == NO_LOSS && digest.upgrade() == heard.digest.upgrade()) {
      mismatch(digest.cutNs());
    }
    return true;
  }

  private void mismatch(long cutNs) {
    if (cutNs != lastMismatchNs) {
      lastMismatchNs = cutNs;
      mismatches++;
      Shard.LOG.error(
          "{} and its twin differ at {}. Verdicts of this shard may be wrong."
              + " Keep both nodes' data, and report this as a bug",
          site,
          Instant.EPOCH.plusNanos(cutNs));
    }
  }

  void prefer(long twin) {
    betterTwin = site.map().shard(twin);
  }

  /** The twin whose state this copy should take, if any. The copy's digests are then forgotten. */
  @Nullable ShardCopy takeBetterTwin() {
    ShardCopy twin = betterTwin;
    if (twin != null) {
      betterTwin = null;
      partial.clear();
      own.clear();
      early.clear();
      periods.clear();
    }
    return twin;
  }

  static void trim(NavigableMap<Long, ?> byTime) {
    while (byTime.size() > KEPT) {
      byTime.pollFirstEntry();
    }
  }

  long compared() {
    return compared;
  }

  long mismatches() {
    return mismatches;
  }
}
