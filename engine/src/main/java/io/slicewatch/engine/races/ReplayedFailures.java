package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.gaps.BindingMap;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the replays of one stretch found out about the failures that the rows are about to raise. It
 * is off the heap, since one event can fail all of a parent's children.
 */
final class ReplayedFailures {
  private static final int SUSPECT = 1;
  private static final int TRIED = 2;
  private static final int MEETS_OTHERS = 4;
  private static final int MATCHED = 8;
  private static final int OTHER_TOTALS = 16;

  private final BindingMap map;

  ReplayedFailures(BindingMap map) {
    this.map = map;
  }

  /** Notes an ID under which a failure that is only a suspect may be raised. */
  void suspect(VerdictId id) {
    map.put(key(SUSPECT, id), new byte[0], Long.MAX_VALUE);
  }

  boolean isSuspect(VerdictId id) {
    return !isEmpty() && map.has(key(SUSPECT, id));
  }

  /** See {@link SliceReplay#meetingOthers}. */
  void meetingOthers(VerdictId violation) {
    map.put(key(MEETS_OTHERS, violation), new byte[0], Long.MAX_VALUE);
  }

  boolean meetsOthers(VerdictId violation) {
    return !isEmpty() && map.has(key(MEETS_OTHERS, violation));
  }

  /** See {@link SliceReplay#otherTotals}. */
  void otherTotals(VerdictId violation, List<InstanceState> met) {
    ByteWriter out = new ByteWriter(32 * met.size());
    met.forEach(each -> each.write(out));
    map.put(key(OTHER_TOTALS, violation), out.toArray(), Long.MAX_VALUE);
  }

  List<InstanceState> otherTotalsOf(VerdictId violation) {
    byte[] bytes = isEmpty() ? null : map.get(key(OTHER_TOTALS, violation));
    List<InstanceState> met = new ArrayList<>();
    if (bytes != null) {
      for (ByteReader in = new ByteReader(bytes, 0, bytes.length); in.hasMore(); ) {
        met.add(InstanceState.read(in));
      }
    }
    return met;
  }

  /** See {@link SliceReplay#tried}. */
  void tried(VerdictId violation, Span group) {
    ByteWriter out = new ByteWriter(16);
    group.write(out);
    map.put(key(TRIED, violation), out.toArray(), Long.MAX_VALUE);
  }

  @Nullable Span triedAround(VerdictId violation) {
    byte[] bytes = isEmpty() ? null : map.get(key(TRIED, violation));
    return bytes == null ? null : Span.read(new ByteReader(bytes, 0, bytes.length));
  }

  /** See {@link SliceReplay#matched}. */
  void matched(VerdictId violation, long byNs) {
    ByteWriter out = new ByteWriter(Long.BYTES);
    out.writeLong(byNs);
    map.put(key(MATCHED, violation), out.toArray(), Long.MAX_VALUE);
  }

  long matchedByNs(VerdictId violation) {
    byte[] bytes = isEmpty() ? null : map.get(key(MATCHED, violation));
    return bytes == null ? Long.MIN_VALUE : new ByteReader(bytes, 0, bytes.length).readLong();
  }

  boolean isEmpty() {
    return map.size() == 0;
  }

  void clear() {
    map.clear();
  }

  private static Binding key(int kind, VerdictId id) {
    return new Binding(kind, Keys.pack(id.toString()));
  }
}
