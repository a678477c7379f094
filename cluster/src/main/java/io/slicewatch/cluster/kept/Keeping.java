package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.Settings;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What one node's keeper and writers share. Any of the node's threads may call this. */
public final class Keeping {
  /** A lane's entries from one offset up to, and not including, another. */
  record Run(long fromOffset, long endOffset) {}

  private final AtomicInteger busyWriters = new AtomicInteger();
  private volatile EventRetention retention = new EventRetention(0, 0, 0, 0);
  private final Queue<KeptFile> unsynced = new ConcurrentLinkedQueue<>();
  private volatile boolean hasFiles = true;
  private volatile boolean keepsTails;
  private volatile boolean lacksCopies;

  /** By lane, the last unbroken run that its writer has synced. */
  private final Map<Integer, Run> synced = new ConcurrentHashMap<>();

  /** By lane. The tails of this node's segments of all earlier generations have been kept. */
  private final Map<Integer, Integer> neededGenerations = new ConcurrentHashMap<>();

  /** Writers learn of the retention here, since a lane's backup is given no maps. */
  public void follow(Settings settings) {
    retention = EventRetention.of(settings);
  }

  EventRetention retention() {
    return retention;
  }

  /** Whether some lane is still adding to a file, or has not synced all of it. */
  public boolean isWriting() {
    return busyWriters.get() > 0 || keepsTails;
  }

  void countWriter(boolean isBusy) {
    busyWriters.addAndGet(isBusy ? 1 : -1);
  }

  /** Takes over the last file of a busy writer that has stopped. */
  void leaveUnsynced(KeptFile file) {
    unsynced.add(file);
  }

  /** Whoever takes one counts its writer as done, once it has synced it. */
  @Nullable KeptFile takeUnsynced() {
    return unsynced.poll();
  }

  void noteSynced(int lane, Run run) {
    synced.put(lane, run);
  }

  /** The first offset, from this one on, whose entry the lane's writer may not have synced. */
  long syncedFrom(int lane, long offset) {
    Run run = synced.get(lane);
    return run != null && run.fromOffset <= offset ? Math.max(offset, run.endOffset) : offset;
  }

  void setKeepsTails(boolean isBusy) {
    keepsTails = isBusy;
  }

  /** Whether the tail of some sealed segment of a lane may not have been kept yet. */
  public boolean needsSegments(LogChain lane) {
    return needsGeneration(lane.id(), Segment.generation(lane.open().epoch()) - 1);
  }

  boolean needsSegment(int lane, long epoch) {
    return needsGeneration(lane, Segment.generation(epoch));
  }

  private boolean needsGeneration(int lane, int generation) {
    return retention.isOn() && generation >= neededGenerations.getOrDefault(lane, 0);
  }

  /** Lets the log delete this node's files of the segments that a chain has sealed. */
  void releaseSegments(LogChain lane) {
    neededGenerations.merge(lane.id(), Segment.generation(lane.open().epoch()), Math::max);
  }

  /** Whether the node may have events that a drain must hand on. */
  public boolean holdsEvents() {
    return hasFiles || isWriting();
  }

  /** Whether some of the node's files may be on no other, and are being looked for or copied. */
  public boolean lacksCopies() {
    return lacksCopies;
  }

  void setLacksCopies(boolean lacks) {
    lacksCopies = lacks;
  }

  void setHasFiles(boolean any) {
    hasFiles = any;
  }
}
