package io.slicewatch.traces;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds a connector that gives only the second of each change. A file's times are judged as exact,
 * so a deadline that such changes met could be blamed.
 */
final class WholeSecondChanges {
  private record Second(long timeNs, long line) {}

  /** For each connector, the first whole second that it has given since its last fraction. */
  private final Map<String, Second> seconds = new LinkedHashMap<>();

  private final Set<String> withFractions = new HashSet<>();

  /** A precise time too may fall on a whole second, but hardly two in a row. */
  private final Set<String> withTwoInARow = new HashSet<>();

  private final boolean isNeeded;

  WholeSecondChanges(TraceOptions options) {
    String column = options.timeColumn();
    isNeeded =
        options.timeUnit() != TimeParser.Unit.S
            && (column.equals("time") || column.startsWith("source.ts_"));
  }

  void add(RowChange change, long line) {
    String connector = change.connector();
    if (!isNeeded || withTwoInARow.contains(connector)) {
      return;
    }
    if (change.hasOnlyItsSecond()) {
      Second first = seconds.computeIfAbsent(connector, _ -> new Second(change.timeNs(), line));
      if (first.timeNs() != change.timeNs()) {
        withTwoInARow.add(connector);
      }
    } else {
      withFractions.add(connector);
      seconds.remove(connector);
    }
  }

  /** Throws a {@link TraceException} if the file, which has now ended, has such a connector. */
  void requireNone() {
    seconds.forEach((connector, first) -> {
      if (withTwoInARow.contains(connector) || !withFractions.contains(connector)) {
        throw TraceException.inWholeInput(
            first.line(),
            "this connector's changes are timed in whole seconds, so a rule that was kept could be"
                + " blamed. Read them with `slicewatch kafka`, which allows for that, or name a"
                + " precise time with --time-column. If your rules leave 1 s of slack, pass"
                + " --time-unit s and no --time-column, which takes the seconds for exact");
      }
    });
  }
}
