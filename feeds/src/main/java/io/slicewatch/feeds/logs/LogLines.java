package io.slicewatch.feeds.logs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.TraceException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The lines among some bytes of a log file.
 *
 * <p>A line that has no type is ignored. One that may be what is left of an event is kept as it is,
 * so that the cluster makes a gap of it.
 */
final class LogLines {
  /** A longer line is taken in pieces, which are no events. */
  static final int MAX_LINE_BYTES = 1 << 20;

  /** How far a backlog has got is told from this many lines, so one wrong time cannot say. */
  private static final int LINES_THAT_PROMISE = 16;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  enum Kind {
    /** It has a type and a time. Only the cluster knows whether a rule file declares the type. */
    EVENT,
    UNTIMED,
    BROKEN
  }

  /**
   * A line that is to be relayed.
   *
   * @param from where it starts in the file. Of a container's line in pieces, it is the last
   * @param length how many bytes it has there
   * @param timeNs of an {@link Kind#EVENT}
   */
  record Line(Kind kind, long from, int length, long timeNs, byte[] text) {}

  /**
   * What a container's stream has of a line that is not ended.
   *
   * @param from where it starts in the file
   * @param writtenNs when the runtime got its start
   * @param text one character for each byte
   */
  record Piece(String stream, long from, long writtenNs, String text) {
    boolean mayBeEvent() {
      return text.stripLeading().startsWith("{");
    }
  }

  private record OpenPiece(long from, long writtenNs, StringBuilder text) {}

  final List<Line> lines = new ArrayList<>();

  /** The lines that are no events, and those of them that are JSON objects. */
  long ignored;

  long ignoredObjects;

  /** When a container's runtime got the first line, if it is one of those. */
  @Nullable Long firstWrittenNs;

  private final RecordDecoder decoder;

  /** The name of the member with the type, as JSON writes it. */
  private final String quotedType;

  private final byte[] bytes;
  private final long offset;
  private final int length;
  private final Map<String, OpenPiece> open = new LinkedHashMap<>();
  private final long[] lastTimesNs = new long[LINES_THAT_PROMISE];
  private int timed;

  /** The end of the bytes that have been taken. */
  private int end;

  /**
   * Takes the ended lines among the first bytes of a buffer.
   *
   * @param offset where those are in their file
   * @param pieces what was begun before them
   */
  LogLines(Declarations noTypes, byte[] bytes, int length, long offset, List<Piece> pieces) {
    this.decoder = new RecordDecoder(noTypes);
    String column = noTypes.options().eventColumn();
    this.quotedType = column.substring(column.lastIndexOf('.') + 1) + '"';
    this.bytes = bytes;
    this.length = length;
    this.offset = offset;
    for (Piece piece : pieces) {
      open.put(
          piece.stream, new OpenPiece(piece.from, piece.writtenNs, new StringBuilder(piece.text)));
    }
    for (int to; (to = endOfLine(end)) < length; end = to + 1) {
      take(end, to);
    }
  }

  private int endOfLine(int from) {
    int at = from;
    while (at < length && bytes[at] != '\n') {
      at++;
    }
    return at;
  }

  private void take(int from, int to) {
    ContainerLine wrapped = ContainerLine.parse(bytes, from, to);
    if (wrapped == null) {
      add(from, to, bytes, from, to, Events.ABSENT);
      return;
    }
    firstWrittenNs = firstWrittenNs == null ? Long.valueOf(wrapped.timeNs()) : firstWrittenNs;
    if (wrapped.isWhole() && !open.containsKey(wrapped.stream())) {
      add(from, to, wrapped.content(), 0, wrapped.content().length, wrapped.timeNs());
      return;
    }
    OpenPiece piece =
        open.computeIfAbsent(
            wrapped.stream(),
            _ -> new OpenPiece(offset + from, wrapped.timeNs(), new StringBuilder()));
    piece.text.append(new String(wrapped.content(), ISO_8859_1));
    if (wrapped.isWhole() || piece.text.length() > MAX_LINE_BYTES) {
      open.remove(wrapped.stream());
      add(from, to, piece, wrapped.timeNs());
    }
  }

  /** Takes the bytes after the last ended line as a line. */
  void takeRest() {
    if (end < length) {
      take(end, length);
      end = length;
    }
  }

  /** Takes as they are the unended lines that start no later than a place in the file. */
  void takeUnended(long place) {
    boolean takesRest = offset + end <= place;
    if (takesRest) {
      takeRest();
    }
    open.values()
        .removeIf(piece -> {
          boolean isTaken = takesRest || piece.from <= place;
          if (isTaken) {
            add(0, 0, piece, piece.writtenNs);
          }
          return isTaken;
        });
  }

  /** The place in the file after all that has been taken. */
  long end() {
    return offset + end;
  }

  List<Piece> pieces() {
    List<Piece> pieces = new ArrayList<>();
    open.forEach((stream, piece) ->
        pieces.add(new Piece(stream, piece.from, piece.writtenNs, piece.text.toString())));
    return pieces;
  }

