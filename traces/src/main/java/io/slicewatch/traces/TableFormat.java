package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.traces.Members.Kind;
import java.io.ByteArrayOutputStream;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * CSV and its relatives: a header, then one event a row, quoted as in RFC 4180.
 *
 * <p>The separator is whichever of comma, tab, semicolon and bar gives the header a column for the
 * event's type. Blanks around a cell are no part of it, since nobody can see them in a spreadsheet.
 * Only text in quotes keeps them.
 */
final class TableFormat implements Format {
  private static final byte[] SEPARATORS = {',', '\t', ';', '|'};
  private static final String STRAY_QUOTE =
      "If a value starts with a quote, export the table with quoting, or as JSON";

  private byte separator;

  private final byte[] names;

  /** Where each column's name starts in {@link #names}, and then where the last one ends. */
  private final int[] nameOffsets;

  private final int[] ids;
  private final Declarations declared;

  /** The columns whose blanks count when they are in quotes. */
  private final boolean[] exact;

  private final List<String> notes = new ArrayList<>();

  /** Reads the header, which starts at {@code first}, and blanks it out. */
  TableFormat(byte[] bytes, int first, int length, Declarations declared) {
    int start = first + hintLength(bytes, first, length);
    blankLine(bytes, first, start);
    int end = start;
    while (end < length && !endsLine(bytes[end])) {
      end++;
    }
    List<String> header = header(Arrays.copyOfRange(bytes, start, end), declared.options());
    blankLine(bytes, start, length);
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    this.nameOffsets = new int[header.size() + 1];
    this.ids = new int[header.size()];
    this.exact = new boolean[header.size()];
    this.declared = declared;
    for (int column = 0; column < ids.length; column++) {
      byte[] name = spelling(header.get(column), header, declared.members).getBytes(UTF_8);
      ids[column] = declared.members.find(name, 0, name.length);
      exact[column] = declared.isExact(ids[column]);
      joined.writeBytes(name);
      nameOffsets[column + 1] = joined.size();
    }
    this.names = joined.toByteArray();
    for (MemberMeaning meaning : MemberMeaning.values()) {
      checkOptional(header, meaning);
    }
  }

  /** What the header shows that its reader may not expect. */
  List<String> notes() {
    return notes;
  }

  /** An option must name a column that exists, and a column that has none is only data. */
  private void checkOptional(List<String> header, MemberMeaning meaning) {
    int id = declared.memberFor(meaning);
    if (declared.isDecided(meaning)) {
      if (id != Declarations.NONE && Arrays.stream(ids).noneMatch(column -> column == id)) {
        throw new TraceException(
            "the header has no column '%s', which %s names"
                .formatted(declared.members.name(id), meaning.option()));
      }
      return;
    }
    for (int column = 0; column < ids.length; column++) {
      String name = header.get(column);
      if (name.equalsIgnoreCase(meaning.usualName) && !declared.isField(ids[column])) {
        notes.add("ignored the column '" + name + "'. " + meaning.advice(name));
      }
    }
  }

  /** The length of the line {@code sep=;} that spreadsheets put above a header, or 0. */
  static int hintLength(byte[] bytes, int start, int length) {
    String text = new String(bytes, start, Math.min("sep=;\r\n".length(), length - start), UTF_8);
    if (text.length() < "sep=;\n".length() || !text.startsWith("sep=")) {
      return 0;
    }
    return text.endsWith("\r\n") ? text.length() : "sep=;\n".length();
  }

  /** The declared name that a column has in another case, unless a column has it exactly. */
  private static String spelling(String column, List<String> header, NameTable declared) {
    byte[] utf8 = column.getBytes(UTF_8);
    for (int id = 0; id < declared.size() && declared.find(utf8, 0, utf8.length) < 0; id++) {
      if (declared.name(id).equalsIgnoreCase(column) && !header.contains(declared.name(id))) {
        return declared.name(id);
      }
    }
    return column;
  }

