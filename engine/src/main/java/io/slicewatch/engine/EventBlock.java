package io.slicewatch.engine;

import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tags;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable run of events in the trace's order. It holds views: the fields stay in the caller's
 * arrays, which must not change until {@code Engine.apply} returns.
 *
 * <p>An event's fields are concatenated in the order of the program's declaration of its type. An
 * event flagged {@link #LOST} or {@link #LATE} has only its key fields.
 */
public final class EventBlock {
  /** The event was dropped. Its type, keys and time are known, and its other fields are not. */
  public static final int LOST = 1;

  /** The event was refused. If the time that it really had has been judged, it is placed later. */
  public static final int LATE = 2;

  /** Both flags: the event was refused, and none of its error bound has been judged. */
  public static final int REFUSED_IN_TIME = LOST | LATE;

  /** The size of a W3C trace ID. */
  public static final int TRACE_ID_BYTES = 16;

  private static final byte[] NOTHING = {};
  private static final int NO_TRACE = -1;

  /**
   * Storing a reference in an array that has grown old costs the collector's barrier a fence, so a
   * block that was at least this part full takes a new array.
   */
  private static final int RENEWAL_SHARE = 32;

  /** An event's step in the windows of one route's rule. */
  private record Windowed(Route route, StepFields step, @Nullable Windowed next) {}

  private byte[][] bytes;
  private final int[] offsets;
  private final int[] types;
  private final long[] timesNs;
  private final int[] sources;
  private final long[] sequences;
  private final byte[] flags;
  private final int[] traceOffsets;
  private final long[] originalTimesNs;
  private final int[] earlyNs;
  private final int[] lateNs;
  private final long[] tagsNs;
  private final long[] tagGivers;
  private final boolean[] hasOwnTag;
  private @Nullable Windowed @Nullable [] windowed;
  private int size;

  /** A few hundred events for each rule are enough for the engine to run at full speed. */
  public EventBlock(int capacity) {
    bytes = new byte[capacity][];
    offsets = new int[capacity];
    types = new int[capacity];
    timesNs = new long[capacity];
    sources = new int[capacity];
    sequences = new long[capacity];
    flags = new byte[capacity];
    traceOffsets = new int[capacity];
    originalTimesNs = new long[capacity];
    earlyNs = new int[capacity];
    lateNs = new int[capacity];
    tagsNs = new long[capacity];
    tagGivers = new long[capacity];
    hasOwnTag = new boolean[capacity];
  }

  /**
   * Appends an event, and returns its index for the {@code mark} and {@code set} methods.
   *
   * @param type the index of its type in the engine's program
   * @param timeNs its place in time: its effective time, unless it is late
   * @param source its number in the engine's {@link Sources}
   * @param sequence its number within its source, which no other event of the source has
   * @param fields the array that holds its fields
   * @param offset where they start
   */
  public int add(int type, long timeNs, int source, long sequence, byte[] fields, int offset) {
    int event = size++;
    bytes[event] = fields;
    offsets[event] = offset;
    types[event] = type;
    timesNs[event] = timeNs;
    sources[event] = source;
    sequences[event] = sequence;
    flags[event] = 0;
    traceOffsets[event] = NO_TRACE;
    setTiming(event, 0, 0, Tags.NONE);
    return event;
  }

  /**
   * Says that an event truly happened at most {@code early} ns before its time and {@code late} ns
   * after, and what its causal tag was. Without this call its time is exact.
   */
  public void setTiming(int event, int early, int late, long tagNs) {
    earlyNs[event] = early;
    lateNs[event] = late;
    tagsNs[event] = tagNs;
    tagGivers[event] = Tags.NOBODY;
    hasOwnTag[event] = tagNs != Tags.NONE;
  }

  /** Narrows an event's bound, so that it did not happen before a time. */
  public void raiseEarliest(int event, long timeNs) {
    earlyNs[event] = Math.clamp(timesNs[event] - timeNs, 0, earlyNs[event]);
  }

  /** Says whose events that tag follows. Without this call it proves nothing. */
  public void setTagGiver(int event, long giver) {
    tagGivers[event] = giver;
  }

  /** Says that the event's tag is that of an earlier one of its source. */
  public void markTagInherited(int event) {
    hasOwnTag[event] = false;
  }

  public void markLost(int event) {
    flags[event] |= LOST;
  }

  public void markLate(int event, long originalTimeNs) {
    flags[event] |= LATE;
    originalTimesNs[event] = originalTimeNs;
  }

  /** Says where the event's trace ID is, in the array that holds its fields. */
  public void setTraceOffset(int event, int offset) {
    traceOffsets[event] = offset;
  }

  /** Notes an event's step in the windows of a rule that it is about to reach. */
  public void setWindowStep(int event, Route route, StepFields step) {
    @Nullable Windowed[] all = allWindowed();
    all[event] = new Windowed(route, step, all[event]);
  }

  /** Returns that, or null if the route has no windows. */
  public @Nullable StepFields windowStep(int event, Route route) {
    Windowed found = windowed == null ? null : windowed[event];
    while (found != null
        && (found.route.trigger() != route.trigger()
            || found.route.rule().index() != route.rule().index())) {
      found = found.next;
    }
    return found == null ? null : found.step;
  }

  /** Returns the array that has an event's fields as {@link Route#stepType} has them. */
  public byte[] stepBytes(int event, Route route) {
    StepFields step = windowStep(event, route);
    return step == null ? bytes[event] : step.fields();
  }

  /** Returns where they start there. */
  public int stepOffset(int event, Route route) {
    return windowStep(event, route) == null ? offsets[event] : 0;
  }

  private @Nullable Windowed[] allWindowed() {
    @Nullable Windowed[] all = windowed == null ? new Windowed[capacity()] : windowed;
    windowed = all;
    return all;
  }

  /** Returns a block with the events from one on, which are views of the same arrays. */
  public EventBlock copyFrom(int first) {
    EventBlock rest = new EventBlock(size - first);
    rest.addAll(this, first, size);
    return rest;
  }

  /** Appends the events of another block from one index up to another. */
  public void addAll(EventBlock from, int first, int end) {
    int count = end - first;
    System.arraycopy(from.bytes, first, bytes, size, count);
    System.arraycopy(from.offsets, first, offsets, size, count);
    System.arraycopy(from.types, first, types, size, count);
    System.arraycopy(from.timesNs, first, timesNs, size, count);
    System.arraycopy(from.sources, first, sources, size, count);
    System.arraycopy(from.sequences, first, sequences, size, count);
    System.arraycopy(from.flags, first, flags, size, count);
    System.arraycopy(from.traceOffsets, first, traceOffsets, size, count);
    System.arraycopy(from.originalTimesNs, first, originalTimesNs, size, count);
    System.arraycopy(from.earlyNs, first, earlyNs, size, count);
    System.arraycopy(from.lateNs, first, lateNs, size, count);
    System.arraycopy(from.tagsNs, first, tagsNs, size, count);
    System.arraycopy(from.tagGivers, first, tagGivers, size, count);
    System.arraycopy(from.hasOwnTag, first, hasOwnTag, size, count);
    if (from.windowed != null) {
      System.arraycopy(from.windowed, first, allWindowed(), size, count);
    }
    size += count;
  }

  /** Appends an event of another block, as a type whose fields are elsewhere. */
  public void addAs(
      EventBlock from, int event, int type, byte[] fields, int offset, int traceOffset) {
    int copy =
        add(type, from.timesNs[event], from.sources[event], from.sequences[event], fields, offset);
    flags[copy] = from.flags[event];
    traceOffsets[copy] = traceOffset;
    originalTimesNs[copy] = from.originalTimesNs[event];
    setTiming(copy, from.earlyNs[event], from.lateNs[event], from.tagsNs[event]);
    tagGivers[copy] = from.tagGivers[event];
    hasOwnTag[copy] = from.hasOwnTag[event];
  }

  /** Empties the block and lets go of the arrays. */
  public void clear() {
    if (size * RENEWAL_SHARE >= bytes.length) {
      bytes = new byte[bytes.length][];
    } else {
      Arrays.fill(bytes, 0, size, NOTHING);
    }
    if (windowed != null) {
      Arrays.fill(windowed, 0, size, null);
    }
    size = 0;
  }

  /** Returns the index of the first event after a time, searching from an index. */
  public int firstAfter(long timeNs, int from) {
    int low = from;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      low = timesNs[middle] <= timeNs ? middle + 1 : low;
      high = timesNs[middle] <= timeNs ? high : middle;
    }
    return low;
  }

  public int size() {
    return size;
  }

  public int capacity() {
    return types.length;
  }

  public boolean isFull() {
    return size == types.length;
  }

  public byte[] bytes(int event) {
    return bytes[event];
  }

  public int offset(int event) {
    return offsets[event];
  }

  public int type(int event) {
    return types[event];
  }

  public long timeNs(int event) {
    return timesNs[event];
  }

  /** Returns the effective time, which for a late event is before {@link #timeNs}. */
  public long originalTimeNs(int event) {
    return (flags[event] & LATE) != 0 ? originalTimesNs[event] : timesNs[event];
  }

  /** Returns whether a late event is placed after its own time. */
  public boolean isOutOfPlace(int event) {
    return (flags[event] & LATE) != 0 && originalTimesNs[event] != timesNs[event];
  }

  /**
   * Whether a rule takes an event through a route, or stopped just before it. Then only races need
   * it, since it may have come before one of the rule's last steps.
   */
  public boolean bearsOn(Route route, int event) {
    long untilNs = route.untilNs();
    return route.appliesAt(timesNs[event])
        || (untilNs == route.rule().untilNs()
            && route.fromNs() < untilNs
            && (flags[event] & LATE) == 0
            && earliestNs(event) - Protocol.MAX_ERROR_NS < untilNs
            && untilNs <= timesNs[event]);
  }

  /** Returns the earliest time at which an event can truly have happened. */
  public long earliestNs(int event) {
    return timesNs[event] - earlyNs[event];
  }

  /** Returns the latest time at which an event can truly have happened. */
  public long latestNs(int event) {
    return timesNs[event] + lateNs[event];
  }

  /** Returns the {@link ErrorGrade} of an event's time. */
  public int errorGrade(int event) {
    return ErrorGrade.of(Math.max(earlyNs[event], lateNs[event]));
  }

  /**
   * Returns an event's causal tag, or {@link Tags#NONE} if it has none that could settle a race.
   */
  public long tagNs(int event) {
    return tagsNs[event];
  }

  public long tagGiver(int event) {
    return tagGivers[event];
  }

  public boolean hasOwnTag(int event) {
    return hasOwnTag[event];
  }

  public int source(int event) {
    return sources[event];
  }

  public long sequence(int event) {
    return sequences[event];
  }

  /** Returns {@link #LOST} and {@link #LATE} as bits, or 0 for an accepted event. */
  public int flags(int event) {
    return flags[event];
  }

  /** Returns where the trace ID is in {@link #bytes}, or a negative number if there is none. */
  public int traceOffset(int event) {
    return traceOffsets[event];
  }
}
