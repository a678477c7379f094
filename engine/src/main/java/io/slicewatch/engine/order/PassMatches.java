package io.slicewatch.engine.order;

import static io.slicewatch.engine.memory.Memory.LINE_BYTES;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.MatchColumns;
import io.slicewatch.engine.paths.RowImage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The matches of one pass, which a {@link BatchMatcher} finds. They include lost and late events
 * and parents' events. They lie in <em>runs</em>, each of one entrance, and in no order of time.
 */
public final class PassMatches extends MatchColumns {
  /** What the arrays take for each match. */
  private static final int BYTES_PER_MATCH = 61;

  /**
   * The part of a batch that is in the pass.
   *
   * @param eventShift an event's number in the pass, less its index in the batch
   * @param byteShift the same for an offset
   */
  private record Part(Batch batch, int eventShift, int byteShift) {}

  /** Runs whose events were parted together, and so lie among each other. */
  private record Chunk(int endRun, int endByte) {}

  public int runCount;

  /** By run, its first position. The last one's end follows. */
  public int[] runStarts = new int[16];

  // The widest bounds in the batches.
  public int mostEarlyNs;
  public int mostLateNs;

  /** The flags that any match has. */
  public int allFlags;

  /** By position, the number of its event in the pass. */
  int[] events = {};

  int eventCount;
  private int[] partByEvent = {};
  private Part[] parts = new Part[16];
  private int partCount;
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private Chunk fetched = new Chunk(0, 0);

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  @Override
  protected void grow(int capacity) {
    super.grow(capacity);
    events = Arrays.copyOf(events, capacity);
  }

  /**
   * Takes some of a batch's events, given the offsets of their rows, and returns where those go.
   */
  int addEvents(Batch batch, int from, int to, int start, int end) {
    if (eventCount + to - from > partByEvent.length) {
      partByEvent = Arrays.copyOf(partByEvent, eventCount + to - from + eventCount / 2);
    }
    parts = partCount < parts.length ? parts : Arrays.copyOf(parts, 2 * partCount);
    Arrays.fill(partByEvent, eventCount, eventCount + to - from, partCount);
    int at = addBytes(batch.bytes, start, end - start);
    parts[partCount++] = new Part(batch, eventCount - from, at - start);
    eventCount += to - from;
    mostEarlyNs = Math.max(mostEarlyNs, batch.mostEarlyNs);
    mostLateNs = Math.max(mostLateNs, batch.mostLateNs);
    return at;
  }

  /** Makes a run of the matches that have been written after the last. */
  void addRun(int count) {
    if (runCount + 2 > runStarts.length) {
      runStarts = Arrays.copyOf(runStarts, 2 * runStarts.length);
    }
    size += count;
    runStarts[++runCount] = size;
  }

  /** Says that the runs so far have no later event. */
  void endChunk() {
    chunks.add(new Chunk(runCount, byteCount));
  }

  /**
   * Reads a run into the cache, and if it starts a chunk, all of that chunk's bytes. Reading in
   * order costs a tenth of the misses that its keys would have. Call it for runs in rising order.
   */
  public void fetch(int run) {
    int firstByte = fetched.endByte;
    while (run >= fetched.endRun) {
      firstByte = fetched.endByte;
      fetched = chunks.removeFirst();
    }
    long sum = 0;
    for (int at = firstByte; at < fetched.endByte; at += LINE_BYTES) {
      sum += bytes[at];
    }
    touched = sum + touch(runStarts[run], runStarts[run + 1]);
  }

  /** Overlaps the cache misses of reading the keys of the first so many of some positions. */
  public void fetchKeys(int[] positions, int count) {
    for (int i = 0; i < count; i++) {
      scratch[i] = keysAt[positions[i]] + keyLengths[positions[i]] / 2;
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bytes[scratch[i]];
    }
    touched = sum;
  }