  private List<String> header(byte[] text, TraceOptions options) {
    for (byte candidate : SEPARATORS) {
      separator = candidate;
      List<String> cells = cells(text);
      if (cells.size() > 1 && cells.stream().anyMatch(options.eventColumn()::equalsIgnoreCase)) {
        return cells;
      }
    }
    throw new TraceException(
        "%s is neither a JSON object nor a header with the column '%s': start a table with its header, and name another column with --event-column"
            .formatted(
                RuleText.quote(new String(text, 0, Math.min(text.length, 80), UTF_8)),
                options.eventColumn()));
  }

  private List<String> cells(byte[] text) {
    Rows rows = new Rows(new Members(new Declarations(RuleSet.EMPTY)));
    byte[] copy = Arrays.copyOf(text, text.length + 1);
    copy[text.length] = '\n';
    rows.start(copy, text.length);
    List<String> cells = new ArrayList<>();
    try {
      do {
        rows.cell();
        int start = Blanks.skip(copy, rows.cellStart, rows.cellEnd);
        cells.add(new String(copy, start, Blanks.trim(copy, start, rows.cellEnd) - start, UTF_8));
      } while (copy[rows.at++] == separator);
    } catch (TraceException e) {
      return List.of();
    }
    return cells;
  }

  private static int blankLine(byte[] bytes, int start, int length) {
    int at = start;
    while (at < length && !endsLine(bytes[at])) {
      bytes[at++] = ' ';
    }
    return at;
  }

  private static boolean endsLine(byte c) {
    return c == '\n' || c == '\r';
  }

  @Override
  public int cut(byte[] bytes, int length, boolean last) {
    int cut = 0;
    boolean quoted = false;
    // A quote opens a cell only at its start, or straight after the quote that seemed to close it.
    boolean mayOpen = true;
    for (int at = last ? length : lineBeforeFirstQuote(bytes, length); at < length; at++) {
      byte c = bytes[at];
      if (c == '"') {
        quoted = !quoted && mayOpen;
      } else if (!quoted) {
        mayOpen = c == separator || endsLine(c) || (mayOpen && c == ' ');
        if (c == '\n' || (c == '\r' && at + 1 < length && bytes[at + 1] != '\n')) {
          cut = at + 1;
        }
      }
    }
    if (last && length > 0 && mayBeCutShort(bytes[length - 1])) {
      notes.add(
          "the last row ends with no line break. If the file was cut off, its last cell is not whole");
    }
    return last ? length : cut;
  }

  /** Whether a file that ends with this byte may end inside a cell that is read. */
  private boolean mayBeCutShort(byte lastByte) {
    int id = ids[ids.length - 1];
    return !endsLine(lastByte)
        && lastByte != '"'
        && lastByte != ' '
        && (declared.isField(id) || id == declared.event || id == declared.time);
  }

  /** The line break before the first quote, up to which a row cannot go on in another line. */
  private static int lineBeforeFirstQuote(byte[] bytes, int length) {
    int at = 0;
    while (at + Long.BYTES <= length && !hasQuote((long) NameTable.LONG.get(bytes, at))) {
      at += Long.BYTES;
    }
    do {
      at--;
    } while (at > 0 && bytes[at] != '\n');
    return Math.max(at, 0);
  }

  private static boolean hasQuote(long eightBytes) {
    long zeroWhereQuote = eightBytes ^ (JsonText.ONES * '"');
    return ((zeroWhereQuote - JsonText.ONES) & ~zeroWhereQuote & JsonText.HIGH_BITS) != 0;
  }

  @Override
  public Scanner scanner(Members line) {
    return new Rows(line);
  }

  private final class Rows extends Scanner {
    private final Members line;
    private int cellStart;
    private int cellEnd;

    Rows(Members line) {
      this.line = line;
    }

    @Override
    boolean next() {
      while (at < end) {
        recordLine = lines;
        if (row()) {
          return true;
        }
      }
      return false;
    }

