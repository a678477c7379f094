package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.lane.LaneReplay;
import io.slicewatch.cluster.log.Head;
import io.slicewatch.cluster.log.SealedCopy;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.DiskFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entries that this node synced in a lane's log, but that its {@link KeptWriter} did not
 * get to the disk: the node crashed, or never heard that they were committed.
 *
 * <p>They all lie after the segment's saved head. Once the segment is sealed they are copied from
 * there into a tail file, and only then may the log delete them. Where the segment ended may be
 * forgotten by then, so a tail file can end with entries that were never committed.
 */
final class TailKeeper {
  private final Context context;
  private final Keeping keeping;
  private boolean isBusy;

  TailKeeper(Context context, Keeping keeping) {
    this.context = context;
    this.keeping = keeping;
  }

  /**
   * Starts on the segments that have been sealed since the last call, unless it is still busy.
   *
   * @param fromNs entries from before this time are not wanted
   */
  void keepSealed(ClusterMap map, long fromNs) {
    if (isBusy) {
      return;
    }
    Queue<Tail> tails = new ArrayDeque<>();
    for (LogChain lane : map.lanes()) {
      if (keeping.needsSegments(lane)) {
        SealedCopy.epochsOn(context.disk(), lane).stream()
            .filter(epoch -> keeping.needsSegment(lane.id(), epoch))
            .forEach(epoch -> tails.add(new Tail(lane, epoch, fromNs)));
      }
    }
    keepInTurn(tails, map);
  }

  private void keepInTurn(Queue<Tail> tails, ClusterMap map) {
    Tail tail = tails.poll();
    isBusy = tail != null;
    keeping.setKeepsTails(isBusy);
    if (tail == null) {
      map.lanes().forEach(keeping::releaseSegments);
    } else {
      tail.keep(() -> context.schedule(0, () -> keepInTurn(tails, map)));
    }
  }

  /** The entries of one sealed segment, from its saved head on. */
  private final class Tail {
    private final LogChain lane;
    private final long epoch;
    private final long fromNs;
    private final SealedCopy copy;
    private long endOffset = Long.MAX_VALUE;

    /** The writer has synced the entries from the head up to this one. */
    private long missingOffset;

    private @Nullable DiskFile file;
    private long fileBytes;

    Tail(LogChain lane, long epoch, long fromNs) {
      this.lane = lane;
      this.epoch = epoch;
      this.fromNs = fromNs;
      this.copy = new SealedCopy(context.disk(), lane.id(), epoch);
      for (int index = 0; index < lane.segments().size(); index++) {
        if (lane.segments().get(index).epoch() == epoch) {
          endOffset = lane.endOf(index);
        }
      }
    }

    void keep(Runnable done) {
      copy.readHead(head -> {
        missingOffset = head == null ? endOffset : keeping.syncedFrom(lane.id(), head.offset());
        if (head == null || missingOffset >= endOffset) {
          finish(done);
        } else {
          readOn(stateAt(head), head.offset(), done);
        }
      });
    }

    private LaneReplay stateAt(Head head) {
      return head.isOfNewOwner() ? new LaneReplay(lane.fromNs()) : new LaneReplay(head.state());
    }

    private void readOn(LaneReplay state, long offset, Runnable done) {
      if (offset >= endOffset) {
        finish(done);
        return;
      }
      copy.read(
          offset,
          endOffset,
          EventKeeper.PAGE_BYTES,
          entries -> {
            if (entries.isEmpty()) {
              finish(done);
            } else {
              take(state, offset, entries, () -> readOn(state, offset + entries.size(), done));
            }
          });
    }

    private void take(LaneReplay state, long firstOffset, List<byte[]> entries, Runnable done) {
      long offset = firstOffset;
      for (byte[] entry : entries) {
        if (file == null && offset >= missingOffset && state.coveredNs() >= fromNs) {
          // A second restart finds the same entries, and so writes the same file again.
          int tag = Math.floorMod(epoch, KeptFile.TAGS);
          KeptFile tail =
              new KeptFile(context.self().node(), lane.id(), offset, state.coveredNs(), tag);
          file = context.disk().open(tail.path());
        }
        if (file == null) {
          state.apply(offset, entry);
        } else {
          append(file, KeptFile.TAIL_FORMAT.header(offset, offset, entry));
          append(file, entry);
        }
        offset++;
      }
      if (file == null) {
        context.schedule(0, done);
      } else {
        file.sync(done);
      }
    }

    private void append(DiskFile open, byte[] bytes) {
      open.write(fileBytes, bytes, 0, bytes.length);
      fileBytes += bytes.length;
    }

    private void finish(Runnable done) {
      if (file != null) {
        file.close();
      }
      copy.close();
      done.run();
    }
  }
}
