package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.logs.LogLines.Kind;
import io.slicewatch.feeds.logs.LogLines.Line;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.relay.RelayBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The records of one batch, made from the lines of log files. */
final class LogRecords {
  private record Place(Path path, long offset) {}

  final List<RelayBatch.Entry> records = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();

  /** The lines that are no events, and those of them that are JSON objects. */
  long ignored;

  long ignoredObjects;

  /** Whether a line has had a type and no time. */
  boolean hasUntimed;

  private final TraceOptions layout;
  private final long nowNs;
  private final int maxRecordBytes;

  /**
   * Starts an empty batch.
   *
   * @param nowNs the cluster's time
   * @param maxRecordBytes a larger record is relayed empty, which is a gap
   */
  LogRecords(TraceOptions layout, long nowNs, int maxRecordBytes) {
    this.layout = layout;
    this.nowNs = nowNs;
    this.maxRecordBytes = maxRecordBytes;
  }

  /** Says where the record with an index was read. */
  String placeOf(int record) {
    return "at byte %d of %s".formatted(places.get(record).offset, places.get(record).path);
  }

  void add(LogFile file, Line line) {
    byte[] text = line.text();
    if (line.kind() == Kind.UNTIMED) {
      // When it was read says nothing of when it happened, so the cluster must not go by that.
      text = withMember(layout.timeColumn(), "missing", text);
      hasUntimed = true;
    }
    if (line.kind() != Kind.BROKEN && TailSettings.FILE_MEMBER.equals(layout.sourceColumn())) {
      text = withMember(TailSettings.FILE_MEMBER, file.source, text);
    }
    records.add(
        new RelayBatch.Entry(
            line.kind() == Kind.EVENT ? Math.clamp(line.timeNs(), 1, nowNs) : nowNs,
            text.length > maxRecordBytes ? new byte[0] : text));
    places.add(new Place(file.path(), line.from()));
  }

  private static byte[] withMember(String name, String value, byte[] object) {
    byte[] member = ExactJson.MAPPER.writeValueAsBytes(Map.of(name, value));
    byte[] joined = Arrays.copyOf(member, member.length + object.length - 1);
    joined[member.length - 1] = ',';
    System.arraycopy(object, 1, joined, member.length, object.length - 1);
    return joined;
  }
}