    /** Reads a row, and tells whether any cell has something in it. */
    private boolean row() {
      line.reset(names, bytes);
      boolean filled = false;
      boolean hidesTab = false;
      int column = 0;
      do {
        int linesBefore = lines;
        boolean quoted = cell();
        if (lines > linesBefore) {
          refuseRowsInCell(column);
        }
        hidesTab |= quoted && separator == '\t' && nextBoundary(cellStart) < cellEnd;
        int start = Blanks.skip(bytes, cellStart, cellEnd);
        boolean blank = start == cellEnd;
        filled |= !blank;
        if (column < ids.length) {
          if (!quoted || !exact[column]) {
            cellStart = start;
            cellEnd = Blanks.trim(bytes, start, cellEnd);
          }
          int nameStart = nameOffsets[column];
          line.add(ids[column], nameStart, nameOffsets[column + 1], Kind.CELL, cellStart, cellEnd);
        } else if (!blank) {
          throw new TraceException(
              "this row has more cells than the header's "
                  + ids.length
                  + ": put quotes around a value that holds the separator");
        }
        column++;
      } while (bytes[at++] == separator);
      if (filled && column < ids.length && (at > end || hidesTab)) {
        throw new TraceException(
            "this row has only %d of the header's %d cells, and %s"
                .formatted(
                    column,
                    ids.length,
                    at > end
                        ? "no line break: the file seems cut off. If it is whole, end it with one"
                        : "a tab between quotes. " + STRAY_QUOTE));
      }
      at += at < end && bytes[at - 1] == '\r' && bytes[at] == '\n' ? 1 : 0;
      lines++;
      return filled;
    }

    /**
     * In an export with no quoting, a value that starts with a quote would swallow all rows up to a
     * value that ends with one. So no line of a quoted cell may have a row's cells, with its time.
     */
    private void refuseRowsInCell(int cellColumn) {
      int column = cellColumn;
      boolean hasTime = false;
      int start = cellStart;
      while (start <= cellEnd) {
        int stop = nextBoundary(start);
        hasTime |= column < ids.length && ids[column] == declared.time && isTime(start, stop);
        if (stop < cellEnd && bytes[stop] == separator) {
          column++;
        } else if (hasTime
            && column < ids.length
            && column >= (stop == cellEnd ? Math.max(cellColumn, 1) : ids.length - 1)) {
          throw new TraceException(
              "a quote here opens a cell that holds other rows. " + STRAY_QUOTE);
        } else {
          column = 0;
          hasTime = false;
        }
        start = stop + 1;
      }
    }

    /** The next separator or line break inside the cell, or else its end. */
    private int nextBoundary(int from) {
      int stop = from;
      while (stop < cellEnd && bytes[stop] != separator && !endsLine(bytes[stop])) {
        stop++;
      }
      return stop;
    }

    private boolean isTime(int start, int stop) {
      try {
        int first = Blanks.skip(bytes, start, stop);
        new TimeParser(declared.options()).parse(bytes, first, Blanks.trim(bytes, first, stop));
        return true;
      } catch (DateTimeException _) {
        return false;
      }
    }

    /** Reads a cell up to the separator or line break after it, and says if it was in quotes. */
    private boolean cell() {
      at = ValueParser.skipSpaces(bytes, at, end);
      if (bytes[at] == '"') {
        quotedCell();
        return true;
      }
      int i = at;
      while (bytes[i] != separator && !endsLine(bytes[i])) {
        i++;
      }
      cellStart = at;
      cellEnd = i;
      at = i;
      return false;
    }

    /** Undoes doubled quotes in place. */
    private void quotedCell() {
      cellStart = ++at;
      cellEnd = cellStart;
      while (at < end && (bytes[at] != '"' || bytes[at + 1] == '"')) {
        lines += bytes[at] == '\n' || (bytes[at] == '\r' && bytes[at + 1] != '\n') ? 1 : 0;
        bytes[cellEnd++] = bytes[at];
        at += bytes[at] == '"' ? 2 : 1;
      }
      if (at >= end) {
        throw new TraceException("a quoted cell does not end");
      }
      at = ValueParser.skipSpaces(bytes, at + 1, end);
      if (bytes[at] != separator && !endsLine(bytes[at])) {
        throw new TraceException(
            "a quoted cell has text after it: write a quote inside it as \"\"");
      }
    }
  }
}
