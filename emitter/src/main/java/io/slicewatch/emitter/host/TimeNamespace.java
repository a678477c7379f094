package io.slicewatch.emitter.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** A container may have a monotonic clock of its own, which is its host's plus a constant. */
public final class TimeNamespace {
  /** How far this process's monotonic clock is ahead of its host's. */
  public static final long SHIFT_NS = read();

  private TimeNamespace() {}

  private static long read() {
    try {
      String[] words = Files.readString(Path.of("/proc/self/timens_offsets")).split("\\s+", -1);
      return TimeUnit.SECONDS.toNanos(Long.parseLong(words[1])) + Long.parseLong(words[2]);
    } catch (IOException noNamespaces) {
      return 0;
    }
  }
}
