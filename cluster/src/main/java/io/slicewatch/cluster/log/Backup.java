package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.Append;
import io.slicewatch.cluster.log.LogMessage.Beat;
import io.slicewatch.cluster.log.LogMessage.InSegment;
import io.slicewatch.cluster.log.LogMessage.Resend;
import io.slicewatch.cluster.log.LogMessage.SaveHead;
import io.slicewatch.cluster.log.LogMessage.Synced;

/** Writes what the primary sends, and tells it how much is synced. */
final class Backup implements Replica {
  private final LogSite site;
  private final OpenCopy copy;
  private final Tail tail;
  private final long epoch;
  private final int primary;
  private final PeerWatch watch;

  Backup(LogSite site, OpenCopy copy) {
    this.site = site;
    this.watch = new PeerWatch(site);
    this.copy = copy;
    this.tail = copy.tail();
    this.epoch = copy.segment().epoch();
    this.primary = site.peer();
    copy.onSynced(this::report);
    report();
  }

  @Override
  public void receive(InSegment message) {
    watch.heard();
    switch (message) {
      case Append append -> {
        tail.commitTo(append.committed());
        if (append.offset() == tail.end()) {
          copy.append(append.entry());
        }
      }
      case Beat beat -> {
        watch.heard(beat.hearsYou());
        tail.commitTo(beat.committed());
        if (beat.end() > tail.end()) {
          site.send(primary, new Resend(epoch, tail.end()));
        }
      }
      case SaveHead save -> {
        tail.commitTo(save.head().offset());
        if (save.head().offset() > copy.head().offset()) {
          copy.saveHead(save.head());
        }
      }
      case Synced _, Resend _ -> throw new IllegalStateException("two backups in epoch " + epoch);
    }
  }

  @Override
  public void tick() {
    watch.tick();
    copy.tick();
    report();
  }

  @Override
  public Tail tail() {
    return tail;
  }

  @Override
  public PeerWatch watch() {
    return watch;
  }

  /** The primary may have committed any entry of the tail, so all of it is kept. */
  @Override
  public Remains fence() {
    stop();
    return new Remains(copy.head(), tail);
  }

  @Override
  public void stop() {
    copy.onSynced(() -> {});
  }

  private void report() {
    long freeBytes = site.roomBytes();
    site.send(
        primary, new Synced(epoch, copy.synced(), copy.syncTicks(), freeBytes, watch.hearsPeer()));
  }
}
