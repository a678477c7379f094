package io.slicewatch.traces;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Holds a file's lines back for as long as it may be newest first: it has had no source, and its
 * times have not risen. Such a file has the lines of one instant backwards too. Only its end shows
 * that it is one, and standard input cannot be read again, so the lines wait here, on disk if need
 * be. Any other file nearly always shows itself in its first piece, and then nothing is held.
 */
final class NewestFirstLines implements AutoCloseable {
  private final FileSpill disk;
  private final BatchPile pieces;
  private boolean mayBeNewestFirst;
  private long piecesHeld;
  private long firstNs = Events.ABSENT;
  private long lastNs = Long.MAX_VALUE;

  NewestFirstLines(TraceOptions options, Resources resources) {
    // An export of a topic has each partition oldest first.
    this.mayBeNewestFirst =
        !Boolean.TRUE.equals(options.keepsOrder()) && !Boolean.TRUE.equals(options.isDebezium());
    this.disk = new FileSpill(resources.tempDirectory());
    this.pieces = new BatchPile(disk, new AtomicLong(resources.sortBytes() / 4));
  }

  /**
   * Looks at the file's next lines, and tells whether it has kept a copy. If not, they are in their
   * turn, and any that were held have been given to {@code earlier}.
   */
  boolean holds(Events events, Consumer<Events> earlier) {
    for (int event = 0; mayBeNewestFirst && event < events.size; event++) {
      mayBeNewestFirst = events.sourceless[event] && events.timesNs[event] <= lastNs;
      lastNs = events.timesNs[event];
      firstNs = Math.max(firstNs, lastNs);
    }
    if (mayBeNewestFirst) {
      pieces.add(piecesHeld++, events.pack());
    } else {
      release(earlier);
    }
    return mayBeNewestFirst;
  }

  /** Whether the lines so far are newest first. */
  boolean areNewestFirst() {
    return mayBeNewestFirst && lastNs < firstNs;
  }

  /** Hands on what is held, last line first if it is newest first. */
  void release(Consumer<Events> consumer) {
    boolean backwards = areNewestFirst();
    while (!pieces.isEmpty()) {
      consumer.accept(Events.unpack(backwards ? pieces.takeLast() : pieces.take(), backwards));
    }
  }

  @Override
  public void close() {
    disk.close();
  }
}
