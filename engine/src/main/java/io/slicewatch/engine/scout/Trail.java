package io.slicewatch.engine.scout;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.program.EventType;
import java.util.ArrayList;
import java.util.List;

/** Copies of events, numbered as they were added, in pages of plain arrays. */
final class Trail {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_EVENTS = 1 << PAGE_BITS;
  private static final int BYTES_CHUNK = 32 << 10;

  /** What an {@link EventBlock} takes for each event. */
  private static final int EVENT_BYTES = 45;

  private final List<EventBlock> pages = new ArrayList<>();
  private final Sources sources;
  private int[] fieldOffsets = {};
  private byte[] chunk = {};
  private int used;
  private int size;
  private long bytes;

  Trail(Sources sources) {
    this.sources = sources;
  }

  /** Copies an accepted event, and returns its number. */
  int add(EventBlock from, int event, EventType type) {
    if (fieldOffsets.length < type.fieldTypes().length) {
      fieldOffsets = new int[type.fieldTypes().length];
    }
    int offset = from.offset(event);
    int length = type.locateFields(from.bytes(event), offset, false, fieldOffsets) - offset;
    int traceOffset = from.traceOffset(event);
    int traceLength = traceOffset < 0 ? 0 : EventBlock.TRACE_ID_BYTES;
    if (length + traceLength > chunk.length - used) {
      chunk = new byte[Math.max(BYTES_CHUNK, length + traceLength)];
      used = 0;
      bytes += chunk.length;
    }
    if (size % PAGE_EVENTS == 0) {
      pages.add(new EventBlock(PAGE_EVENTS));
      bytes += PAGE_EVENTS * EVENT_BYTES;
    }
    EventBlock page = pages.getLast();
    int copy =
        page.add(
            type.index(),
            from.timeNs(event),
            from.source(event),
            from.sequence(event),
            chunk,
            used);
    System.arraycopy(from.bytes(event), offset, chunk, used, length);
    used += length;
    if (traceLength > 0) {
      System.arraycopy(from.bytes(event), traceOffset, chunk, used, traceLength);
      page.setTraceOffset(copy, used);
      used += traceLength;
    }
    return size++;
  }

  /** The block that holds an event, at {@link #index}. */
  EventBlock block(int number) {
    return pages.get(number >>> PAGE_BITS);
  }

  static int index(int number) {
    return number & (PAGE_EVENTS - 1);
  }

  long timeNs(int number) {
    return block(number).timeNs(index(number));
  }

  /** Compares an event here with one elsewhere, in the trace's order. */
  int compare(int number, EventBlock other, int otherEvent) {
    EventBlock block = block(number);
    int event = index(number);
    int order = Long.compare(block.timeNs(event), other.timeNs(otherEvent));
    order = order != 0 ? order : sources.compare(block.source(event), other.source(otherEvent));
    return order != 0 ? order : Long.compare(block.sequence(event), other.sequence(otherEvent));
  }

  /** Adds a view of an event to a block. */
  static void show(EventBlock from, int event, EventBlock to) {
    int added =
        to.add(
            from.type(event),
            from.timeNs(event),
            from.source(event),
            from.sequence(event),
            from.bytes(event),
            from.offset(event));
    to.setTraceOffset(added, from.traceOffset(event));
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }
}
