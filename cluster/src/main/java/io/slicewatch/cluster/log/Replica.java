package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.InSegment;

/** A copy of the open segment that has been written by this process from its start. */
abstract sealed class Replica permits LogPrimary, LogBackup {
  final LogSite site;
  OpenCopy copy;
  UncommittedTail tail;
  long epoch;
  PeerWatch watch;

  /** Whether the primary knows of a planned move, and waits for its owner to be ready for it. */
  boolean isMovePrepared;

  private int peer;

  Replica(LogSite site, OpenCopy copy) {
    this.site = site;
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
