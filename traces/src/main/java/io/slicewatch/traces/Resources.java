package io.slicewatch.traces;

import java.nio.file.Path;

/**
 * What reading and sorting a trace may use.
 *
 * @param sortBytes how much of the decoded trace stays in memory; the rest goes to disk
 */
public record Resources(int threads, long sortBytes, Path tempDirectory) {
  private static final int MAX_THREADS = 16;
  private static final long MAX_SORT_BYTES = 256 << 20;

  /** This machine's cores and a share of the heap. */
  public static Resources available(Path tempDirectory) {
    Runtime runtime = Runtime.getRuntime();
    return new Resources(
        Math.min(runtime.availableProcessors(), MAX_THREADS),
        Math.min(runtime.maxMemory() / 5, MAX_SORT_BYTES),
        tempDirectory);
  }
}