  /** Where the oldest unended line starts, or -1. */
  long unendedFrom() {
    return open.values().stream()
        .mapToLong(OpenPiece::from)
        .min()
        .orElse(end < length ? end() : -1);
  }

  /**
   * Whether the bytes after the last ended line start like an event, or like a container's line.
   */
  boolean restMayBeEvent() {
    int start = skipBlanks(bytes, end, length);
    return start < length
        && (bytes[start] == '{'
            || bytes[start] == '2'
            || mayBeBrokenEvent(Arrays.copyOfRange(bytes, start, length)));
  }

  /** A time that the last lines had been reached by, or 0. */
  long reachedNs() {
    return Arrays.stream(lastTimesNs, 0, Math.min(timed, LINES_THAT_PROMISE)).min().orElse(0);
  }

  /** The events that have a place among these bytes. */
  List<Line> placedEvents() {
    return lines.stream().filter(line -> line.kind == Kind.EVENT && line.length > 0).toList();
  }

  @Nullable HashedBytes firstEvent() {
    List<Line> events = placedEvents();
    return events.isEmpty() ? null : spanOf(events.getFirst());
  }

  @Nullable HashedBytes lastEvent() {
    List<Line> events = placedEvents();
    return events.isEmpty() ? null : spanOf(events.getLast());
  }

  /** Whether an event other than its file's first has the bytes of one of these, at any place. */
  boolean hasAnyAfterFirst(List<HashedBytes> events, @Nullable HashedBytes first) {
    Set<Long> hashes = events.stream().map(HashedBytes::hash).collect(Collectors.toSet());
    return !hashes.isEmpty()
        && placedEvents().stream()
            .map(this::spanOf)
            .anyMatch(span -> hashes.contains(span.hash()) && !span.equals(first));
  }

  private HashedBytes spanOf(Line line) {
    return HashedBytes.of(line.from, bytes, (int) (line.from - offset), line.length);
  }

  /** The last bytes of those that have been taken, if any have. */
  @Nullable HashedBytes tail() {
    int start = Math.max(0, end - LogFile.EDGE_BYTES);
    return end == 0 ? null : HashedBytes.of(offset + start, bytes, start, end - start);
  }

  /** A line's type as it is spelt, or null if it has no one type. */
  @Nullable String spellingOf(Line line) {
    var _ = decodes(line.text);
    return decoder.lastType() == RecordDecoder.ANY_TYPE ? null : decoder.lastSpelling();
  }

  private void add(int from, int to, OpenPiece piece, long writtenNs) {
    byte[] text = piece.text.toString().getBytes(ISO_8859_1);
    add(from, to, text, 0, text.length, writtenNs);
  }

  private void add(int from, int to, byte[] content, int start, int limit, long writtenNs) {
    int first = skipBlanks(content, start, limit);
    if (first == limit) {
      return;
    }
    byte[] text = Arrays.copyOfRange(content, first, limit);
    boolean isWrong = text[0] == '{' && !decodes(text);
    if (text[0] != '{' || !decoder.lastWasObject()) {
      if (mayBeBrokenEvent(text)) {
        lines.add(new Line(Kind.BROKEN, offset + from, to - from, Events.ABSENT, text));
      } else {
        ignored++;
      }
      return;
    }
    long ownNs = decoder.lastTimeNs();
    long timeNs = ownNs != Events.ABSENT ? ownNs : writtenNs;
    if (timeNs != Events.ABSENT) {
      lastTimesNs[timed++ % LINES_THAT_PROMISE] = timeNs;
    }
    if (decoder.lastLacksType()) {
      ignored++;
      ignoredObjects++;
      return;
    }
    Kind kind = timeNs != Events.ABSENT ? Kind.EVENT : isWrong ? Kind.BROKEN : Kind.UNTIMED;
    // How many zeros come before it in a chunk depends on where the chunk starts.
    int own = skipBlanks(bytes, from, to);
    lines.add(new Line(kind, offset + own, to - own, timeNs, text));
  }

  /** A file that is emptied under its writer starts with zeros. */
  private static int skipBlanks(byte[] buffer, int from, int to) {
    int marked = Math.min(to, from + BYTE_ORDER_MARK.length);
    int at =
        Arrays.equals(buffer, from, marked, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
            ? marked
            : from;
    while (at < to && buffer[at] >= 0 && buffer[at] <= ' ') {
      at++;
    }
    return at;
  }

  private boolean decodes(byte[] line) {
    try {
      decoder.decode(line);
      return true;
    } catch (TraceException wrong) {
      return false;
    }
  }

  /**
   * Whether a line that is no JSON object starts as one does, or names the member with the type.
   */
  private boolean mayBeBrokenEvent(byte[] line) {
    // Text in UTF-16 has a zero beside each of these characters, and Docker escapes its quotes.
    String text = new String(line, ISO_8859_1).replace("\0", "").replace("\\", "");
    return text.replace(" ", "").startsWith("{\"")
        || text.contains(quotedType + ":")
        || text.contains(quotedType + " :");
  }
}
