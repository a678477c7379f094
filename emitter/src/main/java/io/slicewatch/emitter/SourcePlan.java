package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.SpoolLayout;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import java.util.List;

/** A source's settings, from which it is opened. Each opening is a new incarnation. */
record SourcePlan(
    Sender sender,
    String name,
    SourceKind kind,
    List<EventType> types,
    boolean ownTimes,
    long ownErrorNs,
    int bufferBytes,
    int maxEventBytes,
    int knownDrops,
    boolean sharesConnection,
    AtExit atExit) {
  private static final int STRAYS_BUFFER_BYTES = 256 << 10;
  private static final int STRAYS_KNOWN_DROPS = 1000;

  /** Who closes the source when the JVM exits. */
  enum AtExit {
    HOOK,
    APPLICATION,
    /** It is on a sender that is not this process's own, as in a simulation. */
    NOBODY
  }

  Emitter open() {
    SourceInfo info = describe();
    SpoolLayout layout = SpoolLayout.of(info, bufferBytes, maxEventBytes, knownDrops);
    LaneSession session = sender.open(info, kind, layout, sharesConnection, ownErrorNs);
    StrayEvents strays =
        new StrayEvents(sender.platform(), session, ownTimes, type -> forStrays(type).open());
    Recorder recorder = new Recorder(session, types, maxEventBytes, ownTimes, strays);
    Emitter emitter = new Emitter(sender, session, recorder, ownTimes);
    if (atExit == AtExit.HOOK) {
      ExitHook.start(emitter, this);
    } else {
      sender.start(session);
    }
    return emitter;
  }

  SourceInfo describe() {
    Platform platform = sender.platform();
    return new SourceInfo(
        name,
        platform.randomLong(),
        platform.hostName(),
        platform.pid(),
        ownTimes,
        types.stream().map(EventType::schema).toList());
  }

  /** The application does not know of this second source, so it cannot be left to close it. */
  private SourcePlan forStrays(EventType type) {
    return new SourcePlan(
        sender,
        name,
        kind.hasHomeLane() ? SourceKind.BESIDE_BRIDGE : kind,
        List.of(type),
        ownTimes,
        ownErrorNs,
        STRAYS_BUFFER_BYTES,
        maxEventBytes,
        STRAYS_KNOWN_DROPS,
        true,
        atExit == AtExit.NOBODY ? AtExit.NOBODY : AtExit.HOOK);
  }
}
