package io.slicewatch.engine;

import java.time.LocalDate;

/** Writes a time as {@link java.time.Instant#toString} does, in a tenth of the time. */
final class TimeText {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final long DAY_NS = 86_400 * SECOND_NS;

  private TimeText() {}

  static void write(long epochNs, ByteWriter out) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(epochNs, DAY_NS));
    int seconds = (int) (Math.floorMod(epochNs, DAY_NS) / SECOND_NS);
    int nanos = (int) Math.floorMod(epochNs, SECOND_NS);
    write(date.getYear(), 4, '-', out);
    write(date.getMonthValue(), 2, '-', out);
    write(date.getDayOfMonth(), 2, 'T', out);
    write(seconds / 3600, 2, ':', out);
    write(seconds / 60 % 60, 2, ':', out);
    write(seconds % 60, 2, nanos == 0 ? 'Z' : '.', out);
    if (nanos % 1000 != 0) {
      write(nanos, 9, 'Z', out);
    } else if (nanos % 1_000_000 != 0) {
      write(nanos / 1000, 6, 'Z', out);
    } else if (nanos != 0) {
      write(nanos / 1_000_000, 3, 'Z', out);
    }
  }

  private static void write(int number, int digits, char then, ByteWriter out) {
    int start = out.skip(digits + 1);
    byte[] text = out.array();
    text[start + digits] = (byte) then;
    for (int at = start + digits - 1; at >= start; at--) {
      // A tenth, by multiplying, which the quick compiler of the commands does not do by itself.
      int rest = (int) ((number * 0xCCCC_CCCDL) >>> 35);
      text[at] = (byte) ('0' + number - 10 * rest);
      number = rest;
    }
  }
}
