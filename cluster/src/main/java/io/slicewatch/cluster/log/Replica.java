package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.InSegment;

/** A copy of the open segment that has been written by this process from its start. */
sealed interface Replica permits Primary, Backup {
  void receive(InSegment message);

  void tick();

  Tail tail();

  PeerWatch watch();

  /** Takes no more entries, and gives what the next segment must start with. */
  Remains fence();

  /** Ends without a part in what follows. */
  void stop();
}
