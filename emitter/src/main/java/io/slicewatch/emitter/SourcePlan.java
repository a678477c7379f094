package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.SpoolLayout;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    Recorder recorder = newRecorder();
    SourcePlan forNewTypes = kind == SourceKind.BRIDGE_OF_ANY_TYPE ? this : null;
    Emitter emitter = new Emitter(sender, new Incarnations(recorder, forNewTypes), ownTimes);
    if (atExit == AtExit.HOOK) {
      ExitHook.start(emitter, this);
    } else {
      sender.start(recorder.session());
    }
    return emitter;
  }

  Recorder newRecorder() {
    SourceInfo info = describe();
    SpoolLayout layout = SpoolLayout.of(info, bufferBytes, maxEventBytes, knownDrops);
    LaneSession session = sender.open(info, kind, layout, sharesConnection, ownErrorNs);
    StrayEvents strays =
        new StrayEvents(sender.platform(), session, ownTimes, type -> forStrays(type).open());
    return new Recorder(session, types, maxEventBytes, ownTimes, strays);
  }

  /** Adds a type, in place of any of its name. Gives null if a source cannot declare so much. */
  @Nullable SourcePlan with(EventType type) {
    String added = type.schema().name();
    List<EventType> wider =
        Stream.concat(
                types.stream().filter(each -> !each.schema().name().equals(added)), Stream.of(type))
            .toList();
    SourcePlan plan =
        new SourcePlan(
            sender,
            name,
            kind,
            wider,
            ownTimes,
            ownErrorNs,
            bufferBytes,
            maxEventBytes,
            knownDrops,
            sharesConnection,
            atExit);
    return wider.size() <= Protocol.MAX_EVENT_TYPES
            && plan.describe().encode().length <= EmitterBuilder.MAX_DECLARATION_BYTES
        ? plan
        : null;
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
