package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneEntries;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.LaneRecords;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.wire.Protocol;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A lane's state for a reader outside the lane, which follows its entries from a head on. */
public final class LaneReplay implements LaneEntries {
  /** What came before a head may race with, or be a gap for, events this long after its times. */
  public static final long REACH_NS = 2L * Protocol.MAX_ERROR_NS;

  private final LaneState state;

  /** Makes that of an empty lane. */
  public LaneReplay() {
    this(0);
  }

  /** Makes that of an empty lane, which accepts no event earlier than a time. */
  public LaneReplay(long fromNs) {
    state = new LaneState(fromNs);
  }

  public LaneReplay(byte[] head) {
    state = LaneState.fromHead(head);
  }

  /** Takes the next entry, which can then be {@linkplain #read read}. */
  public void apply(long offset, byte[] entry) {
    state.apply(offset, entry);
  }

  @Override
  public void read(byte[] entry, LaneRecords visitor) {
    new CommittedEntries(state).read(entry, visitor);
  }

  /** Another with the same state, which can take other entries. */
  public LaneReplay copy() {
    return new LaneReplay(state.toHead());
  }

  /** The latest time that an event or a closed gap of the entries so far can have. */
  public long coveredNs() {
    return coveredNs(state);
  }

  static long coveredNs(LaneState state) {
    return Math.max(state.greatestNs(), state.postGap().untilNs());
  }

  public LaneFrontier frontier() {
    return state.frontier();
  }

  /** Notices, placed before everything else, of the gaps that reach past the entries so far. */
  public List<GapNotice> unendedGaps() {
    List<Gap> open =
        SourceGaps.openGaps(
            state.sources().stream()
                .filter(Source::hasOpenGap)
                .collect(Collectors.groupingBy(source -> source.gapId, Collectors.toSet())));
    return Stream.concat(
            open.stream().map(gap -> new GapNotice.Opened(0, gap)), state.gapsAhead().notices())
        .toList();
  }
}
