package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets sources into a lane, and out of it. */
final class SourceRegistry {
  static final int MAX_OPEN_SOURCES = 50_000;

  /** The most fields, and types, in all the different declarations of a lane's sources. */
  private static final int MAX_DECLARED_FIELDS = 400_000;

  /** An operator cannot retire a source that was heard more recently than this. */
  private static final long MIN_SILENCE_TO_RETIRE_NS = 2_000_000_000L;

  private final EntryDraft draft;
  private final SourceWatch watch;
  private final SourceGaps gaps;
  private final Bridges bridges;
  private final StandIns standIns;
  private final long termStartNs;

  SourceRegistry(
      EntryDraft draft, SourceWatch watch, SourceGaps gaps, Bridges bridges, StandIns standIns) {
    this.standIns = standIns;
    this.draft = draft;
    this.watch = watch;
    this.gaps = gaps;
    this.bridges = bridges;
    this.termStartNs = draft.state().frontier().leastNs();
  }

  StandIns standIns() {
    return standIns;
  }

  /** Why this hello cannot be taken, or null. */
  Reply.@Nullable Rejected objectionTo(Request.Hello hello) {
    LaneState state = draft.state();
    List<EventSchema> schemas = hello.source().schemas();
    Source known = state.find(hello.source(), hello.visit());
    if (known != null) {
      return known.declarations.schemas.equals(schemas) ? null : objectionToChange(known, hello);
    }
    if (!bringsNothingOld(hello)
        && !hello.kind().hasHomeLane()
        && hello.firstSequence() == 0
        && hello.earliestNs() < state.beganNs()) {
      // Those events would be late here, and an older lane may still be waiting for it.
      return new Reply.Rejected(
          hello.handle(),
          Reply.Rejection.NO_NEW_SOURCES,
          "the lane is newer than the source's first events");
    }
    boolean full =
        state.openSources() >= MAX_OPEN_SOURCES
            || (!state.declares(schemas) && declaredFields() > MAX_DECLARED_FIELDS);
    return full
        ? new Reply.Rejected(
            hello.handle(),
            Reply.Rejection.NO_NEW_SOURCES,
            "the lane has as many sources or event types as it can hold")
        : null;
  }

  /** A bridge of any type may add types. A reboot may take the last ones from its spool. */
  private Reply.@Nullable Rejected objectionToChange(Source known, Request.Hello hello) {
    List<EventSchema> before = known.declarations.schemas;
    List<EventSchema> now = hello.source().schemas();
    int common = Math.min(before.size(), now.size());
    if (hello.kind() != SourceKind.BRIDGE_OF_ANY_TYPE
        || !before.subList(0, common).equals(now.subList(0, common))) {
      return new Reply.Rejected(
          hello.handle(),
          Reply.Rejection.INVALID,
          "this incarnation of the source declared other event types before");
    }
    return now.size() > common && declaredFields() > MAX_DECLARED_FIELDS
        ? new Reply.Rejected(
            hello.handle(), Reply.Rejection.BUSY, "the lane has as many event types as it can hold")
        : null;
  }

  /** Finds or opens the source of an emitter's hello that met no objection. */
  Source greet(Request.Hello hello, long nowNs) {
    Source known = recall(hello.source(), hello.visit(), draft.state().nextRef());
    // On a later visit, the numbers before its first record were taken by the lane that it left.
    boolean isArriving =
        hello.visit() > 0 && (known == null || known.nextSequence == known.firstSequence);
    boolean lacksRecords =
        !isArriving && hello.firstSequence() > (known == null ? 0 : known.nextSequence);
    long missingFromNs = (known == null ? termStartNs : known.promiseNs) + 1;
    Source source = open(hello, draft.state().nextRef(), nowNs);
    watch.heard(source);
    source.kind = hello.kind();
    if (source.kind == SourceKind.ACTS_ONCE_ACCEPTED && !source.actsOnceAccepted) {
      draft.note(new Note.ActsOnceAccepted(source.ref()));
    }
    if (source.kind == SourceKind.BRIDGE_OF_ANY_TYPE) {
      bridges.widen(source, hello.source().schemas());
      bridges.awaitOnAll(source);
    }
    if (known == null && source.kind.isBridge()) {
      bridges.started(source, hello.earliestNs());
    }
    succeedIfBridge(source);
    source.unstatedErrorNs = hello.unstatedErrorNs();
    if (!hello.v2() || hello.source().ownTimes()) {
      source.lifts = null;
    } else if (source.lifts == null) {
      source.lifts = new UnstatedLifts();
    }
    if (lacksRecords && source.missingFromNs == 0) {
      source.missingFromNs = missingFromNs;
    }
    if (hello.firstSequence() > source.nextSequence) {
      draft.note(new Note.Skipped(source.ref(), hello.firstSequence(), 0, isArriving));
    }
    if (source.missingFromNs == 0) {
      watch.promised(source, earliestNs(hello, nowNs) - 1, nowNs);
      gaps.noteArrears(source);
    } else if (known == null) {
      // Its gaps start after its promise. What it has lost here must not be judged meanwhile.
      long promiseNs = Math.min(earliestNs(hello, nowNs) - 1, draft.state().floorNs(source));
      watch.promised(source, promiseNs, nowNs);
    }
    standIns.review(source);
    return source;
  }

  /**
   * The source goes on sending to this lane. If the log lacks records that it had acknowledged,
   * they are lost, as after an operator vouched for an old disk. A hello alone does not prove that:
   * a source that has moved says the same to the lane that it left, and then closes.
   */
  void resumed(Source source, long nowNs) {
    succeedIfBridge(source);
    if (source.missingFromNs != 0) {
      long untilNs = nowNs + Protocol.MAX_AHEAD_NS;
      gaps.stretch(
          source, source.declarations.names, source.missingFromNs, untilNs, Gap.Reason.VANISHED);
      source.missingFromNs = 0;
    }
  }

