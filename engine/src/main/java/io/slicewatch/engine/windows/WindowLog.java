package io.slicewatch.engine.windows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.ast.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The events that one window of one binding has had, in the trace's order. Each is an
 * <em>entry</em>, known by its index.
 *
 * <p>It answers for any run of entries, since a step whose time has an error needs the runs that
 * are surely in its window and those that may be. A textbook queue, which has only the present
 * answer, would not do. A sum keeps running totals. A max keeps the greatest of each chunk in a
 * shorter series, and so on up, and a min is the max of the values' complements.
 */
final class WindowLog {
  private static final int TIME = 0;

  /** How much later an entry may truly be, above how much earlier. */
  private static final int BOUNDS = 1;

  /** A max has its value here, and a sum has four running totals from here. */
  private static final int VALUE = 2;

  /**
   * A sum's totals are of the high and low halves of its positive values, and of its negative ones.
   */
  private static final int SUM_COLUMNS = 4;

  final Window window;

  /** How many entries the rule's rows have reached. Later ones have only been looked ahead at. */
  long applied;

  /** No entry has a larger error. */
  long worstErrorNs;

  /** The last moment at which an event may have entered that has no entry. */
  long lastDropNs = Long.MIN_VALUE;

  private final IntFunction<Series.ChunkStore> stores;
  private final Series entries;
  private final List<Series> greatest = new ArrayList<>(0);

  /** Makes an empty log, given a store for the entries and one for each series above them. */
  WindowLog(Window window, IntFunction<Series.ChunkStore> stores) {
    this.window = window;
    this.stores = stores;
    int values =
        window.kind() == Window.Kind.SUM ? SUM_COLUMNS : window.kind().mayBeAbsent() ? 1 : 0;
    this.entries = new Series(VALUE + values, stores.apply(0));
  }

  long first() {
    return entries.first();
  }

  long size() {
    return entries.size();
  }

  long timeNs(long entry) {
    return entries.get(entry, TIME);
  }

  long earliestNs(long entry) {
    return timeNs(entry) - (int) entries.get(entry, BOUNDS);
  }

  long latestNs(long entry) {
    return timeNs(entry) + (entries.get(entry, BOUNDS) >>> Integer.SIZE);
  }

  void add(WindowStep step, long value) {
    long entry = size();
    entries.grow();
    entries.set(TIME, step.timeNs);
    entries.set(
        BOUNDS, (step.latestNs - step.timeNs) << Integer.SIZE | (step.timeNs - step.earliestNs));
    worstErrorNs = Math.max(worstErrorNs, step.errorNs());
    if (window.kind() == Window.Kind.SUM) {
      for (int column = 0; column < SUM_COLUMNS; column++) {
        long half = column % 2 == 0 ? value >> Integer.SIZE : value & 0xFFFF_FFFFL;
        boolean isOfItsSign = (column < 2) == (value >= 0);
        entries.set(VALUE + column, totalBefore(entry, column) + (isOfItsSign ? half : 0));
      }
    } else if (window.kind().mayBeAbsent()) {
      entries.set(VALUE, window.kind() == Window.Kind.MIN ? ~value : value);
      for (int level = 0; level(level).size() % Series.CHUNK_ROWS == 0; level++) {
        long end = level(level).size();
        long most = scan(level, end - Series.CHUNK_ROWS, end);
        if (level == greatest.size()) {
          greatest.add(new Series(1, stores.apply(level + 1)));
        }
        level(level + 1).grow();
        level(level + 1).set(0, most);
      }
    }
  }

  /**
   * One half of the total of a run's positive values, or of its negative ones.
   *
   * @param column 0 and 1 for the high and low halves of the positive ones, and 2 and 3 for the
   *     others
   */
  long total(long from, long end, int column) {
    return totalBefore(end, column) - totalBefore(from, column);
  }

  private long totalBefore(long entry, int column) {
    return entry == 0 ? 0 : entries.get(entry - 1, VALUE + column);
  }

  /** The greatest value of a run, or for a min the greatest complement. */
  long greatest(long first, long last) {
    long most = Long.MIN_VALUE;
    long from = first;
    long end = last;
    for (int level = 0; from < end; level++) {
      long fromChunk = Math.ceilDiv(from, Series.CHUNK_ROWS);
      long endChunk = end / Series.CHUNK_ROWS;
      if (fromChunk >= endChunk) {
        return Math.max(most, scan(level, from, end));
      }
      most = Math.max(most, scan(level, from, fromChunk * Series.CHUNK_ROWS));
      most = Math.max(most, scan(level, endChunk * Series.CHUNK_ROWS, end));
      from = fromChunk;
      end = endChunk;
    }
    return most;
  }

  private long scan(int level, long from, long end) {
    Series series = level(level);
    long most = Long.MIN_VALUE;
    for (long row = from; row < end; row++) {
      most = Math.max(most, series.get(row, level == 0 ? VALUE : 0));
    }
    return most;
  }

  private Series level(int level) {
    return level == 0 ? entries : greatest.get(level - 1);
  }

  /** The first entry at or after a time. Its cost goes by how far that is from a guess. */
  long firstFrom(long timeNs, long guess) {
    long low = Math.clamp(guess, first(), size());
    long high = low;
    for (long stride = 1; low > first() && timeNs(low - 1) >= timeNs; stride *= 2) {
      high = low - 1;
      low = Math.max(first(), low - 1 - stride);
    }
    for (long stride = 1; high < size() && timeNs(high) < timeNs; stride *= 2) {
      low = high + 1;
      high = Math.min(size(), high + 1 + stride);
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      low = timeNs(middle) < timeNs ? middle + 1 : low;
      high = timeNs(middle) < timeNs ? high : middle;
    }
    return low;
  }

  /** The last time at which it has had anything. */
  long lastNs() {
    return Math.max(lastDropNs, applied == 0 ? Long.MIN_VALUE : timeNs(applied - 1));
  }

  void read(ByteReader in) {
    worstErrorNs = in.readVarint();
    lastDropNs = in.readVarint() + Long.MIN_VALUE;
    entries.read(in);
    applied = size();
    for (int level = in.readCount(); level > 0; level--) {
      greatest.add(new Series(1, stores.apply(greatest.size() + 1)));
      greatest.getLast().read(in);
    }
  }

  /**
   * Keeps the applied entries from a time on, and the one before for its totals. This ends its use.
   */
  void save(ByteWriter out, long fromNs) {
    long from = Math.max(0, Math.min(firstFrom(fromNs, 0), applied) - 1);
    long end = applied;
    out.writeVarint(worstErrorNs);
    out.writeVarint(lastDropNs - Long.MIN_VALUE);
    entries.save(out, from, end);
    out.writeVarint(greatest.size());
    for (Series series : greatest) {
      from /= Series.CHUNK_ROWS;
      end /= Series.CHUNK_ROWS;
      series.save(out, from, end);
    }
  }

  void discard() {
    entries.discard();
    greatest.forEach(Series::discard);
  }
}
