package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.Route;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Stands in for the sieve, but takes no step. It moves random instances to an engine's rings and
 * back, and hands over whatever the engine is about to step.
 */
public final class TierShuffler {
  private final Engine engine;
  private final RingStore rings;
  private final RandomGenerator random;

  /** How many instances have gone to the rings. */
  public int taken;

  public TierShuffler(Engine engine, RandomGenerator random) {
    this.engine = engine;
    this.rings = Objects.requireNonNullElseGet(engine.rings(), engine::useRings);
    this.random = random;
  }

  /** Hands over the instances that some events match, in some rules. */
  public void beforeEvents(EventBlock block, BitSet rules) {
    for (int event = 0; event < block.size(); event++) {
      for (Route route : engine.program().type(block.type(event)).routes()) {
        if (rules.get(route.rule().index())) {
          handOver(route.rule().index(), Binding.of(route, block, event));
        }
      }
    }
  }

  /** Hands over a rule's instances that are due by a time, but for those that may just expire. */
  public void beforeTimers(int rule, long untilNs, boolean mayExpire) {
    RuleFamily family = rings.families().of(rule);
    if (family != null) {
      int member = rings.families().member(rule);
      IntPredicate states = state -> !mayExpire || !family.endsSilently(member, state);
      while (!rings.handOverDue(rule, Long.MIN_VALUE, untilNs, states, random.nextInt(1, 9))) {}
    }
  }

  private void handOver(int rule, Binding binding) {
    RuleFamily family = rings.families().of(rule);
    if (family == null) {
      return;
    }
    long member = 1L << rings.families().member(rule);
    byte[] keys = binding.keys();
    if (binding.mask() == engine.program().rule(rule).fullMask()) {
      long hash = rings.rowHash(rule, keys, 0);
      byte[] own =
          (family.wide & member) == 0 ? keys : binding.project(1 << family.ownParameter()).keys();
      rings.recall(run -> run.add(family, new long[] {hash}, 0, 1));
      rings.handOver(hash, rings.find(hash, family, own, 0, own.length), member);
    } else {
      while (!rings.handOverChildren(
          family, member, binding.mask(), keys, 0, keys.length, random.nextInt(1, 9))) {}
    }
  }

  /** Has the rings follow a rule's cut, and moves some of its bindings that may be moved. */
  public void atCut(int rule, BiPredicate<Integer, Binding> mayTake) {
    rings.advanced(rule, engine.cutNs(rule), 0);
    RuleFamily family = rings.families().of(rule);
    List<Binding> bindings = new ArrayList<>();
    engine.forEachContaining(rule, Binding.EMPTY, instance -> bindings.add(instance.binding()));
    for (Binding binding : bindings) {
      byte[] keys = binding.keys();
      if (random.nextInt(8) == 0) {
        handOver(rule, binding);
      } else if (family != null
          && random.nextInt(4) > 0
          && mayTake.test(rule, binding)
          && rings.takeBack(rule, rings.rowHash(rule, keys, 0), keys, 0, keys.length)) {
        taken++;
      }
    }
    rings.tidy();
  }
}
