package io.slicewatch.traces;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Sources;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a trace on several threads, in bounded memory.
 *
 * <p>Each thread takes the next piece of the input and decodes it. The piece then has its turn, and
 * its events are handed on. Only the {@link Turns turn} is in file order. It is where a line gets
 * its effective time, which depends on its source's line before, and it costs a few nanoseconds a
 * line. Errors wait for their turn too, so the one that is reported is always the first in the
 * file. A file that is {@linkplain NewestFirstLines newest first} is handed on as if it were
 * reversed.
 */
public final class TraceReader {
  /** Small enough for a piece and what is made from it to stay in a core's own cache. */
  private static final int PIECE_BYTES = 512 << 10;

  private static final int PIECES_FOR_A_THREAD = 6;

  /** Where the events go. */
  public interface Sink {
    /** Shows the first piece before any consumer is made, and says whether more follow. */
    default void start(Events sample, boolean isLarge) {}

    /** Shows each piece in the file's order, before a consumer gets it. It must be quick. */
    default void preview(Events events) {}

    /** Makes what one thread hands its events to. Together they get every line once. */
    Consumer<Events> newConsumer();
  }

  private final Declarations declared;
  private final Sources sources;
  private final boolean guesses;
  private final Pieces pieces;
  private final SourceClocks clocks = new SourceClocks();
  private final TableKeys tableKeys = new TableKeys();
  private final Ignored ignored;
  private final ChangeExport changes;
  private long piecesTaken;
  private long linesDone;
  private boolean unreadable;

  /**
   * Opens a trace.
   *
   * @param sources numbers the trace's sources, all with incarnation 0
   * @param guesses whether to work out {@link Ignored#guessedSchemas()}, which is slow
   */
  public TraceReader(TraceInput input, Declarations declared, Sources sources, boolean guesses) {
    this(input, declared, sources, guesses, PIECE_BYTES);
  }

  TraceReader(
      TraceInput input, Declarations declared, Sources sources, boolean guesses, int pieceBytes) {
    this.declared = declared;
    this.sources = sources;
    this.guesses = guesses;
    this.ignored = new Ignored(guesses);
    this.changes = new ChangeExport(declared.options());
    try {
      this.pieces =
          new Pieces(Unwrapper.of(input.open(), declared.options(), changes), declared, pieceBytes);
    } catch (IOException e) {
      throw explain(e);
    }
  }

  /**
   * Reads the whole trace, with the calling thread as one of those that it may use.
   *
   * @throws TraceException at the first line that is wrong
   */
  public TraceSummary read(Resources resources, Sink sink) {
    try (NewestFirstLines falling = new NewestFirstLines(declared.options(), resources)) {
      readAll(resources.threads(), new InOrder(sink, falling));
      tableKeys.checkAllSeen();
      return new TraceSummary(
          clocks.lines,
          clocks.lost,
          clocks.backwards,
          clocks.firstBackwardsLine,
          clocks.sources,
          clocks.firstNs,
          clocks.lastNs,
          ignored,
          notes(falling.areNewestFirst()),
          changes.missed());
    }
  }

  private void readAll(int threads, InOrder inOrder) {
    Sink sink = inOrder.sink;
    Turns<Job> turns = new Turns<>(PIECES_FOR_A_THREAD * threads, Job::new, inOrder::take);
    Worker own = new Worker(turns);
    Job first = own.decodeNext();
    boolean isLarge = pieces.hasMore() && !unreadable;
    sink.start(first == null ? new Events() : first.events, isLarge);
    inOrder.ofHeldLines = sink.newConsumer();
    ParallelTasks others = new ParallelTasks();
    for (int i = 1; isLarge && i < threads; i++) {
      Consumer<Events> consumer = sink.newConsumer();
      others.start("trace-reader-" + i, () -> new Worker(turns).run(null, consumer));
    }
    try {
      own.run(first, sink.newConsumer());
    } finally {
      others.join();
    }
    inOrder.falling.release(inOrder::handOn);
  }

