package io.slicewatch.engine.windows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Window;
import java.util.Arrays;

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

  private static final Series[] NO_SERIES = {};

  final Window window;

  /** How many entries the rule's rows have reached. Later ones have only been looked ahead at. */
  long applied;

  /** No entry has a larger error. */
  long worstErrorNs;

  /** The last moment at which an event may have entered that has no entry. */
  long lastDropNs = Long.MIN_VALUE;

  final Series entries;

  private final Series.ChunkStore store;
  private Series[] greatest = NO_SERIES;

  /** Where the last step's window began. */
  private long start;

  /** Only for a max or a min: the run that was last asked about, and its greatest value. */
  private long knownFrom;

  private long knownEnd;
  private long knownMost;

  /** Makes an empty log for the window at an index. */
  WindowLog(Window window, int index, Series.ChunkStore store) {
    this.window = window;
    this.store = store;
    int values =
        window.kind() == Window.Kind.SUM ? SUM_COLUMNS : window.kind().mayBeAbsent() ? 1 : 0;
    this.entries = new Series(index, VALUE + values, store);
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
        if (level == greatest.length) {
          addLevel();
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
  long greatest(long from, long end) {
    boolean hasSlid =
        first() <= knownFrom && knownFrom <= from && from < knownEnd && knownEnd <= end;
    long most = search(hasSlid ? knownEnd : from, end);
    if (hasSlid && most < knownMost) {
      boolean stays = search(knownFrom, from) < knownMost;
      most = stays ? knownMost : Math.max(most, search(from, knownEnd));
    }
    knownFrom = from;
    knownEnd = end;
    knownMost = most;
    return most;
  }

  private long search(long first, long last) {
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
    return level == 0 ? entries : greatest[level - 1];
  }

  private Series addLevel() {
    greatest = Arrays.copyOf(greatest, greatest.length + 1);
    greatest[greatest.length - 1] =
        new Series(greatest.length * Rule.MAX_WINDOWS + entries.number, 1, store);
    return level(greatest.length);
  }

  /** The first entry in the window of a step, by the times as they are stamped. */
  long startAt(long timeNs) {
    start = firstFrom(Times.plus(timeNs, -window.durationNs()), start);
    return start;
  }

  /** The same for the last step that asked. */
  long lastStart() {
    return start;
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

  /** For how long after its time an entry is kept. */
  long keptNs() {
    return Times.plus(window.durationNs(), WindowPlan.SLACK_NS);
  }

  /** Whether it is a sum, and some choice of its entries does not fit its type. */
  boolean mayOverflow() {
    if (window.kind() != Window.Kind.SUM) {
      return false;
    }
    WindowRange all = new WindowRange(this);
    all.add(0, size(), false);
    return !all.second().isExact();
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
    start = applied - in.readVarint();
    if (window.kind().mayBeAbsent()) {
      knownEnd = applied;
      knownFrom = applied - in.readVarint();
      knownMost = in.readSigned();
      for (int level = in.readCount(); level > 0; level--) {
        addLevel().read(in);
      }
    }
  }

  /**
   * Keeps the applied entries from a time on, and the one before for its totals. Older ones go only
   * when a chunk is added, since finding them reads the oldest. This ends its use.
   */
  void save(ByteWriter out, long fromNs) {
    long from = first();
    while (entries.fillsChunk(applied)
        && from + Series.CHUNK_ROWS < applied
        && timeNs(from + Series.CHUNK_ROWS) < fromNs) {
      from += Series.CHUNK_ROWS;
    }
    long end = applied;
    out.writeVarint(worstErrorNs);
    out.writeVarint(lastDropNs - Long.MIN_VALUE);
    entries.save(out, from, end);
    out.writeVarint(Math.max(0, applied - start));
    if (window.kind().mayBeAbsent()) {
      out.writeVarint(knownEnd == applied ? applied - knownFrom : 0);
      out.writeSigned(knownMost);
      out.writeVarint(greatest.length);
    }
    for (Series series : greatest) {
      from /= Series.CHUNK_ROWS;
      end /= Series.CHUNK_ROWS;
      series.save(out, from, end);
    }
  }

  void discard() {
    entries.discard();
    for (Series series : greatest) {
      series.discard();
    }
  }
}
