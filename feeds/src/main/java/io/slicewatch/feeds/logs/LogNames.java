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

  private static final Pattern DATE = Pattern.compile("[._-]20\\d\\d[^/]*$");
  private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|zip|zst|xz|bz2|lz4)(\\.tmp)?$");

  private LogNames() {}

  static String familyOf(String name) {
    return ROTATION.matcher(unpacked(name)).replaceFirst("");
  }

  static boolean isDated(String name) {
    return DATE.matcher(name).find();
  }

  /** The name that a compressed file had before. Any other stays as it is. */
  static String unpacked(String name) {
    return COMPRESSED.matcher(name).replaceFirst("");
  }
}
