package io.slicewatch.cluster.services;

import java.util.Map;
import java.util.TreeMap;

/**
 * Shares the memory for waiting input among a node's copies. Any of the node's threads may call it.
 *
 * <p>A backlog comes in blocks of some seconds, which a copy must hold whole. So half of the memory
 * follows the bytes that each copy gets for a second of events. The other half is shared equally,
 * since any copy may be the next to become busy. A paused copy keeps only what it holds.
 */
public final class InputRoom {
  /**
   * What one copy says of itself.
   *
   * @param bytesPerSecond its input for a second of event time
   */
  public record Need(double bytesPerSecond, long heldBytes, boolean isPaused) {}

  private final Map<Long, Need> needs = new TreeMap<>();

  /**
   * Returns the bytes that a copy may fill, or could if it were not paused. It gets memory that
   * falls to it only once the others have let go of that, but always half of its part.
   *
   * @param copies how many the node has, with those that take no input yet
   */
  public synchronized long partFor(long copy, Need need, long copies, long totalBytes) {
    needs.put(copy, need);
    double freeBytes = (double) totalBytes;
    double allPerSecond = 0;
    int running = 0;
    for (Map.Entry<Long, Need> each : needs.entrySet()) {
      if (each.getKey() == copy || !each.getValue().isPaused) {
        allPerSecond += each.getValue().bytesPerSecond + 1;
        running++;
      } else {
        freeBytes -= (double) each.getValue().heldBytes;
      }
    }
    double evenBytes = freeBytes / (double) (running + Math.max(0, copies - needs.size()));
    double meanPerSecond = allPerSecond / running;
    double excessBytes = 0;
    for (Map.Entry<Long, Need> each : needs.entrySet()) {
      Need other = each.getValue();
      if (each.getKey() != copy && !other.isPaused) {
        excessBytes +=
            Math.max(0, (double) other.heldBytes - part(other, evenBytes, meanPerSecond));
      }
    }
    double partBytes = part(need, evenBytes, meanPerSecond);
    double leastBytes = Math.max(partBytes, (double) totalBytes / (double) Math.max(1, copies)) / 2;
    return (long) Math.max(leastBytes, partBytes - excessBytes);
  }

  private static double part(Need need, double evenBytes, double meanPerSecond) {
    return evenBytes * (1 + (need.bytesPerSecond + 1) / meanPerSecond) / 2;
  }

  /** Forgets a copy that holds nothing any more. */
  public synchronized void leave(long copy) {
    needs.remove(copy);
  }
}
