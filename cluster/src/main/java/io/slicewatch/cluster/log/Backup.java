package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.Append;
import io.slicewatch.cluster.log.LogMessage.Beat;
import io.slicewatch.cluster.log.LogMessage.InSegment;
import io.slicewatch.cluster.log.LogMessage.Resend;
import io.slicewatch.cluster.log.LogMessage.SaveHead;
import io.slicewatch.cluster.log.LogMessage.Synced;

/** Writes what the primary sends, and tells it how much is synced. */
final class Backup extends Replica {

  Backup(LogSite site, OpenCopy copy) {
    super(site, copy);
    copy.onSynced(this::report);
    report();
  }

  @Override
  void receive(InSegment message) {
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
          tell(new Resend(epoch, tail.end()));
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
  void tick() {
    super.tick();
    if (watch.isTimeToSpeak()) {
      report();
    }
  }

  /** The primary may have committed any entry of the tail, so all of it is kept. */
  @Override
  Remains fence() {
    stop();
    return new Remains(copy.head(), tail);
  }

  @Override
  void stop() {
    copy.onSynced(() -> {});
  }

  private void report() {
    long freeBytes = site.roomBytes();
    tell(new Synced(epoch, copy.synced(), copy.syncTicks(), freeBytes, watch.hearsPeer()));
  }
}
