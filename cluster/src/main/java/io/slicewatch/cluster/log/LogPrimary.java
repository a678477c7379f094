package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.Append;
import io.slicewatch.cluster.log.LogMessage.Backlog;
import io.slicewatch.cluster.log.LogMessage.Beat;
import io.slicewatch.cluster.log.LogMessage.InSegment;
import io.slicewatch.cluster.log.LogMessage.Passing;
import io.slicewatch.cluster.log.LogMessage.Resend;
import io.slicewatch.cluster.log.LogMessage.SaveHead;
import io.slicewatch.cluster.log.LogMessage.Synced;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.services.DiskRoom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the log's owner, writes its entries to both copies, and commits what both have synced.
 *
 * <p>A fence only suspends it. If this node then opens the next segment as its primary, the same
 * owner goes on, so a lane that loses its backup keeps its connections.
 */
final class LogPrimary extends Replica implements Log {
  /** A restart replays at most about this much. */
  private static final long HEAD_EVERY_BYTES = 64 << 20;

  private static final int HEAD_EVERY_ENTRIES = 128;
  private static final int RESEND_EVERY_TICKS = 3;

  private final LogOwner owner;
  private DiskWatch disks;
  private boolean fenced;
  private long backupSynced;
  private DiskRoom backupRoom = DiskRoom.AMPLE;
  private int standbyRoom;
  private long bytesSinceHead;
  private int ticksSinceResend = RESEND_EVERY_TICKS;
  private boolean leading = true;

  LogPrimary(LogSite site, LogReader reader, OpenCopy copy) {
    super(site, reader, copy);
    this.owner = site.newOwner(copy.head());
    begin();
  }

  /** The segment was opened only after both copies had synced its start. */
  void lead() {
    applyUpTo(tail.end());
    owner.lead(this);
  }

  /** Goes on in a segment that starts where this primary was fenced. */
  void resume(OpenCopy next) {
    if (next.tail().end() != tail.committed()) {
      throw new IllegalStateException(next.segment() + " does not start at " + tail.committed());
    }
    List<byte[]> uncommitted = tail.entries();
    copy.onSynced(() -> {});
    enter(next);
    begin();
    uncommitted.forEach(this::append);
  }

  private void begin() {
    disks = new DiskWatch();
    fenced = false;
    backupSynced = tail.end();
    backupRoom = DiskRoom.AMPLE;
    bytesSinceHead = 0;
    copy.onSynced(this::commit);
  }

  LogOwner owner() {
    return owner;
  }

  DiskWatch disks() {
    return disks;
  }

  long backupFreeBytes() {
    return backupRoom.freeBytes();
  }

  @Override
  public long append(byte[] entry) {
    if (!leading) {
      throw new IllegalStateException("an owner appended after it had resigned");
    }
    long offset = tail.end();
    if (fenced) {
      tail.add(entry);
    } else {
      tell(new Append(epoch, offset, tail.committed(), entry));
      copy.append(entry);
    }
    return offset;
  }

  @Override
  public long uncommittedBytes() {
    return tail.bytes();
  }

  @Override
  public long freeBytes() {
    return Math.min(site.room().freeBytes(), backupRoom.freeBytes());
  }

  @Override
  public List<LogDisk> openDisks() {
    LogChain chain = site.chain();
    return List.of(
        new LogDisk(site.room(), offset -> chain.isHeldBy(site.node(), offset)),
        new LogDisk(backupRoom, offset -> chain.isHeldBy(site.peer(), offset)));
  }

  @Override
  public int standbyRoom() {
    return isInTouch() ? standbyRoom : 0;
  }

  @Override
  public boolean isInTouch() {
    return !fenced && watch.hearsPeer();
  }

  @Override
  public @Nullable Loss lastLoss() {
    return copy.segment().loss();
  }

  @Override
  public long lostEnd() {
    return Math.max(copy.segment().lostEnd(), site.chain().lostEnd());
  }

  @Override
  public @Nullable Loss lossAt(long offset) {
    return site.chain().lossAt(offset);
  }

  @Override
  public long committedEnd() {
    return tail.committed();
  }

  @Override
  public void read(long offset, int maxBytes, Consumer<List<byte[]>> done) {
    readCommitted(offset, maxBytes, () -> leading, done);
  }

  @Override
  void receive(InSegment message) {
    if (message instanceof Synced synced) {
      watch.heard(synced.hearsYou());
      backupSynced = Math.max(backupSynced, synced.end());
      backupRoom =
          new DiskRoom(synced.freeBytes(), backupRoom.passingBytes(), backupRoom.grownBytes());
      standbyRoom = synced.standbyRoom();
      disks.backupTakes(synced.syncTicks());
      commit();
    } else if (message instanceof Passing passing) {
      backupRoom = new DiskRoom(backupRoom.freeBytes(), passing.bytes(), passing.grownBytes());
    } else if (message instanceof Resend resend && ticksSinceResend >= RESEND_EVERY_TICKS) {
      ticksSinceResend = 0;
      long offset = tail.committed();
      for (byte[] entry : tail.entries()) {
        if (offset >= resend.offset()) {
          tell(new Append(epoch, offset, tail.committed(), entry));
        }
        offset++;
      }
    }
  }

  @Override
  void tick() {
    ticksSinceResend = Math.min(ticksSinceResend + 1, RESEND_EVERY_TICKS);
    super.tick();
    disks.tick(copy, backupSynced, watch.hearsPeer(), site.backoff().patienceWithDisks());
    if (watch.isTimeToSpeak()) {
      beat();
    }
  }

  private void beat() {
    tell(new Beat(epoch, tail.end(), tail.committed(), watch.hearsPeer(), isMovePrepared));
    if (owner.hasBacklog() && site.map().level() >= Release.FOURTH_LEVEL) {
      site.backoff().sawBacklog();
      tell(new Backlog(epoch));
    }
  }

  /** Only the primary knows that nobody was told of the uncommitted entries, so they can wait. */
  @Override
  FencedContents fence() {
    Head head = new Head(tail.committed(), owner.head());
    fenced = true;
    return new FencedContents(head, new UncommittedTail(head.offset()));
  }

  @Override
  void stop() {
    if (leading) {
      leading = false;
      owner.resign();
    }
  }

  private void commit() {
    if (fenced) {
      return;
    }
    long before = tail.committed();
    applyUpTo(Math.min(copy.synced(), backupSynced));
    if (leading && tail.committed() > before && owner.hasReadersAtBackup()) {
      beat();
    }
    if (leading && headIsDue()) {
      Head head = new Head(tail.committed(), owner.head());
      bytesSinceHead = 0;
      copy.saveHead(head);
      tell(new SaveHead(epoch, head, site.map().log(site.chain().id()).trimOffset()));
    }
  }

  private void applyUpTo(long end) {
    while (leading && tail.committed() < end) {
      long offset = tail.committed();
      byte[] entry = tail.commitNext();
      bytesSinceHead += entry.length;
      owner.apply(offset, entry);
    }
  }

  /** Large heads come less often, so that they stay a small share of what is written. */
  private boolean headIsDue() {
    int headBytes = copy.head().state().length;
    long entries = tail.committed() - copy.head().offset();
    return bytesSinceHead >= Math.max(HEAD_EVERY_BYTES, 16L * headBytes)
        || entries >= Math.max(HEAD_EVERY_ENTRIES, headBytes >> 10);
  }
}
