package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.gaps.BindingMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The times in one stretch at which each binding's differing orders come to agree, in order. */
final class Settlements {
  private final BindingMap map;

  Settlements(BindingMap map) {
    this.map = map;
  }

  /** Notes all of one binding's. */
  void put(Binding binding, List<Long> timesNs) {
    ByteBuffer out = ByteBuffer.allocate(timesNs.size() * Long.BYTES);
    timesNs.stream().sorted().forEach(out::putLong);
    put(binding, out.array());
  }

  private void put(Binding binding, byte[] timesNs) {
    if (timesNs.length == 0) {
      map.remove(binding);
    } else {
      map.put(binding, timesNs, ByteBuffer.wrap(timesNs).getLong());
    }
  }

  long firstNs() {
    return map.size() == 0 ? Long.MAX_VALUE : map.firstDueNs();
  }

  Binding takeFirst() {
    Binding first = Objects.requireNonNull(map.firstDueBy(Long.MAX_VALUE));
    byte[] timesNs = Objects.requireNonNull(map.get(first));
    put(first, Arrays.copyOfRange(timesNs, Long.BYTES, timesNs.length));
    return first;
  }

  void clear() {
    map.clear();
  }
}
