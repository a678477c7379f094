package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.List;

/**
 * The worst unusual error of a time in the variables that an event meets, or 0.
 *
 * <p>Each level has its own. What a child has stored must not bear on its parent's instance, which
 * it works out only in the stretches in which it is replayed.
 *
 * @param byLevel the last stands for the deeper levels too
 * @param startsTimer whether a timer that the event starts may count from such a time
 */
record StoredErrors(List<Integer> byLevel, boolean startsTimer) {
  static final StoredErrors NONE = new StoredErrors(List.of(0), false);

  /** Stands for the level of a binding's own instance. */
  static final int OWN = Integer.MAX_VALUE;

  int errorNs(int level) {
    return byLevel.get(Math.min(level, byLevel.size() - 1));
  }

  int inTimerNs(int level) {
    return startsTimer ? errorNs(level) : 0;
  }

  void write(ByteWriter out) {
    out.writeAll(byLevel, (errorNs, to) -> to.writeVarint(errorNs));
    out.writeByte(startsTimer ? 1 : 0);
  }

  static StoredErrors read(ByteReader in) {
    return new StoredErrors(in.readAll(ByteReader::readCount), in.readByte() != 0);
  }
}
