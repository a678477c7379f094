package io.slicewatch.cluster.lane;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets sources into a lane, and out of it. */
final class Registry {
  private static final int MAX_OPEN_SOURCES = 50_000;
  private static final int MAX_EVENT_TYPES = 65_536;

  /** The most fields, and types, in all the different declarations of a lane's sources. */
  private static final int MAX_DECLARED_FIELDS = 400_000;

  /** An operator cannot retire a source that was heard more recently than this. */
  private static final long MIN_SILENCE_TO_RETIRE_NS = 2_000_000_000L;

  private final Draft draft;
  private final Watch watch;
  private final SourceGaps gaps;

  Registry(Draft draft, Watch watch, SourceGaps gaps) {
    this.draft = draft;
    this.watch = watch;
    this.gaps = gaps;
  }

  /** Why this hello cannot be taken, or null. */
  Reply.@Nullable Rejected objectionTo(Request.Hello hello) {
    LaneState state = draft.state();
    List<EventSchema> schemas = hello.source().schemas();
    Source known = state.find(hello.source(), hello.visit());
    if (known != null) {
      return known.declarations.schemas.equals(schemas)
          ? null
          : new Reply.Rejected(
              hello.handle(),
              Reply.Rejection.INVALID,
              "this incarnation of the source declared other event types before");
    }
    boolean full =
        state.openSources() >= MAX_OPEN_SOURCES
            || (!state.declares(schemas)
                && (state.firstUseNs().size() + schemas.size() > MAX_EVENT_TYPES
                    || declaredFields() > MAX_DECLARED_FIELDS));
    return full
        ? new Reply.Rejected(
            hello.handle(),
            Reply.Rejection.NO_NEW_SOURCES,
            "the lane has as many sources or event types as it can hold")
        : null;
  }

  /** Finds or opens the source of a hello that met no objection. */
  Source admit(Request.Hello hello, long nowNs) {
    long earliestNs = Math.min(hello.earliestNs(), nowNs);
    Source source = draft.state().find(hello.source(), hello.visit());
    if (source == null) {
      int ref = draft.state().nextRef();
      draft.note(
          new Note.Opened(
              ref, hello.source().encode(), hello.visit(), hello.firstSequence(), earliestNs));
      source = draft.state().source(ref);
      if (bringsNothingOld(hello)) {
        watch.promised(source, draft.state().floorNs(source), nowNs);
      }
    } else if (source.phase == Note.Phase.RETIRED) {
      draft.note(new Note.Standing(source.ref(), Note.Phase.WATCHED, 0, 0));
    }
    if (hello.firstSequence() > source.nextSequence) {
      // The lane that it is moving from took these, or an operator vouched for an old disk.
      draft.note(new Note.Skipped(source.ref(), hello.firstSequence(), 0));
    }
    watch.heard(source);
    watch.promised(source, earliestNs - 1, nowNs);
    return source;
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
    if (ending == Request.Ending.UNKNOWN_TAIL) {
      gaps.closeUnknown(source, Note.Phase.CLOSED);
    } else {
      gaps.closeWhole(source);
    }
  }

  /** Retires the chosen sources that are silent, and names those that are not. */
  LaneMessage.Retired retire(LaneMessage.Retire request) {
    List<String> retired = new ArrayList<>();
    List<String> alive = new ArrayList<>();
    for (Source source : draft.state().sources()) {
      if (source.ended() || !request.chooses(source.info)) {
        continue;
      }
      if (source.holdsFrontier && watch.silentForNs(source) < MIN_SILENCE_TO_RETIRE_NS) {
        alive.add(source.info.name());
      } else {
        gaps.closeUnknown(source, Note.Phase.RETIRED);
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
