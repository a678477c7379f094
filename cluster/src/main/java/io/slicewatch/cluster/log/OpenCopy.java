package io.slicewatch.cluster.log;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.slicewatch.cluster.log.LogMessage.Prepare;
import io.slicewatch.cluster.map.Segment;

/**
 * One copy of a segment that is being written. Entries that arrive during a sync share the next
 * one, which is all the group commit there is.
 */
final class OpenCopy {
  private static final long HEAD_AGAIN_TICKS = MINUTES.toNanos(10) / PeerWatch.TICK_NS;

  private final Segment segment;
  private final SegmentFiles files;
  private final LogArchive archive;
  private final UncommittedTail tail;
  private Head head;
  private long synced;
  private long ticks;
  private long syncStartTick;
  private long syncEndTick;
  private long lastSyncTicks;
  private int startWrites = 2;
  private boolean syncing;
  private boolean savingHead;
  private Runnable onSynced = () -> {};

  /** Writes the start of a segment, and calls back once it is durable. */
  OpenCopy(SegmentFiles files, LogArchive archive, Prepare start, Runnable done) {
    this.segment = start.segment();
    this.files = files;
    this.archive = archive;
    this.head = start.head();
    this.tail = new UncommittedTail(segment.firstOffset());
    start.tail().forEach(this::write);
    this.synced = tail.end();
    Runnable written =
        () -> {
          if (--startWrites == 0) {
            done.run();
          }
        };
    long follows = start.origin().chain().open().epoch();
    files.saveOpening(new Opening(segment, follows, tail.end(), start.origin()), written);
    files.sync(() -> files.saveHead(start.head(), LogArchive.NONE, written));
  }

  Segment segment() {
    return segment;
  }

  UncommittedTail tail() {
    return tail;
  }

  Head head() {
    return head;
  }

  /** The offset after the last entry that is durable here. */
  long synced() {
    return synced;
  }

  /** How many ticks a sync takes now: the one under way, or else one that has just ended. */
  int syncTicks() {
    long last = syncing || ticks - syncEndTick <= 1 ? lastSyncTicks : 0;
    return Math.clamp(syncing ? Math.max(last, ticks - syncStartTick) : last, 0, Integer.MAX_VALUE);
  }

  void onSynced(Runnable listener) {
    onSynced = listener;
  }

  void append(byte[] entry) {
    write(entry);
    syncMore();
  }

  /** A slow disk skips some heads, so that they do not queue up in memory. */
  void saveHead(Head newer) {
    head = newer;
    if (!savingHead) {
      savingHead = true;
      files.saveHead(newer, archive, () -> savingHead = false);
    }
  }

  /** Writes the head again now and then, since nothing reads it and so would find it damaged. */
  void tick() {
    if (++ticks % HEAD_AGAIN_TICKS == 0) {
      saveHead(head);
    }
  }

  private void write(byte[] entry) {
    files.append(tail.end(), tail.committed(), entry);
    tail.add(entry);
  }

  private void syncMore() {
    long end = tail.end();
    if (!syncing && synced < end) {
      syncing = true;
      syncStartTick = ticks;
      files.sync(() -> {
        syncing = false;
        syncEndTick = ticks;
        lastSyncTicks = ticks - syncStartTick;
        synced = end;
        syncMore();
        onSynced.run();
      });
    }
  }
}
