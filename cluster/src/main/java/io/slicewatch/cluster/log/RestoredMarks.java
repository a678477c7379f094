package io.slicewatch.cluster.log;

import io.slicewatch.cluster.runtime.Disk;
import java.util.HexFormat;

/**
 * Keeps an operator's word that a disk is a restored copy through restarts. Unlike the word that a
 * disk may be trusted, it stays true of each segment that the disk had then, and goes with those.
 */
public final class RestoredMarks {
  /** The file in a segment's folder. */
  public static final String NAME = "restored";

  private RestoredMarks() {}

  /** Marks every segment on a disk. No log may be running. */
  public static void set(Disk disk) {
    for (String log : disk.list("log")) {
      for (String segment : disk.list("log/" + log)) {
        if (segment.matches(LogFolder.SEGMENT_NAME)) {
          disk.replace(String.join("/", "log", log, segment, NAME), new byte[1], () -> {});
        }
      }
    }
  }

  /** Whether a path in the state folder is that of a segment, which can take a mark. */
  public static boolean isSegment(String path) {
    return path.matches("log/[^/]+/" + LogFolder.SEGMENT_NAME);
  }

  static boolean has(Disk disk, int log, long epoch) {
    return disk.list("log/" + log + "/" + HexFormat.of().toHexDigits(epoch)).contains(NAME);
  }
}
