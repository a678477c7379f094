package io.slicewatch.cluster.shard;

import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TableFullException;
import io.slicewatch.engine.rows.Engine;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * Keeps an exception in one rule's work from stopping the other rules. The same log would cause it
 * again, so it would stop both twins, and again at every start.
 *
 * <p>An engine that has thrown is never used again: the copy loads its state anew. The rules that
 * were at work then retry that stretch of time in groups, which get smaller after each exception. A
 * rule that throws there alone is {@linkplain Engine#abandon abandoned}.
 */
final class RuleCrashes {
  private static final int GROUPS = 16;

  /** Some rules that go from a cut towards a stop together. */
  private record Attempt(BitSet rules, long cutNs, long stopNs) {}

  private static final Attempt NONE = new Attempt(new BitSet(), 0, 0);

  private final ShardSite site;
  private final Map<Integer, Attempt> culprits = new HashMap<>();
  private Attempt current = NONE;
  private Attempt failed = NONE;
  private boolean isScouting;
  private boolean hasScoutFailed;

  RuleCrashes(ShardSite site) {
    this.site = site;
  }

  /** Says whose work comes next. */
  void atWork(BitSet rules, long cutNs, long stopNs) {
    current = new Attempt(rules, cutNs, stopNs);
    isScouting = false;
  }

  void scoutAtWork() {
    current = NONE;
    isScouting = true;
  }

  boolean mayScout() {
    return !hasScoutFailed;
  }

  /**
   * Runs some work, and tells whether it was finished. If not, the state must be loaded again. What
   * is thrown outside any rule's work, by a disk, or for a table that all rules share, is passed
   * on.
   */
  boolean finishes(Runnable work) {
    atWork(NONE.rules, 0, 0);
    try {
      work.run();
      return true;
    } catch (RuntimeException | StackOverflowError e) {
      if (e instanceof UncheckedIOException
          || e instanceof TableFullException
          || e instanceof DamagedTileException
          || (current.rules.isEmpty() && !isScouting)) {
        throw e;
      }
      learn(e);
      return false;
    }
  }

  private void learn(Throwable thrown) {
    if (isScouting) {
      hasScoutFailed = true;
      Shard.LOG.error("{} looks ahead of overdue sources no more. Report this bug", site, thrown);
      return;
    }
    int first = current.rules.nextSetBit(0);
    if (current.rules.cardinality() == 1 && failed.rules.get(first)) {
      culprits.put(first, current);
      Shard.LOG.error(
          "{} gives up rule {}. Report this bug", site, site.program().rule(first).name(), thrown);
    } else {
      failed = new Attempt((BitSet) current.rules.clone(), current.cutNs, current.stopNs);
      Shard.LOG.error("{} loads its state again, to find which rule failed", site, thrown);
    }
  }

  /** Abandons the rules that would throw again in a state that has just been loaded. */
  void abandonCulprits(Engine engine) {
    culprits.forEach((rule, attempt) -> {
      if (engine.cutNs(rule) < attempt.stopNs) {
        engine.abandon(rule, Math.max(attempt.cutNs, engine.cutNs(rule)));
      }
    });
  }

  /** Turns the rules' stops into those of some passes, which keep the groups of suspects apart. */
  List<IntToLongFunction> passes(Engine engine, IntToLongFunction stopNs) {
    Map<Integer, Integer> groupByRule = new HashMap<>();
    int rank = 0;
    for (int rule : failed.rules.stream().toArray()) {
      rank++;
      if (engine.cutNs(rule) < failed.stopNs) {
        groupByRule.put(rule, rank % GROUPS);
      }
    }
    if (groupByRule.isEmpty()) {
      return List.of(stopNs);
    }
    List<IntToLongFunction> passes = new ArrayList<>();
    for (int each = 0; each <= GROUPS; each++) {
      int group = each;
      passes.add(rule ->
          groupByRule.getOrDefault(rule, GROUPS) == group
              ? stopNs.applyAsLong(rule)
              : Engine.BEGINNING);
    }
    return passes;
  }
}
