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
 */
record StoredErrors(List<Integer> byLevel) {
  static final StoredErrors NONE = new StoredErrors(List.of(0));

  /** Stands for the level of a binding's own instance. */
  static final int OWN = Integer.MAX_VALUE;

  int errorNs(int level) {
    return byLevel.get(Math.min(level, byLevel.size() - 1));
  }

  StoredErrors atLeast(int errorNs) {
    return new StoredErrors(byLevel.stream().map(own -> Math.max(own, errorNs)).toList());
  }

  void write(ByteWriter out) {
    out.writeAll(byLevel, (errorNs, to) -> to.writeVarint(errorNs));
    out.writeByte(0);
  }

  static StoredErrors read(ByteReader in) {
    StoredErrors errors = new StoredErrors(in.readAll(ByteReader::readCount));
    in.skip(1); // A flag that is no longer used.
    return errors;
  }
}
