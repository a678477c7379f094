package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.logs.FileMark.Times;
import io.slicewatch.feeds.logs.FileMark.Trait;
import io.slicewatch.feeds.logs.LogLines.Kind;
import io.slicewatch.feeds.logs.LogLines.Line;
import io.slicewatch.traces.Declarations;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Looks at parts of files that are passed over, and relays nothing. */
final class LogSurvey {
  static final int WINDOW_BYTES = 64 << 10;

  private final Declarations noTypes;

  LogSurvey(Declarations noTypes) {
    this.noTypes = noTypes;
  }

  /** The lines that start and end between two places. */
  LogLines linesOf(WatchedFile file, long from, long to) throws IOException {
    long start = Math.max(0, from - 1);
    byte[] bytes = file.bytesAt(start, (int) (to - start));
    int cut = 0;
    while (from > 0 && cut < bytes.length && bytes[cut++] != '\n') {}
    byte[] whole = Arrays.copyOfRange(bytes, cut, bytes.length);
    return new LogLines(noTypes, whole, whole.length, start + cut, List.of());
  }

  /** The last end of a line up to a place. */
  static long endOfLines(WatchedFile file, long limit) throws IOException {
    for (long to = limit; to > 0 && limit - to < LogLines.MAX_LINE_BYTES; to -= WINDOW_BYTES) {
      long from = Math.max(0, to - WINDOW_BYTES);
      byte[] bytes = file.bytesAt(from, (int) (to - from));
      for (int end = bytes.length; end > 0; end--) {
        if (bytes[end - 1] == '\n') {
          return from + end;
        }
      }
    }
    return Math.max(0, limit - LogLines.MAX_LINE_BYTES);
  }

  /** Moves a file's offset to the end of a line, and gives the last lines before that. */
  LogLines passTo(LogFile file, WatchedFile watched, long place) throws IOException {
    LogLines last = linesOf(watched, Math.max(0, place - WINDOW_BYTES), place);
    HashedBytes event = last.lastEvent();
    file.moveTo(place, watched);
    file.last = event != null ? event : file.last;
    file.pieces = List.of();
    return last;
  }

  /** Gives a file whose start was never read what it would have if all of that had been relayed. */
  void complete(LogFile file, WatchedFile watched) throws IOException {
    long from = 0;
    byte[] zeros = new byte[WINDOW_BYTES];
    while (from < file.offset && Arrays.equals(watched.bytesAt(from, WINDOW_BYTES), zeros)) {
      from += WINDOW_BYTES;
    }
    long to = Math.min(from + WINDOW_BYTES, file.offset);
    byte[] start = watched.bytesAt(from, (int) Math.max(0, to - from));
    LogLines first = new LogLines(noTypes, start, start.length, from, List.of());
    file.first = first.firstEvent();
    file.set(Trait.WITHOUT_FIRST_EVENT, file.first == null && to < file.offset);
    if (file.is(Trait.WITHOUT_FIRST_EVENT)) {
      file.first = watched.spanAt(to - LogFile.EDGE_BYTES, LogFile.EDGE_BYTES);
    }
    file.head = to <= 0 ? null : watched.spanAt(0, (int) Math.min(to, LogFile.EDGE_BYTES));
    LogLines last = passTo(file, watched, file.offset);
    file.pieces = last.pieces();
    for (LogLines some : List.of(first, last)) {
      for (Line line : some.lines) {
        if (line.kind() == Kind.EVENT) {
          file.times = Times.join(Times.join(file.times, Long.MIN_VALUE), line.timeNs());
        }
      }
    }
    file.set(Trait.UNSURVEYED, false);
  }
}
