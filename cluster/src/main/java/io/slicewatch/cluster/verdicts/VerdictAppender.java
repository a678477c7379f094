package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.cluster.verdicts.VerdictMessage.Published;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends published batches to the log, less the verdicts that it has already.
 *
 * <p>A batch waits until the {@link IdIndex} has every part of the log that spans its times, and
 * later batches may pass it meanwhile. From there on, batches keep their order: a repeat is
 * confirmed only after its original, which came before it, has been appended and committed.
 */
final class VerdictAppender {
  private static final Logger LOG = LoggerFactory.getLogger(VerdictAppender.class);
  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;
  private static final int MAX_BATCHES = 20_000;

  /** Readers wait while this much is put into the index. */
  private static final int READ_BACK_BYTES = 512 << 10;

  private static final int MAX_READS = 4;

  /** What the index's directory takes for each page, in memory or not. */
  private static final int DIRECTORY_BYTES_A_PAGE = 160;

  private record Publication(Address relay, long number) {}

  private record Queued(Publication publication, byte[] batch, VerdictRun span) {}

  /** A batch in the index. One that was read back from the log has no publication. */
  private record Admitted(@Nullable Publication publication, byte[] batch, IdIndex.Lookup lookup) {}

  private record Appended(Publication publication, long end) {}

  private final Context context;
  private final Log log;
  private final VerdictRuns runs;
  private final StoredBatches stored;
  private final BooleanSupplier mustWaitForRoom;
  private final long indexBytes;
  private final long maxQueuedBytes;
  private final long maxPages;
  private final Set<Publication> known = new HashSet<>();
  private final ArrayDeque<Queued> queued = new ArrayDeque<>();
  private final ArrayDeque<Admitted> admitted = new ArrayDeque<>();
  private final ArrayDeque<Appended> appended = new ArrayDeque<>();
  private final Set<Long> offsetsBeingRead = new HashSet<>();
  private final UnindexedRuns unindexed = new UnindexedRuns();
  private IdIndex index;
  private long queuedBytes;
  private long admittedBytes;
  private long end;
  private int pagesAfterReadingBack;

  VerdictAppender(
      Context context,
      Log log,
      VerdictRuns runs,
      long memoryBytes,
      BooleanSupplier mustWaitForRoom) {
    this.context = context;
    this.log = log;
    this.runs = runs;
    this.stored = new StoredBatches(log, runs);
    this.mustWaitForRoom = mustWaitForRoom;
    this.indexBytes = Math.min(memoryBytes / 32, 256 << 20);
    this.maxQueuedBytes = Math.clamp(memoryBytes / 32, 1 << 20, 64 << 20);
    this.maxPages = IdIndex.pagesIn(indexBytes) + memoryBytes / 256 / DIRECTORY_BYTES_A_PAGE;
    this.end = log.committedEnd();
    this.index = emptyIndex();
  }

  /** Queues a batch. If there is no room it is dropped, and its sender tries again. */
  void publish(Address relay, Publish publish) {
    byte[] batch = publish.batch();
    boolean isSmall = publish.isSmall();
    Publication publication = new Publication(relay, publish.number());
    if (queuedBytes < maxQueuedBytes + (isSmall ? maxQueuedBytes / 4 : 0)
        && known.size() < MAX_BATCHES
        && known.add(publication)) {
      Queued next = new Queued(publication, batch, VerdictRun.of(0, batch, 0));
      if (isSmall) {
        queued.addFirst(next);
      } else {
        queued.addLast(next);
      }
      queuedBytes += batch.length;
      advance();
    }
  }

  /** Does whatever has become possible. Call it after each commit, and now and then. */
  void advance() {
    appendChecked();
    if (!needsTidying() || tidy()) {
      admit();
    }
    while (!appended.isEmpty() && appended.element().end <= log.committedEnd()) {
      Publication done = appended.remove().publication;
      known.remove(done);
      context.send(done.relay, new Published(done.number));
    }
  }

