package io.slicewatch.feeds.logs;

import java.util.regex.Pattern;

/**
 * What rotation does to names. Each method takes a name or a whole path. A log and its rotated
 * files are a <em>family</em>, which goes by the log's own path.
 */
final class LogNames {
  /** What rotation adds to a name: at its end, or as a date or a number before its extension. */
  private static final Pattern ROTATION =
      Pattern.compile("[._-]\\d[-\\d._T:]*$|(?:[._-]20\\d\\d[-\\d._T:]*|\\.\\d+)(?=\\.[A-Za-z]+$)");

  private static final Pattern NUMBER = Pattern.compile("[._-]\\d+([T:]\\d+)*(\\.tmp$)?");
  private static final Pattern DATE = Pattern.compile("[._-]20\\d\\d[^/]*$");
  private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|zip|zst|xz|bz2|lz4)(\\.tmp)?$");

  private LogNames() {}

  static String familyOf(String name) {
    return ROTATION.matcher(unpacked(name)).replaceFirst("");
  }

  /**
   * Whether two files' names differ only in what rotation may add, which includes the {@code .tmp}
   * that Logback puts after a date. Their families may differ, if the log's own name has a number.
   */
  static boolean differOnlyInNumbers(String one, String other) {
    return stemOf(one).equals(stemOf(other));
  }

  private static String stemOf(String path) {
    return NUMBER.matcher(unpacked(path.substring(path.lastIndexOf('/') + 1))).replaceAll("");
  }

  static boolean isDated(String name) {
    return DATE.matcher(name).find();
  }

  /** The name that a compressed file had before. Any other stays as it is. */
  static String unpacked(String name) {
    return COMPRESSED.matcher(name).replaceFirst("");
  }
}
