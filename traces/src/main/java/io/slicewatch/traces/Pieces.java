package io.slicewatch.traces;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts an input into pieces of whole records, which threads can then scan independently. */
final class Pieces {
  /** The longest record, which is usually one line. */
  static final int MAX_RECORD_BYTES = 8 << 20;

  /** The bytes after a piece that a scanner may read. The first is a line break. */
  static final int PADDING = 16;

  /** One thread's buffer, and the piece that is in it. */
  static final class Piece {
    byte[] bytes = {};
    int length;
  }

  private final InputStream input;
  private final Declarations declared;
  private final int pieceBytes;
  private @Nullable Format format;
  private byte[] rest = {};
  private boolean ended;

  Pieces(InputStream input, Declarations declared, int pieceBytes) {
    this.input = input;
    this.declared = declared;
    this.pieceBytes = pieceBytes;
  }

  /** The format, or null if the input has been blank so far. */
  @Nullable Format format() {
    return format;
  }

  boolean hasMore() {
    return !ended || rest.length > 0 || (format != null && format.isUnfinished());
  }

  /** Fills in the next piece. An error's line is counted from the start of that piece. */
  void next(Piece piece) throws IOException {
    boolean isFirst = format == null;
    int length = rest.length;
    int wanted = length + pieceBytes;
    piece.bytes = piece.bytes.length < wanted + PADDING ? room(rest, wanted) : piece.bytes;
    System.arraycopy(rest, 0, piece.bytes, 0, length);
    int cut;
    while (true) {
      length += ended ? 0 : input.readNBytes(piece.bytes, length, wanted - length);
      ended |= length < wanted;
      cut = cut(piece.bytes, length);
      if (cut > 0 || ended) {
        break;
      }
      if (length > MAX_RECORD_BYTES) {
        boolean mayWrap = isFirst && piece.bytes[0] == '{' && !declared.options().wrapsEvents();
        String advice = mayWrap ? ". If one member holds the events, name it with --events-in" : "";
        throw new TraceException(
            "this record is over the limit of " + (MAX_RECORD_BYTES >> 20) + " MiB" + advice);
      }
      wanted = Math.min(2 * wanted, MAX_RECORD_BYTES + 1);
      piece.bytes = piece.bytes.length < wanted + PADDING ? room(piece.bytes, wanted) : piece.bytes;
    }
    rest = Arrays.copyOfRange(piece.bytes, cut, length);
    piece.length = cut;
    piece.bytes[cut] = '\n';
  }

  private byte[] room(byte[] kept, int bytes) {
    return Arrays.copyOf(kept, bytes + pieceBytes / 8 + PADDING);
  }

  private int cut(byte[] bytes, int length) {
    if (format == null) {
      int first = 0;
      int lines = 0;
      while (first < length && bytes[first] >= 0 && bytes[first] <= ' ') {
        lines += bytes[first++] == '\n' ? 1 : 0;
      }
      int lineEnd = first + TableFormat.hintLength(bytes, first, length);
      while (lineEnd < length && bytes[lineEnd] != '\n' && bytes[lineEnd] != '\r') {
        lineEnd++;
      }
      if (first == length || (lineEnd == length && !ended && bytes[first] != '[')) {
        return ended ? length : 0;
      }
      format = detect(bytes, first, length, lines);
    }
    return format.cut(bytes, length, ended);
  }

  private Format detect(byte[] bytes, int first, int length, int linesBefore) {
    if (bytes[first] == '{'
        || bytes[first] == '['
        || JsonScanner.isTombstone(bytes, first, length)) {
      return new JsonFormat(bytes, first, length);
    }
    int lineStart = first;
    while (lineStart > 0 && bytes[lineStart - 1] != '\n' && bytes[lineStart - 1] != '\r') {
      lineStart--;
    }
    try {
      return new TableFormat(bytes, lineStart, length, declared);
    } catch (TraceException e) {
      throw e.movedBy(linesBefore);
    }
  }
}
