package io.slicewatch.traces;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Shares a whole trace out among ranges of positions, and then plays each range's part in the
 * trace's order.
 *
 * <p>It is the cluster's own router and inbox, with a {@link BatchPile} between them, since the
 * last line of a file may be its earliest. Once all is read, the start of the earliest batch left
 * in a pile is a frontier. So a trace that is nearly in order streams through the inbox, and only
 * one that is not makes it write sorted runs to disk and merge them.
 */
public final class TraceSorter implements AutoCloseable {
  private static final long LEAST_COLLECT_AT_BYTES = 512 << 20;

  /** A batch this large is worth a read of its own from a disk. */
  private static final int BATCH_BYTES = 32 << 10;

  /** How much is added to an inbox between two looks at its frontier. */
  private static final int FEED_BYTES = 256 << 10;

  private final class Part {
    final FileSpill spill;
    final BatchPile pile;

    /** It keeps the arrays of its largest sort, so it is dropped once the part has been played. */
    @Nullable Inbox inbox;

    Part(FileSpill spill, AtomicLong pileBytes) {
      this.spill = spill;
      this.pile = new BatchPile(spill, pileBytes);
    }

    Inbox inbox() {
      if (inbox == null) {
        inbox = new Inbox(program, sources, spill);
      }
      return inbox;
    }
  }

  private final Program program;
  private final Sources sources;
  private final List<PositionRange> ranges = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();
  private final List<Input> inputs = new ArrayList<>();
  private final long inboxBytes;
  private final long flushBytes;
  private long collectAtBytes = LEAST_COLLECT_AT_BYTES;

  /** Cuts the positions into {@code count} equal ranges. */
  public TraceSorter(Program program, Sources sources, int count, Resources resources) {
    this.program = program;
    this.sources = sources;
    long halfBytes = resources.sortBytes() / 2;
    this.inboxBytes = halfBytes / Math.min(count, resources.threads());
    this.flushBytes = Math.min((long) count * BATCH_BYTES, halfBytes / resources.threads());
    AtomicLong pileBytes = new AtomicLong(halfBytes);
    for (int i = 0; i < count; i++) {
      ranges.add(PositionRange.part(i, count));
      parts.add(new Part(new FileSpill(resources.tempDirectory()), pileBytes));
    }
  }

  public List<PositionRange> ranges() {
    return ranges;
  }

  /** Makes one thread's way in. */
  public synchronized Input newInput() {
    inputs.add(new Input(inputs.size()));
    return inputs.getLast();
  }

  /** Takes one thread's lines. */
  public final class Input {
    private final int number;
    private final SourceNames names = new SourceNames();
    private final BitSet named = new BitSet();
    private final Router router = new Router(program, ranges, names);
    private long firstNs = Long.MAX_VALUE;

    private Input(int number) {
      this.number = number;
    }

    /** Adds a line as an event of one of the program's types, with the given fields. */
    public void add(
        Events events, int event, int type, byte[] bytes, int offset, int length, int traceOffset) {
      int source = events.source(event);
      if (!named.get(source)) {
        named.set(source);
        // Batches name no source, so the router needs only its incarnation.
        names.put(source, "", 0);
      }
      int flags = events.isLost(event) ? EventBlock.LOST : 0;
      long timeNs = events.timeNs(event);
      long sequence = events.sequence(event);
      firstNs = Math.min(firstNs, timeNs);
      router.route(type, flags, timeNs, 0, source, sequence, bytes, offset, length, traceOffset);
    }

    /** Says that the next lines may be from elsewhere in the file. */
    public void endPiece() {
      if (router.sizeBytes() >= flushBytes) {
        flush();
      }
    }

    /** Threads start at different parts, so as not to queue. */
    private void flush() {
      for (int i = 0; i < parts.size(); i++) {
        int index = (number + i) % parts.size();
        byte[] batch = router.take(index, List.of());
        if (batch != null) {
          parts.get(index).pile.add(firstNs, batch);
        }
      }
      router.clear();
      firstNs = Long.MAX_VALUE;
    }
  }

  /** Ends the input, once no thread adds any more. */
  public synchronized void finish() {
    inputs.forEach(Input::flush);
    inputs.clear();
  }

  /** The ranges' numbers in the order to play them, so that a hot key's is not left for last. */
  public List<Integer> largestFirst() {
    return IntStream.range(0, parts.size())
        .boxed()
        .sorted(Comparator.comparingLong(range -> -parts.get(range).pile.addedBytes()))
        .toList();
  }

  /** Does all of a range's sorting on disk now, so that {@link #play} never pauses for it. */
  public void sortAhead(int range) {
    Part part = parts.get(range);
    while (!part.pile.isEmpty()) {
      feed(part);
      release(part, _ -> Engine.BEGINNING);
    }
  }

  /**
   * Plays one range up to and including a time.
   *
   * @param progress is told, every so often, the time that has been reached
   */
  public void play(int range, TraceSink sink, long untilNs, LongConsumer progress) {
    Part part = parts.get(range);
    do {
      feed(part);
      long frontierNs = Math.min(untilNs, part.pile.beforeNs());
      for (boolean more = true; more; ) {
        more = part.inbox().advance(sink, _ -> frontierNs);
        release(part, sink::cutNs);
        progress.accept(program.rules().isEmpty() ? frontierNs : sink.cutNs(0));
      }
      if (part.inbox().isDamaged()) {
        throw BatchPile.damaged();
      }
    } while (!part.pile.isEmpty());
    part.inbox = null;
    part.spill.close();
  }

  /** Each look visits every rule, so more rules get more at a time. */
  private void feed(Part part) {
    long wanted = Math.min(inboxBytes, FEED_BYTES + 1024L * program.rules().size());
    for (long added = 0; added <= wanted && !part.pile.isEmpty(); ) {
      byte[] batch = part.pile.take();
      part.inbox().addLocal(batch);
      added += batch.length;
    }
  }

  private void release(Part part, IntToLongFunction cutNs) {
    part.inbox().release(cutNs, inboxBytes);
    collectSpilled();
  }

  /**
   * What was spilled or played has lived long enough to be in the old generation, which the
   * collector would sooner grow than sweep. Left to it, the process grows with the file.
   */
  private synchronized void collectSpilled() {
    Runtime runtime = Runtime.getRuntime();
    if (runtime.totalMemory() - runtime.freeMemory() > collectAtBytes) {
      System.gc();
      long liveBytes = runtime.totalMemory() - runtime.freeMemory();
      collectAtBytes = Math.max(LEAST_COLLECT_AT_BYTES, 2 * liveBytes);
    }
  }

  @Override
  public void close() {
    parts.forEach(part -> part.spill.close());
  }
}
