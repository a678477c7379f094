package io.slicewatch.cluster.control.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;

/** MicroRaft's messages as records of ours. Snapshots and changes of members are never used. */
public sealed interface RaftWire extends Message {
  /** The operation of the entry with which a leader opens its term. */
  String NEW_TERM = "new term";

  Header header();

  /** Names both processes, so that no message reaches a later one on the same node. */
  record Header(long generation, long fromBoot, long toBoot, int term) {}

  /** AppendEntries. */
  record Append(
      Header header,
      int previousTerm,
      long previousIndex,
      long commitIndex,
      List<RaftEntry> entries,
      long flow)
      implements RaftWire {}

  /** The follower has synced the leader's log up to an index. */
  record Appended(Header header, long lastIndex, long flow) implements RaftWire {}

  /** The follower's log does not match. */
  record Mismatch(Header header, long expectedNextIndex, long flow) implements RaftWire {}

  /** Asks for a vote, or with {@code trial} whether one would be given. */
  record Candidacy(Header header, boolean trial, int lastTerm, long lastIndex)
      implements RaftWire {}

  /** Answers a candidacy. */
  record Vote(Header header, boolean trial, boolean granted) implements RaftWire {}

  static RaftWire of(Header header, RaftMessage message) {
    return switch (message) {
      case AppendEntriesRequest m ->
          new Append(
              header,
              m.getPreviousLogTerm(),
              m.getPreviousLogIndex(),
              m.getCommitIndex(),
              m.getLogEntries().stream().map(RaftWire::entryOf).toList(),
              m.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse m ->
          new Appended(header, m.getLastLogIndex(), m.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse m ->
          new Mismatch(header, m.getExpectedNextIndex(), m.getFlowControlSequenceNumber());
      case PreVoteRequest m -> new Candidacy(header, true, m.getLastLogTerm(), m.getLastLogIndex());
      case VoteRequest m -> new Candidacy(header, false, m.getLastLogTerm(), m.getLastLogIndex());
      case PreVoteResponse m -> new Vote(header, true, m.isGranted());
      case VoteResponse m -> new Vote(header, false, m.isGranted());
      default -> throw new IllegalStateException("unexpected Raft message " + message);
    };
  }

  static RaftEntry entryOf(LogEntry entry) {
    MapDelta delta = entry.getOperation() instanceof MapDelta operation ? operation : null;
    return new RaftEntry(entry.getIndex(), entry.getTerm(), delta);
  }

  default RaftMessage toRaft(RaftEndpoint sender) {
    RaftModelFactory models = new DefaultRaftModelFactory();
    Long group = header().generation();
    int term = header().term();
    return switch (this) {
      case Append m ->
          models
              .createAppendEntriesRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(m.previousTerm)
              .setPreviousLogIndex(m.previousIndex)
              .setCommitIndex(m.commitIndex)
              .setFlowControlSequenceNumber(m.flow)
              .setLogEntries(m.entries.stream().map(entry -> toRaft(entry, models)).toList())
              .build();
      case Appended m ->
          models
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(m.lastIndex)
              .setFlowControlSequenceNumber(m.flow)
              .build();
      case Mismatch m ->
          models
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(m.expectedNextIndex)
              .setFlowControlSequenceNumber(m.flow)
              .build();
      case Candidacy m when m.trial ->
          models
              .createPreVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(m.lastTerm)
              .setLastLogIndex(m.lastIndex)
              .build();
      case Candidacy m ->
          models
              .createVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(m.lastTerm)
              .setLastLogIndex(m.lastIndex)
              .setSticky(true)
              .build();
      case Vote m when m.trial ->
          models
              .createPreVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setGranted(m.granted)
              .build();
      case Vote m ->
          models
              .createVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setGranted(m.granted)
              .build();
    };
  }

  private static LogEntry toRaft(RaftEntry entry, RaftModelFactory models) {
    return models
        .createLogEntryBuilder()
        .setIndex(entry.index())
        .setTerm(entry.term())
        .setOperation(entry.delta() == null ? NEW_TERM : entry.delta())
        .build();
  }
}