  /**
   * Does the same for all that a search for races reads of them, much of which is in their batches.
   * Each loop takes one hop for all.
   */
  public void fetchEvents(int[] positions, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int at = positions[i];
      sum += timesNs[at] + origins[at] + entrances[at] + fieldsAt[at] + wideKeyLengths[at];
      sum += wideKeysAt[at] + wideHashes[at] + hashes[at] + flags[at];
      scratch[i] = events[at];
    }
    for (int i = 0; i < count; i++) {
      scratch[i] = partByEvent[scratch[i]];
    }
    for (int i = 0; i < count; i++) {
      Part part = parts[scratch[i]];
      int at = positions[i];
      sum += part.batch.touch(events[at] - part.eventShift, fieldsAt[at] - part.byteShift);
    }
    fetchKeys(positions, count);
    touched += sum;
  }

  /** Reads the cache lines of some positions, and returns a sum of no use. */
  private long touch(int from, int to) {
    return touch(hashes, from, to)
        + touch(timesNs, from, to)
        + touch(origins, from, to)
        + touch(fieldsAt, from, to)
        + touch(keysAt, from, to)
        + touch(keyLengths, from, to)
        + touch(wideKeyLengths, from, to)
        + (wideKeyLengths[from] == 0
            ? 0
            : touch(wideKeysAt, from, to) + touch(wideHashes, from, to));
  }

  private static long touch(long[] column, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i += LINE_BYTES / Long.BYTES) {
      sum += column[i];
    }
    return sum;
  }

  private static int touch(int[] column, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i += LINE_BYTES / Integer.BYTES) {
      sum += column[i];
    }
    return sum;
  }

  /** Lets go of the batches, and keeps the arrays. */
  public void clear() {
    Arrays.fill(parts, 0, partCount, null);
    partCount = 0;
    chunks.clear();
    fetched = new Chunk(0, 0);
    eventCount = 0;
    runCount = 0;
    size = 0;
    sketched = 0;
    byteCount = 0;
    mostEarlyNs = 0;
    mostLateNs = 0;
    allFlags = 0;
  }

  /** Returns how many matches there are for each event, if that is more than one. */
  public double perEvent() {
    return Math.max(1, (double) size / Math.max(1, eventCount));
  }

  /** Returns the size of the arrays. */
  public long memoryBytes() {
    return (long) BYTES_PER_MATCH * hashes.length + bytes.length;
  }

  private Part part(int position) {
    return parts[partByEvent[events[position]]];
  }

  /** Returns the index of a match's event in its batch. */
  private int index(int position) {
    return events[position] - part(position).eventShift;
  }

  private int rowFlags(int position) {
    return part(position).batch.flags(index(position));
  }

  private int row(int position, int rowFlags) {
    return fieldsAt[position] - part(position).byteShift - EventRow.fieldsOffset(rowFlags);
  }

  /** How long before its time a match's event may have happened. */
  public int earlyNs(int position) {
    Batch batch = part(position).batch;
    int rowFlags = rowFlags(position);
    int packed = batch.packedEarly(index(position));
    return EventRow.earlyNs(batch.bytes, row(position, rowFlags), rowFlags, packed);
  }

  /** How long after. */
  public int lateNs(int position) {
    Batch batch = part(position).batch;
    int rowFlags = rowFlags(position);
    int packed = batch.packedLate(index(position));
    return EventRow.lateNs(batch.bytes, row(position, rowFlags), rowFlags, packed);
  }

  public long sequence(int position) {
    return sequenceOfEvent(events[position]);
  }

  long sequenceOfEvent(int event) {
    Part part = parts[partByEvent[event]];
    return part.batch.sequence(event - part.eventShift);
  }

  /** Whether the engine would count a match, which for a reader only one range does. */
  public boolean counts(int position) {
    return (flags[position] & ELSEWHERE) == 0;
  }

  /** Returns a copy of the keys of one of an entrance's matches. */
  public Binding binding(int position, Entrance entrance) {
    int at = keysAt[position];
    return new Binding(entrance.mask, Arrays.copyOfRange(bytes, at, at + keyLengths[position]));
  }

  /** Appends a view of a match's whole event, in its batch, to a block. */
  public void addTo(EventBlock block, int position) {
    Part part = part(position);
    int rowFlags = rowFlags(position);
    block.add(
        part.batch.type(index(position)),
        timesNs[position],
        RowImage.source(origins[position]),
        sequence(position),
        part.batch.bytes,
        fieldsAt[position] - part.byteShift);
    EventRow.complete(
        block, row(position, rowFlags), rowFlags, earlyNs(position), lateNs(position));
  }
}
