package io.slicewatch.cluster.lane;

import io.slicewatch.wire.SourceInfo;

/** What a lane knows of one incarnation of a source. */
final class Source {
  final SourceInfo info;
  final Declarations declarations;
  final LaneSource view;
  private final int ref;

  // From the log.
  long nextSequence;
  long refused;
  long lastNs;
  Note.Phase phase = Note.Phase.WATCHED;
  long gapId;
  long sinceNs;
  long phaseOffset;

  // Known only to the primary, in its term. Promises are not logged: frontiers stand for them.
  long promiseNs;
  long heardAtNs;
  long heldBackUntilNs;
  boolean holdsFrontier;
  boolean awaitsReconnect;
  int connections;

  Source(int ref, SourceInfo info, Declarations declarations) {
    this.ref = ref;
    this.declarations = declarations;
    this.info =
        new SourceInfo(
            info.name(),
            info.incarnation(),
            info.host(),
            info.pid(),
            info.ownTimes(),
            declarations.schemas);
    this.view = new LaneSource(ref, info.name(), info.incarnation(), declarations.schemas);
  }

  int ref() {
    return ref;
  }

  boolean ended() {
    return phase == Note.Phase.CLOSED || phase == Note.Phase.RETIRED;
  }

  boolean hasOpenGap() {
    return gapId != 0;
  }
}
