package io.slicewatch.traces;

import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.program.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * Shares a whole trace out among ranges of positions, and then plays each range's part in the
 * trace's order.
 *
 * <p>It is the cluster's own router and inbox with the frontier held back to the end, since the
 * last line of a file may be its earliest. An inbox that outgrows its share of memory writes sorted
 * runs to disk and merges them as it plays.
 */
public final class TraceSorter implements AutoCloseable {
  private static final long LEAST_COLLECT_AT_BYTES = 512 << 20;

  private record Part(Inbox inbox, FileSpill spill) {}

  private final Program program;
  private final Sources sources;
  private final List<PositionRange> ranges = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();
  private final long partBytes;
  private final AtomicInteger inputs = new AtomicInteger();
  private long collectAtBytes = LEAST_COLLECT_AT_BYTES;

  /** Cuts the positions into {@code count} equal ranges. */
  public TraceSorter(Program program, Sources sources, int count, Resources resources) {
    this.program = program;
    this.sources = sources;
    this.partBytes = resources.sortBytes() / count;
    for (int i = 0; i < count; i++) {
      FileSpill spill = new FileSpill(resources.tempDirectory());
      ranges.add(PositionRange.part(i, count));
      parts.add(new Part(new Inbox(program, sources, spill), spill));
    }
  }

  public List<PositionRange> ranges() {
    return ranges;
  }

  /** One thread's way in. */
  public final class Input {
    private final int number = inputs.getAndIncrement();
    private final SourceNames names = new SourceNames();
    private final BitSet named = new BitSet();
    private final Router router = new Router(program, ranges, names);

    /** Adds a line as an event of one of the program's types, with the given fields. */
    public void add(
        Events events, int event, int type, byte[] bytes, int offset, int length, int traceOffset) {
      int source = events.source(event);
      if (!named.get(source)) {
        named.set(source);
        names.put(source, sources.name(source), 0);
      }
      int flags = events.isLost(event) ? EventBlock.LOST : 0;
      long timeNs = events.timeNs(event);
      long sequence = events.sequence(event);
      router.route(type, flags, timeNs, 0, source, sequence, bytes, offset, length, traceOffset);
    }

    /** Hands over what was added. Threads start at different parts, so as not to queue. */
    public void flush() {
      for (int i = 0; i < parts.size(); i++) {
        int index = (number + i) % parts.size();
        byte[] batch = router.take(index);
        Part part = parts.get(index);
        if (batch != null) {
          synchronized (part) {
            part.inbox.add(number, 0, batch);
            if (part.inbox.memoryBytes() > partBytes) {
              part.inbox.release(_ -> Engine.BEGINNING, partBytes);
              collectSpilled();
            }
          }
        }
      }
      router.clear();
    }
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

  /**
   * Plays one range up to and including a time, once every input has been flushed.
   *
   * @param progress is told, every so often, the time that has been reached
   */
  public void play(int range, TraceSink sink, long untilNs, LongConsumer progress) {
    Inbox inbox = parts.get(range).inbox;
    while (inbox.advance(sink, _ -> untilNs)) {
      inbox.release(sink::cutNs, Long.MAX_VALUE);
      collectSpilled();
      progress.accept(sink.cutNs(0));
    }
    if (inbox.isDamaged()) {
      throw new UncheckedIOException(new IOException("the temporary disk gave back damaged data"));
    }
    inbox.clear();
  }

  @Override
  public void close() {
    parts.forEach(part -> part.spill.close());
  }
}