  private List<String> notes(boolean wasReversed) {
    List<String> notes = new ArrayList<>(changes.notes());
    if (pieces.format() instanceof TableFormat table) {
      notes.addAll(table.notes());
    }
    for (MemberMeaning meaning : ignored.inCloudEvents) {
      String name = meaning.usualName;
      notes.add("took the CloudEvents' '" + name + "' as data. " + meaning.advice(name));
    }
    for (MemberMeaning meaning : ignored.inFields) {
      String name = meaning.usualName;
      notes.add("took '" + name + "' as data where an event declares it. " + meaning.advice(name));
    }
    if (wasReversed) {
      notes.add(
          "the times only fall, so the last line was read first. If the lines of one instant are"
              + " oldest first, pass --keep-order");
    }
    return notes;
  }

  /** Decodes a piece onto the end of the decoder's events, and returns its line breaks. */
  private static int decode(@Nullable Format format, Pieces.Piece piece, EventDecoder decoder) {
    if (format == null) {
      return 0;
    }
    Format.Scanner scanner = format.scanner(decoder.line);
    scanner.start(piece.bytes, piece.length);
    try {
      while (scanner.next()) {
        decoder.decode(scanner.recordLine);
      }
    } catch (TraceException e) {
      throw e.movedBy(scanner.recordLine);
    }
    return scanner.lines;
  }

  private static RuntimeException explain(IOException e) {
    if (e instanceof ZipException || e instanceof EOFException) {
      return new TraceException(
          "the compressed data is damaged, cut short or followed by other data at or after here");
    }
    if (e instanceof CharacterCodingException) {
      return new TraceException("the UTF-16 is damaged at or after here");
    }
    return new UncheckedIOException(e);
  }

  /** The step that is in file order. */
  private final class InOrder {
    final Sink sink;
    final NewestFirstLines falling;
    @Nullable Consumer<Events> ofHeldLines;

    InOrder(Sink sink, NewestFirstLines falling) {
      this.sink = sink;
      this.falling = falling;
    }

    void take(Job job) {
      if (job.error != null) {
        throw job.error instanceof TraceException wrong ? wrong.movedBy(linesDone) : job.error;
      }
      job.events.firstLine = linesDone + 1;
      tableKeys.takeFrom(job.events.tableKeys, linesDone);
      linesDone += job.lines;
      if (falling.holds(job.events, this::handOn)) {
        job.events.size = 0;
      } else {
        stamp(job.events);
      }
    }

    void handOn(Events held) {
      stamp(held);
      requireNonNull(ofHeldLines).accept(held);
    }

    private void stamp(Events events) {
      clocks.stamp(events);
      sink.preview(events);
    }
  }

  /** What has been made of one piece. */
  private static final class Job {
    final Events events = new Events();
    long number;
    int lines;
    @Nullable RuntimeException error;
  }

  private final class Worker {
    private final Turns<Job> turns;
    private final Pieces.Piece piece = new Pieces.Piece();
    private final EventDecoder decoder =
        new EventDecoder(declared, sources, new Ignored(guesses), true);
    private @Nullable Format format;

    Worker(Turns<Job> turns) {
      this.turns = turns;
    }

    void run(@Nullable Job first, Consumer<Events> consumer) {
      try {
        for (Job job = first != null ? first : decodeNext(); job != null; job = decodeNext()) {
          turns.arrive(job.number, job);
          for (Job stamped; (stamped = turns.poll()) != null; turns.release(stamped)) {
            consumer.accept(stamped.events);
          }
        }
      } catch (RuntimeException | Error e) {
        turns.stop();
        throw e;
      }
      synchronized (ignored) {
        ignored.add(decoder.ignored);
      }
    }

    /** Returns null if no piece is left, or another thread has failed. */
    @Nullable Job decodeNext() {
      Job job = turns.acquire();
      if (job == null) {
        return null;
      } else if (!take(job)) {
        turns.release(job);
        return null;
      }
      decoder.events = job.events;
      job.events.size = 0;
      try {
        job.lines = job.error == null ? decode(format, piece, decoder) : 0;
      } catch (TraceException e) {
        job.error = e;
      }
      return job;
    }

    private boolean take(Job job) {
      synchronized (pieces) {
        if (unreadable || !pieces.hasMore()) {
          return false;
        }
        job.number = piecesTaken++;
        try {
          pieces.next(piece);
          format = pieces.format();
        } catch (TraceException e) {
          job.error = e;
        } catch (IOException e) {
          job.error = explain(e);
        }
        unreadable = job.error != null;
        return true;
      }
    }
  }
}
