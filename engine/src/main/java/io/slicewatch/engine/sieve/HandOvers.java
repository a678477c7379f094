package io.slicewatch.engine.sieve;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Lookahead;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Moves instances from the rings to the engine, for rules whose events bypass the sieve for a
 * while. It moves those that the events match, and those whose deadlines are due.
 */
final class HandOvers {
  private final EngineCore engine;
  private final RingStore rings;

  HandOvers(EngineCore engine, RingStore rings) {
    this.engine = engine;
    this.rings = rings;
  }

  /**
   * Hands over the instances whose deadlines are at or before a time.
   *
   * @param rules loses those that have more than about {@code mostRows}, and must ask again
   */
  void due(BitSet rules, long untilNs, int mostRows) {
    for (int rule : rules.stream().filter(rings::holdsAny).toArray()) {
      rules.set(rule, rings.handOverDue(rule, rings.cutNs(rule), untilNs, _ -> true, mostRows));
    }
  }

  /** Does the same for the instances that a block's events match. The limit is for each parent. */
  void matching(EventBlock block, BitSet rules, int mostRows) {
    if (rules.stream().noneMatch(rings::holdsAny)) {
      return;
    }
    rings.recall(block, rules);
    for (int event = 0; event < block.size(); event++) {
      for (Entrance entrance : rings.families().entrances(block.type(event))) {
        long members = 0;
        for (long rest = entrance.members(); rest != 0; rest &= rest - 1) {
          int rule = entrance.family.rule(Long.numberOfTrailingZeros(rest)).index();
          members |= rules.get(rule) && rings.holdsAny(rule) ? Long.lowestOneBit(rest) : 0;
        }
        if (members != 0) {
          int member = Long.numberOfTrailingZeros(members);
          Binding binding = Binding.of(entrance.route(member), block, event);
          boolean isWide = entrance.isWhole() && (entrance.family.wide >>> member & 1) != 0;
          int own = isWide ? 1 << entrance.family.ownParameter() : binding.mask();
          boolean isDone = matching(entrance, members, binding.project(own).keys(), mostRows);
          for (long rest = isDone ? 0 : members; rest != 0; rest &= rest - 1) {
            rules.clear(entrance.family.rule(Long.numberOfTrailingZeros(rest)).index());
          }
        }
      }
    }
  }

  private boolean matching(Entrance entrance, long members, byte[] keys, int mostRows) {
    byte[] padded = Arrays.copyOf(keys, keys.length + Long.BYTES);
    if (!entrance.isWhole()) {
      return rings.handOverChildren(
          entrance.family, members, entrance.mask, padded, 0, keys.length, mostRows);
    }
    long hash = 0;
    for (int at = 0; at < keys.length; at += Keys.length(keys, at)) {
      hash = Binding.combine(hash, engine.program().hashKey(keys, at, Keys.length(keys, at)));
    }
    hash ^= entrance.family.salt;
    long place = rings.find(hash, entrance.family, padded, 0, keys.length);
    if (place != RingStore.NONE) {
      rings.handOver(hash, place, members);
    }
    return true;
  }

  /** Returns a sink that hands over what each block matches, and keeps the rings' cuts in step. */
  TraceSink before(TraceSink sink) {
    return new TraceSink() {
      @Override
      public long cutNs(int rule) {
        return sink.cutNs(rule);
      }

      @Override
      public @Nullable Lookahead lookahead() {
        return sink.lookahead();
      }

      @Override
      public void apply(EventBlock block, BitSet rules) {
        matching(block, rules, Integer.MAX_VALUE);
        sink.apply(block, rules);
      }

      @Override
      public void apply(GapNotice notice, BitSet rules) {
        sink.apply(notice, rules);
      }

      @Override
      public void advance(BitSet rules, long timeNs) {
        sink.advance(rules, timeNs);
        rules.stream().forEach(rule -> rings.advanced(rule, timeNs, 0));
        sink.reached(rules, timeNs);
      }
    };
  }
}
