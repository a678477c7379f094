package io.slicewatch.feeds.logs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The records of one batch, made from the lines of log files.
 *
 * <p>A line that has no type is ignored. One that may be what is left of an event is relayed as it
 * is, so that the cluster makes a gap of it.
 */
final class LogLines {
  /** A longer line is taken in pieces, which are no events. */
  static final int MAX_LINE_BYTES = 1 << 20;

  /** How far a backlog has got is told from this many lines, so one wrong time cannot say. */
  private static final int LINES_THAT_PROMISE = 16;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** Where a record's line is. Of a container's line in pieces, it is the last. */
  private record Place(Path path, long offset) {}

  final List<RelayBatch.Entry> records = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();

  /** The lines that are no events, and those of them that are JSON objects. */
  long ignored;

  long ignoredObjects;

  /** Whether a line has had a type and no time. */
  boolean hasUntimed;

  private final TraceOptions layout;
  private final RecordDecoder decoder;
  private final long nowNs;
  private final int maxRecordBytes;

  /** The name of the member with the type, as JSON writes it. */
  private final String quotedType;

  private final long[] lastTimesNs = new long[LINES_THAT_PROMISE];
  private int timed;
  private long bytes;

  /**
   * Starts an empty batch.
   *
   * @param nowNs the cluster's time
   * @param maxRecordBytes a larger record is relayed empty, which is a gap
   */
  LogLines(Declarations noTypes, long nowNs, int maxRecordBytes) {
    this.layout = noTypes.options();
    this.decoder = new RecordDecoder(noTypes);
    this.nowNs = nowNs;
    this.maxRecordBytes = maxRecordBytes;
    String column = layout.eventColumn();
    this.quotedType = column.substring(column.lastIndexOf('.') + 1) + '"';
  }

  /** Says where the record with an index was read. */
  String placeOf(int record) {
    return "at byte %d of %s".formatted(places.get(record).offset, places.get(record).path);
  }

  /** The size of the records. */
  long bytes() {
    return bytes;
  }

  /**
   * Takes the whole lines among some bytes that follow a file's offset, and returns their end in
   * the buffer. A container's line is whole once all its pieces are.
   *
   * @param takesAll whether to take what is unfinished too
   */
  int take(LogFile file, LogFile.Chunk read, boolean takesAll) {
    byte[] buffer = read.bytes();
    int end = takesAll ? read.end() : endOfWholeLines(buffer, read.start(), read.end());
    Map<String, ByteArrayOutputStream> unfinished = new LinkedHashMap<>();
    Place place = new Place(file.path(), file.offset());
    timed = 0;
    for (int from = read.start(), to; from < end; from = to + 1) {
      to = endOfLine(buffer, from, end);
      place = new Place(file.path(), file.offset() + from - read.start());
      ContainerLine wrapped = ContainerLine.parse(buffer, from, to);
      if (wrapped == null) {
        add(file, place, buffer, from, to, Events.ABSENT);
      } else if (wrapped.isWhole() && !unfinished.containsKey(wrapped.stream())) {
        add(file, place, wrapped.content(), 0, wrapped.content().length, wrapped.timeNs());
      } else {
        ByteArrayOutputStream pieces =
            unfinished.computeIfAbsent(wrapped.stream(), _ -> new ByteArrayOutputStream());
        pieces.writeBytes(wrapped.content());
        if (wrapped.isWhole()) {
          unfinished.remove(wrapped.stream());
          add(file, place, pieces.toByteArray(), 0, pieces.size(), wrapped.timeNs());
        }
      }
    }
    for (ByteArrayOutputStream pieces : unfinished.values()) {
      add(file, place, pieces.toByteArray(), 0, pieces.size(), Events.ABSENT);
    }
    return end;
  }

  /** The last end of a line at which neither of a container's streams is in the middle of one. */
  private static int endOfWholeLines(byte[] buffer, int start, int limit) {
    int whole = start;
    int openStreams = 0;
    for (int from = start, to; (to = endOfLine(buffer, from, limit)) < limit; from = to + 1) {
      ContainerLine wrapped =
          openStreams != 0 || ContainerLine.mayBeUnfinished(buffer, from, to)
              ? ContainerLine.parse(buffer, from, to)
              : null;
      if (wrapped != null) {
        int stream = wrapped.stream().equals("stdout") ? 1 : 2;
        openStreams = wrapped.isWhole() ? openStreams & ~stream : openStreams | stream;
      }
      whole = openStreams == 0 ? to + 1 : whole;
    }
    return whole;
  }

  private static int endOfLine(byte[] buffer, int from, int limit) {
    int at = from;
    while (at < limit && buffer[at] != '\n') {
      at++;
    }
    return at;
  }

  /** A time that the last lines of the last {@link #take} had been reached by, or 0. */
  long reachedNs() {
    return Arrays.stream(lastTimesNs, 0, Math.min(timed, LINES_THAT_PROMISE)).min().orElse(0);
  }

  private void add(LogFile file, Place place, byte[] buffer, int from, int to, long writtenNs) {
    int start = skipBlanks(buffer, from, to);
    if (start == to) {
      return;
    }
    byte[] line = Arrays.copyOfRange(buffer, start, to);
    boolean isWrong = line[0] == '{' && !decodes(line);
    if (line[0] != '{' || !decoder.lastWasObject()) {
      if (mayBeBrokenEvent(line)) {
        relay(place, nowNs, line);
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
    if (timeNs == Events.ABSENT && !isWrong) {
      // When it was read says nothing of when it happened, so the cluster must not go by that.
      line = withMember(layout.timeColumn(), "missing", line);
      hasUntimed = true;
    }
    if (TailSettings.FILE_MEMBER.equals(layout.sourceColumn())) {
      line = withMember(TailSettings.FILE_MEMBER, file.source(), line);
    }
    relay(place, timeNs == Events.ABSENT ? nowNs : Math.clamp(timeNs, 1, nowNs), line);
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

  private static byte[] withMember(String name, String value, byte[] object) {
    byte[] member = ExactJson.MAPPER.writeValueAsBytes(Map.of(name, value));
    byte[] joined = Arrays.copyOf(member, member.length + object.length - 1);
    joined[member.length - 1] = ',';
    System.arraycopy(object, 1, joined, member.length, object.length - 1);
    return joined;
  }

  private void relay(Place place, long timeNs, byte[] line) {
    records.add(new RelayBatch.Entry(timeNs, line.length > maxRecordBytes ? new byte[0] : line));
    places.add(place);
    bytes += RelayBatch.sizeOf(records.getLast());
  }
}
