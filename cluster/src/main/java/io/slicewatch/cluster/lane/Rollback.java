package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.Protocol;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Notices that shards have read more of the log than there is, as after an operator has vouched for
 * an old disk without saying that it was one.
 *
 * <p>Those shards would skip every entry up to where they are. So the lane fills that stretch with
 * empty entries. Before and after those, it logs a gap for all that the old disk lacked and the
 * shards may have skipped.
 */
final class Rollback {
  private static final int ENTRIES_A_TICK = 2000;

  private final NodeServices services;
  private final EntryDraft draft;
  private final SourceGaps gaps;
  private final TypeUses uses;
  private final long termStartNs;

  /** The offset that the log must reach, or 0 if no shard is past its end. */
  private long shardsOffset;

  private boolean awaitsShards;

  Rollback(NodeServices services, EntryDraft draft, SourceGaps gaps, TypeUses uses) {
    this.uses = uses;
    this.services = services;
    this.draft = draft;
    this.gaps = gaps;
    this.termStartNs = draft.state().frontier().leastNs();
  }

  /** A shard asks for the log from this offset on. */
  void subscribed(long offset, ClusterMap map) {
    if (offset > Math.max(shardsOffset, draft.offset())) {
      shardsOffset = offset;
      // Other shards read what fills the log, and must have the gap before its frontier.
      coverLostEntries(map);
      // The frontiers that the shard has seen are lost, but all were earlier than now.
      LaneFrontier old = draft.state().frontier();
      long nowNs = Math.max(old.commonNs(), services.clock().nowNs());
      draft.frontier(new LaneFrontier(nowNs, Map.of(), old.change(), old.markNs()));
    }
  }

  boolean isFilling() {
    return shardsOffset != 0;
  }

  /** Whether an entry that is written now might be skipped by every copy of some position. */
  boolean maySkip(BooleanSupplier everyPositionHasSubscriber) {
    awaitsShards = awaitsShards && !everyPositionHasSubscriber.getAsBoolean();
    return awaitsShards || isFilling();
  }

  void tick(ClusterMap map) {
    if (shardsOffset == 0) {
      return;
    }
    while (draft.offset() < shardsOffset && draft.entriesInFlight() < ENTRIES_A_TICK) {
      draft.frontier(draft.state().frontier());
    }
    if (draft.offset() >= shardsOffset) {
      shardsOffset = 0;
      awaitsShards = true;
      coverLostEntries(map);
    }
  }

  private void coverLostEntries(ClusterMap map) {
    List<String> types = List.copyOf(services.programs().latest(map).latest().events().keySet());
    long untilNs = services.clock().nowNs() + Protocol.MAX_AHEAD_NS;
    uses.lostEntries(types, termStartNs + 1);
    gaps.stretch(Gap.SEVERAL_SOURCES, types, termStartNs + 1, untilNs, Gap.Reason.VANISHED);
  }
}
