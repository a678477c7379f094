package io.slicewatch.cluster.lane;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.runtime.CompactForm;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.wire.EventSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link LaneState}. Declarations are listed once, and sources refer to them
 * by index.
 *
 * @param postedNs null in version 1
 * @param sources empty if they are in {@code compactSources}
 * @param voters null before version 3, as are the two after it
 * @param lastTimes null before version 4, as are those after it
 * @param leases null before version 5, as are those after it
 * @param compactSources a {@link SourceList} in its {@link CompactForm}. A failover waits for heads
 *     to be read, and thousands of sources are read several times faster without names
 */
record LaneHead(
    int version,
    int nextRef,
    long accepted,
    long greatestNs,
    LaneFrontier frontier,
    Map<String, Long> firstUseNs,
    @Nullable Map<String, Long> postedNs,
    List<List<EventSchema>> declarations,
    List<StoredSource> sources,
    Note.@Nullable Voters voters,
    Note.@Nullable Unsettled unsettled,
    Receipts.@Nullable Stored receipts,
    long beganNs,
    int lastPostedRef,
    LastTimes.@Nullable Stored lastTimes,
    @Nullable List<Placed> stretches,
    long guessedAtNs,
    @Nullable List<Integer> returnedRefs,
    @Nullable Map<Integer, Long> leases,
    @JsonInclude(Include.NON_EMPTY) @Nullable List<Note.NodeEnded> endedNodes,
    Note.@Nullable Trouble trouble,
    Note.@Nullable PostGap postGap,
    @JsonInclude(Include.NON_EMPTY) @Nullable List<byte[]> gapsAhead,
    @Nullable List<Note.SenderDelay> senderDelays,
    @JsonInclude(Include.NON_EMPTY) @Nullable List<Note.RefusedLines> recentRefusals,
    byte @Nullable [] compactSources,
    @JsonInclude(Include.NON_DEFAULT) long shardsAtNs,
    @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, Long> firstEventNs,
    @JsonInclude(Include.NON_EMPTY) @Nullable List<Note.Backlog> backlogs,
    @JsonInclude(Include.NON_NULL) Note.@Nullable Judged judged) {
  /** The order of the components of {@link StoredSource}, and of its enums, is stored. */
  record SourceList(List<StoredSource> sources) {}

  List<StoredSource> allSources() {
    return compactSources == null
        ? sources
        : CompactForm.decode(
                new ByteReader(compactSources, 0, compactSources.length), SourceList.class)
            .sources();
  }

  /** Where a closed gap is in time. */
  record Placed(long gapId, long atNs) {}

  /**
   * One source.
   *
   * @param first 0 before version 3
   * @param logged the types of its records, if it has declared others since
   * @param allTypes see {@link Source#allTypes}
   */
  record StoredSource(
      int ref,
      String name,
      long incarnation,
      int visit,
      String host,
      long pid,
      boolean ownTimes,
      int declarations,
      long first,
      long next,
      long taken,
      long refused,
      long lastNs,
      long postedPromiseNs,
      Note.Phase phase,
      long gap,
      long sinceNs,
      long phaseOffset,
      long settledNs,
      long silentNs,
      long listing,
      @Nullable Long bookmark,
      @Nullable List<EventSchema> logged,
      @JsonInclude(Include.NON_DEFAULT) boolean paused,
      @JsonInclude(Include.NON_DEFAULT) boolean backWithoutNews,
      @JsonInclude(Include.NON_DEFAULT) boolean actsOnceAccepted,
      @JsonInclude(Include.NON_NULL) @Nullable List<String> allTypes,
      @JsonInclude(Include.NON_DEFAULT) long promiseBeforeGuessNs) {
    static StoredSource of(Source s, int declarations) {
      return new StoredSource(
          s.ref(),
          s.info.name(),
          s.info.incarnation(),
          s.visit,
          s.info.host(),
          s.info.pid(),
          s.info.ownTimes(),
          declarations,
          s.firstSequence,
          s.nextSequence,
          s.taken,
          s.refused,
          s.lastNs,
          s.postedPromiseNs,
          s.phase,
          s.gapId,
          s.sinceNs,
          s.phaseOffset,
          s.settledNs,
          s.silentNs,
          s.listing,
          s.bookmark,
          s.ref() < 0 || s.view.schemas().equals(s.info.schemas()) ? null : s.view.schemas(),
          s.isPaused,
          s.isBackWithoutNews,
          s.actsOnceAccepted,
          s.allTypes,
          s.promiseBeforeGuessNs);
    }
  }
}