  void trimmed(long offset) {
    unindexed.remove(0, offset);
  }

  void close() {
    index.close();
  }

  private void admit() {
    for (Iterator<Queued> batches = queued.iterator(); batches.hasNext() && hasRoom(); ) {
      Queued next = batches.next();
      UnindexedRuns.Part part = unindexed.neededFor(next.batch, next.span);
      if (part == null) {
        batches.remove();
        queuedBytes -= next.batch.length;
        addToIndex(next.publication, next.batch);
      } else {
        readBack(part);
      }
    }
  }

  private boolean hasRoom() {
    return log.uncommittedBytes() + admittedBytes < MAX_UNCOMMITTED_BYTES
        && !index.isBusy()
        && !mustWaitForRoom.getAsBoolean();
  }

  private void addToIndex(@Nullable Publication publication, byte[] batch) {
    admitted.add(new Admitted(publication, batch, index.add(batch)));
    admittedBytes += batch.length;
    appendChecked();
  }

  private void appendChecked() {
    while (!admitted.isEmpty() && admitted.element().lookup.isDone()) {
      Admitted next = admitted.remove();
      admittedBytes -= next.batch.length;
      if (next.publication == null) {
        pagesAfterReadingBack = index.pages();
      } else {
        int repeats = next.lookup.repeats.cardinality();
        if (repeats < next.lookup.verdicts) {
          byte[] fresh =
              repeats == 0 ? next.batch : VerdictBatch.without(next.batch, next.lookup.repeats);
          end = log.append(fresh) + 1;
        }
        appended.add(new Appended(next.publication, end));
      }
    }
  }

  /** If the entries cannot be had now, a later {@link #advance} asks again. */
  private void readBack(UnindexedRuns.Part part) {
    long offset = part.firstOffset();
    long readable = stored.pastHole(offset);
    if (readable > offset) {
      unindexed.remove(offset, readable);
    } else if (offsetsBeingRead.size() < MAX_READS && offsetsBeingRead.add(offset)) {
      stored.read(
          offset,
          READ_BACK_BYTES,
          found -> takeBack(offset, found),
          () -> offsetsBeingRead.remove(offset));
    }
  }

  private void takeBack(long offset, StoredBatches.Found found) {
    offsetsBeingRead.remove(offset);
    for (byte[] batch : found.batches().values()) {
      index.claimSuspects(batch);
      addToIndex(null, batch);
    }
    unindexed.remove(offset, found.next());
    advance();
  }

  /**
   * The index need not be over twice as large as the verdicts that are kept. It does not forget
   * what was just read back, or a batch that needs more than the limit would never get its turn.
   */
  private boolean needsTidying() {
    long limit = pageLimit();
    return index.isDamaged() || index.pages() > Math.max(limit, pagesAfterReadingBack + limit / 2);
  }

  private long pageLimit() {
    long forKept = runs.verdicts() / (IdTable.MAX_KEYS / 4);
    return Math.max(2, Math.min(maxPages, 2L * IdIndex.pagesIn(indexBytes) + forKept));
  }

  /** Returns false if it must wait until all that it would forget can be read back. */
  private boolean tidy() {
    if (end > log.committedEnd() || (!admitted.isEmpty() && !index.isDamaged())) {
      return false;
    }
    if (index.isDamaged()) {
      LOG.warn("The scratch file of verdict IDs is damaged, and is rebuilt from the log");
    }
    if (index.isDamaged() || index.placesInFile() > 2 * pageLimit()) {
      admitted.forEach(dropped -> known.remove(dropped.publication));
      admitted.clear();
      admittedBytes = 0;
      index.close();
      index = emptyIndex();
    } else {
      unindexed.add(runs.all(), index.forgetEarlierHalf());
    }
    pagesAfterReadingBack = 0;
    return true;
  }

  private IdIndex emptyIndex() {
    unindexed.add(runs.all(), Long.MAX_VALUE);
    return new IdIndex(context, indexBytes, this::advance);
  }
}
