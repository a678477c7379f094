package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.InSegment;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A copy of the open segment that has been written by this process from its start. */
abstract sealed class Replica permits LogPrimary, LogBackup {
  final LogSite site;
  OpenCopy copy;
  UncommittedTail tail;
  long epoch;
  PeerWatch watch;

  /** Whether the primary knows of a planned move, and waits for its owner to be ready for it. */
  boolean isMovePrepared;

  private final LogReader reader;
  private int peer;

  Replica(LogSite site, LogReader reader, OpenCopy copy) {
    this.site = site;
    this.reader = reader;
    enter(copy);
  }

  /** Starts to serve a segment, with the other copy that the map names for it. */
  final void enter(OpenCopy next) {
    copy = next;
    tail = next.tail();
    epoch = next.segment().epoch();
    peer = site.peer();
    watch = new PeerWatch(site);
    isMovePrepared = false;
  }

  /** Reads committed entries, and drops the answer if by then it is no longer wanted. */
  final void readCommitted(
      long offset, int maxBytes, BooleanSupplier isWanted, Consumer<List<byte[]>> done) {
    reader.read(
        offset,
        tail.committed(),
        maxBytes,
        entries -> {
          if (isWanted.getAsBoolean()) {
            done.accept(entries);
          }
        });
  }

  final void tell(InSegment message) {
    site.send(peer, message);
  }

  final UncommittedTail tail() {
    return tail;
  }

  final PeerWatch watch() {
    return watch;
  }

  void tick() {
    watch.tick();
    copy.tick();
  }

  abstract void receive(InSegment message);

  /** Takes no more entries, and gives what the next segment must start with. */
  abstract FencedContents fence();

  /** Ends without a part in what follows. */
  abstract void stop();
}
