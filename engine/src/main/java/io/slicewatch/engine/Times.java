package io.slicewatch.engine;

/** Arithmetic on times, where the least long is the beginning of time and the greatest never. */
public final class Times {
  private Times() {}

  /** Moves a time forwards or back. The beginning and never stay what they are. */
  public static long plus(long timeNs, long shiftNs) {
    if (timeNs == Long.MIN_VALUE || timeNs == Long.MAX_VALUE) {
      return timeNs;
    }
    long sumNs = timeNs + shiftNs;
    if (shiftNs < 0) {
      return sumNs > timeNs ? Long.MIN_VALUE : sumNs;
    }
    return sumNs < timeNs ? Long.MAX_VALUE : sumNs;
  }
}
