package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a lane knows of one incarnation of a source, during one <em>visit</em>: a stay on this lane,
 * which ends if the source moves to another.
 */
final class Source {
  final int visit;

  /** How the entries that have its number are read. Its types can only grow at their end. */
  LaneSource view;

  /** It is negative for a source that posts, which no record but a note has the number of. */
  private final int ref;

  // From the log.
  SourceInfo info;
  DeclaredTypes declarations;
  long firstSequence;
  long nextSequence;

  /** How many posted events were accepted. */
  long taken;

  long refused;
  long lastNs;
  long postedPromiseNs;

  /**
   * If the cluster stamps its posts, the tag that answered the last one. If it has its own times,
   * the latest promise that it may have sent before it closed or paused.
   */
  long settledNs;

  /** If it posts its own times, a hash of the types that it last listed, which may be all. */
  long listing;

  @Nullable Long bookmark;

  Note.Phase phase = Note.Phase.WATCHED;
  long gapId;
  long sinceNs;
  long phaseOffset;
  long silentNs;

  /** See {@link Note.Returned}. */
  boolean isBack;

  /** See {@link Note.BackWithoutNews}. */
  boolean isBackWithoutNews;

  /** See {@link SourceKind#ACTS_ONCE_ACCEPTED}. */
  boolean actsOnceAccepted;

  /** Whether it is a bridge that waits for a successor. */
  boolean isPaused;

  /** If it is an emitter that is awaited on every event type, all that there are so far. */
  @Nullable List<String> allTypes;

  /**
   * Its last promise before one that passed a guess of the time, or 0. No clock gap of it starts
   * earlier.
   */
  long promiseBeforeGuessNs;

  // Known only to the primary, in its term. Frames' promises are not logged: frontiers stand for
  // them.
  long promiseNs;
  long heardAtNs;
  long heldBackUntilNs;
  long dropsInARow;
  boolean holdsFrontier;
  boolean awaitsReconnect;
  int connections;

  /** What its emitter's last hello said. */
  SourceKind kind = SourceKind.PLAIN;

  /** If it followed another bridge, the promise that it must better to have got any further. */
  long inheritedPromiseNs = Long.MIN_VALUE;

  /**
   * When the first successor that has got no further was heard, or the lane last held one back, as
   * {@link #heardAtNs} counts.
   */
  long inheritedAtNs;

  /**
   * If it inherited a silence: its events and promises up to this time only repeat earlier ones.
   */
  long repeatsUntilNs = Long.MIN_VALUE;

  /** Its {@link #lastNs} when that last rose by enough to be a sign of life. */
  long sentUntilNs = Long.MIN_VALUE;

  /** Like {@link #heardAtNs}, but with the signs of life that were too far behind to count. */
  long activeAtNs = Long.MIN_VALUE / 2;

  /**
   * If it has its own times, the promise that it must better to show life. See {@link
   * SourceWatch#stated}.
   */
  long statedNs = Long.MAX_VALUE;

  /** When its promise last rose, or this primary's term began. */
  long promisedAtNs;

  /** If it is a bridge with exact times, that of its first event. Otherwise, or if unknown, 0. */
  long firstExactNs;

  /** The time of its predecessor's last event, which the lane may forget before its own first. */
  long predecessorsLastNs;

  /** If it posts exact times, the latest that a tag has given to one of its events. */
  long taggedNs;

  /** When it was new to this primary, or 0 if an earlier one knew it. */
  long firstSeenNs;

  /** What the lane had taken for its promise when that last fell. */
  long promiseAtFallNs = Long.MIN_VALUE;

  /** How far its promises stay behind when all is well. Rules wait all the same. */
  long usualLagNs;

  /** The error bound that its protocol cannot state, and that the lane therefore assumes. */
  long unstatedErrorNs;

  /** Not null if it stamps its own events, and its protocol cannot state their lifts. */
  @Nullable UnstatedLifts lifts;

  /** If its hello spoke of acknowledged records that the log lacks, when they may start; else 0. */
  long missingFromNs;

  /**
   * If the lane has lost its end while it awaited this source: how far shards had judged. What it
   * sends from before then was judged, or lies in a gap already, so it is refused and is no news.
   * From level 4 the log has it, for a source that posts.
   */
  long judgedUntilNs;

  /** For a part of a post: its events are later than this, however wide their bounds. */
  long happenedAfterNs;

  /** The end of the gap that was logged for its held records whose times are uncertain, or 0. */
  long heldUnsureUntilNs;

  /** Whether the events that are passing can have overtaken none that was judged. */
  boolean overtakesNothing;

  /** Tests its emitter's events, if some may not fit the rules. */
  Misfits.@Nullable Check misfits;

  /** The connection that it last said hello on, while that lasts, and its handle there. */
  @Nullable EmitterSession session;

  int handle;
  long greetedNs;

  /** The connection on which it has been told to send its next records again. */
  @Nullable EmitterSession awaitedAgainOn;

  // Since its cost was last measured.
  int frames;
  long events;

  /** What it cost in the stretch before. */
  double cores;

  Source(int ref, SourceInfo info, int visit, DeclaredTypes declarations) {
    this.visit = visit;
    this.ref = ref;
    this.declarations = declarations;
    this.info = info.withSchemas(declarations.schemas);
    this.view = new LaneSource(ref, info.name(), info.incarnation(), declarations.schemas);
  }

  void declare(DeclaredTypes others) {
    declarations = others;
    info = info.withSchemas(others.schemas);
  }

  void viewAllTypes() {
    view = new LaneSource(ref, info.name(), info.incarnation(), declarations.schemas);
  }

  void rehost(String host) {
    info =
        new SourceInfo(
            info.name(),
            info.incarnation(),
            host,
            info.pid(),
            info.ownTimes(),
            declarations.schemas);
  }

  int ref() {
    return ref;
  }

  /** The event types that rules wait for it on, and that its silence is a gap for. */
  List<String> awaitedTypes() {
    return allTypes == null ? declarations.names : allTypes;
  }

  boolean sharesTypeWith(Source other) {
    return !Collections.disjoint(Set.copyOf(awaitedTypes()), other.awaitedTypes());
  }

  /**
   * What its last record says of the later ones. Stamped times are no earlier, but may be wrong.
   * Own times may be in any order, so such a source has only the promises that it states.
   */
  long impliedPromiseNs() {
    return info.ownTimes() ? 0 : lastNs - 1 - Protocol.MAX_ERROR_NS;
  }

  /** Whether its times come from its host's monotonic clock, through an emitter or an agent. */
  boolean countsBack() {
    return ref < 0 ? !info.host().equals(PostIntake.HOST) : !info.ownTimes();
  }

  boolean hasRecords() {
    return nextSequence > firstSequence;
  }

  /** Whether its events go by their names, and not by their spellings in JSON. */
  boolean isEmitter() {
    return !info.host().equals(PostIntake.HOST) || ref >= 0;
  }

  boolean ended() {
    return phase == Note.Phase.CLOSED || phase == Note.Phase.RETIRED;
  }

  /** Whether the log says that it is watched, and has yet to promise as far as its floor. */
  boolean isInArrears() {
    return phase == Note.Phase.WATCHED && sinceNs != 0;
  }

  boolean hasOpenGap() {
    return gapId != 0;
  }
}
