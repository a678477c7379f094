package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardMessage.Digest;
import io.slicewatch.engine.Engine;
import io.slicewatch.rules.program.RuleVersion;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Compares a copy's state with its twin's. Every rule stops for an instant at each multiple of a
 * period of event time, where equal input must have given equal state. A difference is a bug in
 * Slicewatch or bad hardware, and nothing can tell which twin is right, so both say so and go on.
 */
final class TwinDigests {
  static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int KEPT = 64;

  /** The digests of the rules that have stopped at one time so far. */
  private static final class Sum {
    final BitSet rules = new BitSet();
    long digest;
    boolean mayDiffer;
  }

  private record Heard(long copy, Digest digest) {}

  private final Home home;
  private final TreeMap<Long, Sum> partial = new TreeMap<>();
  private final TreeMap<Long, Long> own = new TreeMap<>();
  private final Deque<Heard> early = new ArrayDeque<>();
  private long compared;
  private long mismatches;

  TwinDigests(Home home) {
    this.home = home;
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
    Sum sum = partial.computeIfAbsent(cutNs, _ -> new Sum());
    int running = 0;
    for (RuleVersion rule : engine.program().rules()) {
      // A twin that has not yet heard of a later rule must get the same sum.
      if (rule.fromNs() <= cutNs) {
        running++;
        // A copy that has loaded its state again passes the same times again.
        if (engine.cutNs(rule.index()) == Engine.ABANDONED) {
          sum.rules.set(rule.index());
          sum.mayDiffer |= cutNs < rule.untilNs();
        } else if (rules.get(rule.index()) && !sum.rules.get(rule.index())) {
          sum.rules.set(rule.index());
          sum.mayDiffer |= engine.gaps().hasLocalGap(rule.index());
          sum.digest += engine.digest(rule.index()) * (2L * rule.index() + 1);
        }
      }
    }
    if (running > 0 && sum.rules.cardinality() == running) {
      partial.headMap(cutNs, true).clear();
      if (!sum.mayDiffer) {
        completed(new Digest(cutNs, sum.digest));
      }
    }
    trim(partial);
  }

  private void completed(Digest digest) {
    own.put(digest.cutNs(), digest.digest());
    trim(own);
    for (ShardCopy twin : home.twins()) {
      home.context.send(Address.shard(twin.node(), twin.id()), digest);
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
    Long digest = own.get(heard.digest.cutNs());
    if (digest == null) {
      return false;
    }
    compared++;
    if (digest != heard.digest.digest()) {
      mismatches++;
      Shard.LOG.error(
          "{} and its twin, copy {}, differ at {}. Verdicts of this shard may be wrong."
              + " Keep both nodes' data, and report this as a bug",
          home,
          heard.copy,
          Instant.EPOCH.plusNanos(heard.digest.cutNs()));
    }
    return true;
  }

  private static void trim(NavigableMap<Long, ?> byTime) {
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
