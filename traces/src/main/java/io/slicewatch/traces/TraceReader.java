package io.slicewatch.traces;

import io.slicewatch.engine.Sources;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a trace on several threads, in bounded memory.
 *
 * <p>Each thread takes the next piece of the input, decodes it, waits its turn, and hands the
 * events on. Only the turn is in file order. It is where a line gets its effective time, which
 * depends on its source's line before, and it costs a few nanoseconds a line. Errors wait for their
 * turn too, so the one that is reported is always the first in the file.
 */
public final class TraceReader {
  /** Small enough for a piece and what is made from it to stay in a core's own cache. */
  private static final int PIECE_BYTES = 512 << 10;

  /** Where the events go. */
  public interface Sink {
    /** Shows the first piece before any consumer is made, and says whether more follow. */
    default void start(Events sample, boolean isLarge) {}

    /** Makes what one thread hands its events to. Together they get every line once. */
    Consumer<Events> newConsumer();
  }

  private final Declarations declared;
  private final Sources sources;
  private final boolean guesses;
  private final Pieces pieces;
  private final SourceClocks clocks = new SourceClocks();
  private final Ignored ignored;
  private final Object turns = new Object();
  private long piecesTaken;
  private long piecesDone;
  private long linesDone;
  private boolean unreadable;
  private volatile boolean failed;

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
    try {
      this.pieces = new Pieces(input.open(), declared, pieceBytes, false);
    } catch (IOException e) {
      throw explain(e);
    }
  }

  /**
   * Decodes a request's body: JSON lines, or one array. Times may be left out, and are not made
   * effective.
   *
   * @throws TraceException at the first line that is wrong
   */
  public static Events decodeJson(byte[] body, Declarations declared, Sources sources) {
    EventDecoder decoder = new EventDecoder(declared, sources, new Ignored(false), false);
    Pieces.Piece piece = new Pieces.Piece();
    int lines = 0;
    try {
      var input = new ByteArrayInputStream(body, TraceInput.markLength(body), body.length);
      Pieces pieces = new Pieces(input, declared, body.length + 1, true);
      while (pieces.hasMore()) {
        pieces.next(piece);
        lines += decode(pieces.format(), piece, decoder);
      }
    } catch (TraceException e) {
      throw e.movedBy(lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return decoder.events;
  }

  /**
   * Reads the whole trace, with the calling thread as one of up to {@code threads}.
   *
   * @throws TraceException at the first line that is wrong
   */
  public TraceSummary read(int threads, Sink sink) {
    Worker own = new Worker();
    own.take();
    own.decodePiece();
    boolean isLarge = pieces.hasMore() && !unreadable;
    sink.start(own.decoder.events, isLarge);
    Workers others = new Workers();
    for (int i = 1; isLarge && i < threads; i++) {
      Consumer<Events> consumer = sink.newConsumer();
      others.start("trace-reader-" + i, () -> new Worker().run(consumer));
    }
    try {
      own.run(sink.newConsumer());
    } finally {
      others.join();
    }
    return new TraceSummary(
        clocks.lines,
        clocks.lost,
        clocks.backwards,
        clocks.firstBackwardsLine,
        clocks.sources,
        clocks.firstNs,
        clocks.lastNs,
        ignored);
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
      return new TraceException("the compressed data is damaged or cut short at or after here");
    }
    if (e instanceof CharacterCodingException) {
      return new TraceException("the UTF-16 is damaged at or after here");
    }
    return new UncheckedIOException(e);
  }

  private final class Worker {
    private final Pieces.Piece piece = new Pieces.Piece();
    private final EventDecoder decoder =
        new EventDecoder(declared, sources, new Ignored(guesses), true);
    private long number;
    private boolean decoded;
    private int lines;
    private @Nullable Format format;
    private @Nullable RuntimeException error;

    void run(Consumer<Events> consumer) {
      boolean finished = false;
      try {
        while (decoded || take()) {
          decodePiece();
          decoded = false;
          if (finishInTurn()) {
            consumer.accept(decoder.events);
          }
        }
        finished = true;
      } finally {
        synchronized (turns) {
          if (!finished) {
            failed = true;
            turns.notifyAll();
          }
          ignored.add(decoder.ignored);
        }
      }
    }

    boolean take() {
      synchronized (pieces) {
        if (failed || unreadable || !pieces.hasMore()) {
          return false;
        }
        number = piecesTaken++;
        try {
          pieces.next(piece);
          format = pieces.format();
        } catch (TraceException e) {
          error = e;
        } catch (IOException e) {
          error = explain(e);
        }
        unreadable = error != null;
        return true;
      }
    }

    void decodePiece() {
      if (decoded) {
        return;
      }
      decoded = true;
      decoder.events.size = 0;
      try {
        lines = error == null ? decode(format, piece, decoder) : 0;
      } catch (TraceException e) {
        error = e;
      }
    }

    /** Returns false if an earlier piece has failed. */
    private boolean finishInTurn() {
      synchronized (turns) {
        while (piecesDone != number && !failed) {
          try {
            turns.wait();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while reading a trace", e);
          }
        }
        if (failed) {
          return false;
        }
        if (error != null) {
          throw error instanceof TraceException wrong ? wrong.movedBy(linesDone) : error;
        }
        decoder.events.firstLine = linesDone + 1;
        clocks.stamp(decoder.events);
        linesDone += lines;
        piecesDone++;
        turns.notifyAll();
        return true;
      }
    }
  }
}
