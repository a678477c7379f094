package io.slicewatch.engine.lookups;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event that a look-up may match, or several that are kept as one.
 *
 * @param isSure whether it certainly happened, with the keys under which it is kept
 * @param stamped the cells that it gives by the accepted events in the trace's order. It is null if
 *     by those it is no match
 * @param stampedNs the time of the event that gives those
 * @param others the other cells that it may truly give
 * @param sinceNs see {@link JoinedEvent#sinceNs}
 * @param hasNoDrop whether no dropped event is among those, or gave them cells. Below level 2 it is
 *     always false
 */
@SuppressWarnings("ArrayRecordComponent")
record Origin(
    EventTime time,
    boolean isSure,
    byte @Nullable [][] stamped,
    long stampedNs,
    List<byte[][]> others,
    long sinceNs,
    boolean hasNoDrop) {
  private static final int SURE = 1;
  private static final int STAMPED = 2;
  private static final int LOOKED_UP = 4;
  private static final int NO_DROP = 8;

  boolean mayRestOnDrop() {
    return !hasNoDrop && !others.isEmpty();
  }

  void addPossibleCells(List<byte[][]> all) {
    if (stamped != null) {
      all.add(stamped);
    }
    for (int i = 0; i < others.size(); i++) {
      all.add(others.get(i));
    }
  }

  /** Stands for this and the next in the trace. Cells in which the two differ are unknown. */
  Origin orLater(Origin later) {
    List<byte[][]> possible = new ArrayList<>(2);
    addPossibleCells(possible);
    later.addPossibleCells(possible);
    Origin last = later.stamped != null ? later : this;
    EventTime both =
        later.isSure && time.precedes(later.time)
            ? later.time
            : time.orLater(later.time, (later.isSure ? later : this).time.earliestNs());
    return new Origin(
        both,
        isSure || later.isSure,
        last.stamped,
        last.stampedNs,
        List.<byte[][]>of(Cells.common(possible)),
        Math.min(sinceNs, later.sinceNs),
        later.hasNoDrop && !mayRestOnDrop());
  }

  /** The same origin with only some of its cells. */
  Origin picking(int[] cells) {
    return new Origin(
        time,
        isSure,
        stamped == null ? null : Cells.pick(stamped, cells),
        stampedNs,
        others.stream().map(other -> Cells.pick(other, cells)).toList(),
        sinceNs,
        hasNoDrop);
  }

  void write(ByteWriter out) {
    time.write(out);
    out.writeByte(
        (isSure ? SURE : 0)
            | (hasNoDrop ? NO_DROP : 0)
            | (stamped != null ? STAMPED : 0)
            | (sinceNs != Long.MAX_VALUE ? LOOKED_UP : 0));
    if (stamped != null) {
      Cells.write(stamped, out);
    }
    out.writeVarint(time.stampNs() - stampedNs);
    out.writeVarint(others.size());
    for (int i = 0; i < others.size(); i++) {
      Cells.write(others.get(i), out);
    }
    if (sinceNs != Long.MAX_VALUE) {
      out.writeLong(sinceNs);
    }
  }

  static Origin read(ByteReader in, int cells) {
    EventTime time = EventTime.read(in);
    int flags = in.readByte();
    byte[][] stamped = (flags & STAMPED) != 0 ? Cells.read(in, cells) : null;
    long stampedNs = time.stampNs() - in.readVarint();
    int count = in.readCount();
    List<byte[][]> others = count == 0 ? List.of() : new ArrayList<>(count);
    while (others.size() < count) {
      others.add(Cells.read(in, cells));
    }
    long sinceNs = (flags & LOOKED_UP) != 0 ? in.readLong() : Long.MAX_VALUE;
    return new Origin(
        time, (flags & SURE) != 0, stamped, stampedNs, others, sinceNs, (flags & NO_DROP) != 0);
  }
}
