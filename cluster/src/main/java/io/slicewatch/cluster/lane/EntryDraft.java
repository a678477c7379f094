package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.ArrayDeque;

/**
 * The primary's end of the log: the entry being written, the state once everything written so far
 * has committed, and the replies that wait for that.
 *
 * <p>Every reply waits for the commit of a later entry, even one that acknowledges nothing new. So
 * a deposed primary falls silent, and its emitters go and look for the new one.
 */
final class EntryDraft implements RecordSink {
  private record Waiting(long offset, Runnable reply) {}

  private final Log log;
  private final LaneState state;
  private final EntryFormat.Writer writer = new EntryFormat.Writer();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private Runnable lastRecords = () -> {};
  private long offset;
  private long writtenBytes;

  EntryDraft(Log log, LaneState committed) {
    this.log = log;
    this.state = committed.copy();
    this.offset = log.committedEnd();
    state.writingAt(offset);
  }

  LaneState state() {
    return state;
  }

  /** The time of the log's last loss, or 0. */
  long lostNs() {
    Loss loss = log.lastLoss();
    return loss == null ? 0 : loss.atNs();
  }

  int size() {
    return writer.size();
  }

  long writtenBytes() {
    return writtenBytes;
  }

  boolean hasRecords() {
    return !writer.isEmpty();
  }

  /** The offset of the entry being written. */
  long offset() {
    return offset;
  }

  long entriesInFlight() {
    return offset - log.committedEnd();
  }

  int waitingReplies() {
    return waiting.size();
  }

  /** Runs a task once all that has been written so far is committed. */
  void afterCommit(Runnable reply) {
    waiting.add(new Waiting(offset, reply));
  }

  void committed(long committedOffset) {
    while (!waiting.isEmpty() && waiting.element().offset <= committedOffset) {
      waiting.remove().reply.run();
    }
  }

  /** Sets what may add the last records to each entry. */
  void beforeEachFrontier(Runnable writer) {
    lastRecords = writer;
  }

  /** Ends the entry with a frontier, and appends it. */
  @Override
  public void frontier(LaneFrontier frontier) {
    lastRecords.run();
    writer.frontier(frontier);
    state.frontier(frontier);
    state.writingAt(++offset);
    writtenBytes += writer.size();
    log.append(writer.take());
  }

  @Override
  public void events(
      int ref, long firstSequence, int count, long lastNs, byte[] bytes, int from, int length) {
    writer.events(ref, firstSequence, count, lastNs, bytes, from, length);
    state.events(ref, firstSequence, count, lastNs, bytes, from, length);
  }

  @Override
  public void refused(int ref, RefusedEvent event) {
    writer.refused(ref, event);
    state.refused(ref, event);
  }

  @Override
  public void note(Note note) {
    writer.note(note);
    state.note(note);
  }

  /**
   * After a loss, a shard that was away may have judged further than the lane goes on from, and
   * would skip a notice placed there. So a gap that outlasts the loss is announced again after it.
   */
  @Override
  public void gap(GapNotice notice) {
    long afterNs = lostNs() == 0 ? Long.MIN_VALUE : lostNs() + 1;
    if (notice instanceof GapNotice.Ended ended && ended.atNs() <= afterNs) {
      write(new GapNotice.Ended(afterNs + 1, ended.gapId(), ended.untilNs(), ended.known()));
      return;
    }
    write(notice);
    if (notice instanceof GapNotice.Opened opened && opened.atNs() < afterNs) {
      write(new GapNotice.Opened(afterNs, from(afterNs, opened.gap())));
    } else if (notice instanceof GapNotice.Stretch stretch
        && stretch.atNs() < afterNs
        && stretch.untilNs() >= afterNs) {
      write(
          new GapNotice.Stretch(
              afterNs, from(afterNs, stretch.gap()), stretch.untilNs(), stretch.lostEvents()));
    }
  }

  private static Gap from(long fromNs, Gap gap) {
    return new Gap(gap.id(), gap.source(), gap.types(), fromNs, gap.reason());
  }

  private void write(GapNotice notice) {
    writer.gap(notice);
    state.gap(notice);
  }
}
