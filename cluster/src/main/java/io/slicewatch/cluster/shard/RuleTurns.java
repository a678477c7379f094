package io.slicewatch.cluster.shard;

import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Shares a copy's turn among its rules. Each may take so many steps, and is then interrupted, even
 * within a single instant. So one rule's storm is spread over many turns while the others go on,
 * and that rule alone waits while the verdict log has no room.
 *
 * <p>A state cannot be saved while a rule is interrupted. So while a save is wanted, a rule that
 * has finished its storm starts no other.
 */
final class RuleTurns {
  /** Some 7,000 verdicts, and about 10 ms. */
  private static final int STEPS_PER_TURN = 1 << 16;

  /** A save that is not asked for again in this time is no longer wanted. */
  private static final long WANTED_NS = TimeUnit.MILLISECONDS.toNanos(1200);

  /** A storm that needs several turns for each stretch of input is not over between two of them. */
  private static final long STORM_LASTS_NS = TimeUnit.SECONDS.toNanos(1);

  final RuleShares shares = new RuleShares();

  private final ShardSite site;
  private final Parts parts;
  private final Scouting scouting;
  private final TwinDigests digests;
  private final BitSet heldForSave = new BitSet();
  private final Map<Integer, Long> resumedNsByRule = new HashMap<>();
  private long wantedUntilNs = Long.MIN_VALUE;

  RuleTurns(ShardSite site, Parts parts, Scouting scouting, TwinDigests digests) {
    this.site = site;
    this.parts = parts;
    this.scouting = scouting;
    this.digests = digests;
  }

  void start() {
    for (Engine engine : parts.engines()) {
      engine.startTurn(STEPS_PER_TURN, rule -> parts.isWhole() && !scouting.isOutFor(rule));
    }
    if (!heldForSave.isEmpty() && site.context.monotonicNs() > wantedUntilNs) {
      heldForSave.clear();
    }
    if (!resumedNsByRule.isEmpty()) {
      long nowNs = site.context.monotonicNs();
      resumedNsByRule.values().removeIf(resumedNs -> nowNs - resumedNs > STORM_LASTS_NS);
    }
  }

  /**
   * Gives the interrupted rules their part of a turn, and tells whether there were any. They get as
   * much time as the other rules have had. On a busy copy they would otherwise hardly move.
   */
  boolean resume(long turnStartNs) {
    long nowNs = site.context.monotonicNs();
    long untilNs = nowNs + (nowNs - turnStartNs);
    boolean any = resumeEach();
    for (boolean more = any;
        more && site.context.monotonicNs() - untilNs < 0 && !site.isBackedUp(); ) {
      start();
      more = resumeEach();
    }
    return any;
  }

  private boolean resumeEach() {
    if (!parts.isWhole()) {
      return resumeParts();
    }
    Engine engine = parts.whole();
    BitSet rules = engine.interrupted();
    for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
      resume(engine, rule);
      if (!engine.isInterrupted(rule)) {
        BitSet finished = new BitSet();
        finished.set(rule);
        digests.advanced(engine, finished, engine.cutNs(rule));
        heldForSave.set(rule, site.context.monotonicNs() <= wantedUntilNs);
      }
    }
    return !rules.isEmpty();
  }

  /** While a copy merges, only an overflow of verdicts interrupts a rule. */
  private boolean resumeParts() {
    boolean any = false;
    for (Engine engine : parts.engines()) {
      BitSet rules = engine.interrupted();
      rules.stream().forEach(rule -> resume(engine, rule));
      any |= !rules.isEmpty();
    }
    return any;
  }

  private void resume(Engine engine, int rule) {
    BitSet only = new BitSet();
    only.set(rule);
    site.crashes.atWork(only, engine.cutNs(rule), engine.cutNs(rule) + 1);
    engine.resume(rule);
    resumedNsByRule.put(rule, site.context.monotonicNs());
  }

  /** Whether a rule should be given no more input for now. */
  boolean holds(int rule) {
    if (parts.isWhole()) {
      Engine engine = parts.whole();
      return engine.isInterrupted(rule)
          || (heldForSave.get(rule) && !parts.crowds(engine).isInside(rule));
    }
    return parts.engines().stream().anyMatch(engine -> engine.isInterrupted(rule));
  }

  /** Whether a rule has more timers, children, races or verdicts than a turn has room for. */
  boolean isInStorm(int rule) {
    return holds(rule) || isInRaces(rule) || resumedNsByRule.containsKey(rule);
  }

  /**
   * Whether a storm has put a rule so far behind its frontier that the lanes should slow down. They
   * never do for one that runs away or is being stopped, since stopping needs their time to move
   * on.
   */
  boolean isOverwhelmed(int rule, long lagNs) {
    return lagNs > RuleShares.MOST_LAG_NS
        && isInStorm(rule)
        && !shares.runsAway(rule)
        && !isBeingRemoved(site.program().rule(rule));
  }

  private boolean isBeingRemoved(RuleVersion rule) {
    return rule.removedNs() != Long.MAX_VALUE
        || site.map().changes().getLast().suspended().containsKey(rule.name())
        || site.services.programs().latest(site.map()).latest().rule(rule.name()).isEmpty();
  }

  /** Whether a rule stays at its cut turn after turn, for races or for hand-overs. */
  boolean isInRaces(int rule) {
    return parts.isWhole() && parts.whole().isBusy(rule);
  }

  /** Whether a whole state can be saved now. If not, it can be once the present storms are over. */
  boolean makeWayForSave() {
    Engine engine = parts.whole();
    boolean isClear =
        engine.interrupted().isEmpty()
            && !engine.hasQueuedVerdicts()
            && !parts.crowds(engine).isAnyInside();
    wantedUntilNs = isClear ? Long.MIN_VALUE : site.context.monotonicNs() + WANTED_NS;
    return isClear;
  }
}
