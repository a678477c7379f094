package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.VerdictId;
import java.util.NavigableMap;

/**
 * Counts what one rule's types have lost in mass losses, and samples suspects once that is a
 * million events in ten minutes. It reads only logged notices, so every shard decides alike.
 *
 * @param lostEvents those of each period, by its start. Only periods inside the window count
 */
record LossTally(Timeline gaps, NavigableMap<Long, Long> lostEvents) {
  private static final long WINDOW_NS = 600_000_000_000L;
  private static final long PERIOD_NS = WINDOW_NS / 20;
  private static final int LEAST_SAMPLED_LOSS = 1_000_000;

  /** About this many suspects are listed for a loss that makes one of each lost event. */
  private static final int SAMPLE_SIZE = 250;

  void add(GapNotice.Stretch piece) {
    long atNs = piece.atNs();
    if (piece.addedEvents() > 0) {
      lostEvents.headMap(atNs - WINDOW_NS).clear();
      lostEvents.merge(atNs - Math.floorMod(atNs, PERIOD_NS), piece.addedEvents(), Long::sum);
    }
  }

  /** Whether a suspect is listed. Only one that hangs on a recent mass loss may not be. */
  boolean lists(VerdictId id, long timeNs, Cause cause) {
    long total = totalAt(timeNs);
    return total < LEAST_SAMPLED_LOSS
        || !gaps.massLossAllows(cause, timeNs - WINDOW_NS)
        || Long.remainderUnsigned(id.high(), total) < SAMPLE_SIZE;
  }

  boolean samplesAt(long timeNs) {
    return totalAt(timeNs) >= LEAST_SAMPLED_LOSS;
  }

  private long totalAt(long timeNs) {
    long total = 0;
    for (long events : lostEvents.tailMap(timeNs - WINDOW_NS).values()) {
      total += events;
    }
    return total;
  }

  void write(ByteWriter out) {
    out.writeVarint(lostEvents.size());
    lostEvents.forEach((fromNs, events) -> {
      out.writeLong(fromNs);
      out.writeVarint(events);
    });
  }

  /** Takes in what {@link #write} wrote. Snapshots that are merged have counted the same losses. */
  void read(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      lostEvents.merge(in.readLong(), in.readVarint(), Math::max);
    }
  }
}
