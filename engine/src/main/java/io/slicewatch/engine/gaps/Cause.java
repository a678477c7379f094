package io.slicewatch.engine.gaps;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.Times;

/**
 * The condition on which a possibility rests: that a gap hid an event of one of some types, at some
 * time in a stretch. Once no gap could have done so, the possibility is dropped. Naming types and
 * times in place of gaps keeps the cost the same whether one source is silent or a thousand.
 *
 * @param types bits from {@link RuleShape#typeBit}
 */
record Cause(long types, long fromNs, long untilNs) {
  static final long ALL_TYPES = -1;

  /** Returns a condition that holds whenever either does. */
  Cause join(Cause other) {
    return covers(other)
        ? this
        : new Cause(
            types | other.types, Math.min(fromNs, other.fromNs), Math.max(untilNs, other.untilNs));
  }

  /** The same events, at times up to so much earlier or later. */
  Cause widened(long byNs) {
    return byNs == 0
        ? this
        : new Cause(types, Times.plus(fromNs, -byNs), Times.plus(untilNs, byNs));
  }

  long digest() {
    return Hashing.komihash5_0().hashLongLongLongToLong(types, fromNs, untilNs) | 1;
  }

  boolean covers(Cause other) {
    return (other.types & ~types) == 0 && fromNs <= other.fromNs && other.untilNs <= untilNs;
  }

  boolean overlaps(Cause other) {
    return (other.types & types) != 0 && fromNs <= other.untilNs && other.fromNs <= untilNs;
  }
}