  private void succeedIfBridge(Source source) {
    if (source.kind.isBridge() && !source.isBackWithoutNews) {
      bridges.succeed(source);
    }
  }

  /**
   * Finds a source. One that has left only a receipt is put back into the log under the number
   * {@code ref}, still retired.
   */
  @Nullable Source recall(SourceInfo info, int visit, int ref) {
    LaneState state = draft.state();
    Source known = state.find(info, visit);
    Receipts.Receipt receipt = known == null ? state.receipts().find(info, visit) : null;
    if (receipt == null) {
      return known;
    }
    long next = receipt.nextSequence();
    draft.note(new Note.Opened(ref, info.encode(), visit, receipt.firstSequence(), next, 0));
    draft.note(new Note.Wrote(ref, next, 0, receipt.hadRefusals() ? 1 : 0, 0, receipt.settledNs()));
    draft.note(new Note.Standing(ref, Note.Phase.RETIRED, 0, 0));
    state.source(ref).promiseNs = termStartNs;
    return state.source(ref);
  }

  /** Opens a source that is retired, or a new one under the number {@code ref}, and awaits it. */
  Source open(Request.Hello hello, int ref, long nowNs) {
    Source source = draft.state().find(hello.source(), hello.visit());
    if (source == null) {
      long first = hello.firstSequence();
      draft.note(
          new Note.Opened(
              ref, hello.source().encode(), hello.visit(), first, first, earliestNs(hello, nowNs)));
      source = draft.state().source(ref);
      source.firstSeenNs = nowNs;
      if (bringsNothingOld(hello) && hello.kind().isBridge()) {
        source.promiseNs = bridges.firstPromiseNs(source);
      } else if (bringsNothingOld(hello)) {
        watch.promised(source, draft.state().floorNs(source), nowNs);
      } else if (ref >= 0) {
        brings(source, hello.earliestNs());
      }
      if (hello.visit() > 0 && first == 0 && hello.earliestNs() > 1) {
        // Its first lane may never hear of its first events.
        brings(source, hello.earliestNs());
      }
    } else if (source.phase == Note.Phase.RETIRED) {
      draft.note(new Note.Standing(source.ref(), Note.Phase.WATCHED, 0, 0));
      if (source.ref() >= 0) {
        draft.note(new Note.BackWithoutNews(source.ref(), true));
      }
    } else {
      return source;
    }
    watch.heard(source);
    standIns.letIn(source);
    return source;
  }

  /**
   * Takes the earliest time of a source's events, which are a gap if it may have misdated them in
   * an outage. An emitter gives that time in its hello, and a relayed log with each batch.
   */
  void brings(Source source, long earliestNs) {
    if (source.countsBack()) {
      gaps.doubtCountingBack(source, earliestNs);
    }
  }

  private static long earliestNs(Request.Hello hello, long nowNs) {
    return Math.max(0, Math.min(hello.earliestNs(), nowNs) - hello.unstatedErrorNs());
  }

  /**
   * Whether a gap of a new source can start after the lane's floor. If it is moving, its old lane
   * answers for what is earlier. If it has had no event and no promise, it knows no time yet.
   */
  private static boolean bringsNothingOld(Request.Hello hello) {
    return hello.visit() > 0 || hello.earliestNs() <= 1;
  }

  void close(Source source, Request.Ending ending) {
    if (source.ended()) {
      return;
    }
    // A spool that is found after a reboot knows nothing that its retirement did not cover.
    switch (source.isBackWithoutNews ? Request.Ending.CLEAN : ending) {
      case CLEAN, ADOPTED -> gaps.closeWhole(source);
      case UNKNOWN_TAIL -> {
        if (source.actsOnceAccepted) {
          // It acts on its last drops too, once this close is answered.
          gaps.unknownTail(source);
        }
        gaps.closeUnknown(source, Note.Phase.CLOSED);
      }
      case PAUSED -> bridges.pause(source);
      case PAUSED_WITH_UNKNOWN_TAIL -> {
        gaps.unknownTail(source);
        bridges.pause(source);
      }
    }
    if (source.ended()) {
      bridges.endPause(source);
    }
  }

  /** Retires the chosen sources that are silent, and names those that are not. */
  LaneMessage.Retired retire(LaneMessage.Retire request) {
    List<String> retired = new ArrayList<>();
    List<String> alive = new ArrayList<>();
    for (Source source : draft.state().sources()) {
      if (source.ended() || !request.chooses(source)) {
        continue;
      }
      Long lastEventNs = request.lastEventNs(source);
      if ((source.holdsFrontier && watch.silentForNs(source) < MIN_SILENCE_TO_RETIRE_NS)
          || (lastEventNs != null && lastEventNs < Math.max(source.promiseNs, source.lastNs))) {
        alive.add(source.info.name());
      } else {
        bridges.endPause(source);
        if (lastEventNs == null) {
          gaps.closeUnknown(source, Note.Phase.RETIRED);
        } else {
          gaps.closeDead(source, lastEventNs);
        }
        retired.add(source.info.name());
      }
    }
    return new LaneMessage.Retired(retired, alive);
  }

  private long declaredFields() {
    return draft.state().declarations().stream()
        .flatMap(declared -> Arrays.stream(declared.layouts))
        .mapToLong(layout -> 1L + layout.length)
        .sum();
  }
}
