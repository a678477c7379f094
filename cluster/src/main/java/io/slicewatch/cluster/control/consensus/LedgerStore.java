package io.slicewatch.cluster.control.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/**
 * Gives MicroRaft's entries to the ledger. MicroRaft expects a flush to block, which an actor must
 * not, so {@link RaftGroup} holds back whatever depends on one. Nothing else is stored, because a
 * Raft node is never restored.
 */
record LedgerStore(MapLedger ledger) implements RaftStore {
  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> ledger.append(RaftWire.entryOf(entry)));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    ledger.truncateFrom(index);
  }

  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}
}
