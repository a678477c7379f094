package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.entries.LaneRecords;
import io.slicewatch.cluster.lane.LaneReplay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a lane's entries in order, each from whichever node's file has it.
 *
 * <p>A tail file may end with entries that were never committed. So it is read only where no other
 * file has the next entry, and only if it leads to the very state that the next file starts from.
 */
final class KeptLane {
  private final Playback.Pages pages;

  /** By first offset. */
  private final List<KeptFile> all;

  /** The files from which it may start. */
  private final List<KeptFile> starts;

  /** Those of them that may yet have the next entry. */
  private List<KeptFile> files = List.of();

  /** The tail files among those that have been tried for the next entry. */
  private final List<KeptFile> tails = new ArrayList<>();

  private LaneReplay replay = new LaneReplay();
  private @Nullable KeptReader reader;
  private long nextOffset;

  /** The reader's entries can be trusted up to this offset. */
  private long endOffset;

  KeptLane(Playback.Pages pages, List<KeptFile> files) {
    this.pages = pages;
    this.all = files.stream().sorted(Comparator.comparingLong(KeptFile::firstOffset)).toList();
    this.starts = new ArrayList<>(all);
  }

  /** The earliest time that can be judged by reading a lane from this file on. */
  static long usableFromNs(KeptFile file) {
    return file.startNs() + LaneReplay.REACH_NS;
  }

  /** The least time that {@link #seek} takes, or the greatest long if no file is left. */
  long earliestNs() {
    return starts.stream().mapToLong(KeptLane::completeFromNs).min().orElse(Long.MAX_VALUE);
  }

  /** A lane that was added to the cluster holds nothing from before that. */
  private static long completeFromNs(KeptFile file) {
    return file.firstOffset() == 0 ? 0 : usableFromNs(file);
  }

  /** Goes to the last file that starts before a time. Returns false if that cannot be read. */
  boolean seek(long timeNs) {
    files = new ArrayList<>(all);
    tails.clear();
    KeptFile file =
        starts.reversed().stream()
            .filter(each -> completeFromNs(each) <= timeNs)
            .findFirst()
            .orElse(null);
    if (file != null && file.firstOffset() == 0 && new KeptReader(pages, file).startsTail()) {
      // It has no head, and needs none. It starts just before the lane did.
      replay = new LaneReplay(file.startNs() + 1);
      reader = null;
      nextOffset = 0;
      return true;
    } else if (file != null && open(new KeptReader(pages, file), file, file.firstOffset())) {
      files.remove(file);
      return true;
    }
    starts.remove(file);
    return false;
  }

  /** Makes it start only after the entry that it could not read. */
  void passHole() {
    starts.removeIf(file -> file.firstOffset() <= nextOffset);
  }

  /** Shows the next entry, and returns its size, or 0 if no file has it. */
  int read(List<LaneRecords> visitors) {
    byte[] entry;
    while ((entry = reader == null || nextOffset == endOffset ? null : reader.next()) == null) {
      reader = null;
      KeptFile file = takeLast(each -> each.firstOffset() <= nextOffset);
      if (file != null) {
        tryFile(file);
      } else if (!openTail()) {
        return 0;
      }
    }
    replay.apply(nextOffset++, entry);
    for (LaneRecords visitor : visitors) {
      replay.read(entry, visitor);
    }
    return entry.length;
  }

  private void tryFile(KeptFile file) {
    KeptReader records = new KeptReader(pages, file);
    if (records.startsTail()) {
      tails.add(file);
    } else {
      forgetBefore(file);
      open(records, file, nextOffset);
    }
  }

  /** Goes on in a tail file that reaches the next file, if there is one. */
  private boolean openTail() {
    if (files.isEmpty()) {
      return false;
    }
    KeptFile next = files.getFirst();
    tails.removeIf(tail -> !leadsTo(tail, next));
    reader = tails.isEmpty() ? null : readTail(tails.getFirst());
    endOffset = next.firstOffset();
    return reader != null;
  }

  /** Times count nanoseconds, so other entries than the committed ones end at another time. */
  private boolean leadsTo(KeptFile tail, KeptFile next) {
    KeptReader records = readTail(tail);
    if (records == null) {
      return false;
    }
    LaneReplay state = replay.copy();
    return apply(records, state, nextOffset, next.firstOffset())
        && state.coveredNs() == next.startNs();
  }

  /** A reader at the next entry, or null if the tail file ends before that. */
  private @Nullable KeptReader readTail(KeptFile tail) {
    KeptReader records = new KeptReader(pages, tail);
    boolean isThere = records.startsTail();
    for (long passed = tail.firstOffset(); isThere && passed < nextOffset; passed++) {
      isThere = records.next() != null;
    }
    return isThere ? records : null;
  }

  /** A node's files overlap only after a restart, so all but a few earlier ones end before this. */
  private void forgetBefore(KeptFile file) {
    List<KeptFile> earlier =
        files.reversed().stream()
            .filter(each -> each.node() == file.node() && each.firstOffset() <= file.firstOffset())
            .skip(2)
            .toList();
    files.removeAll(new HashSet<>(earlier));
  }

  LaneReplay state() {
    return replay;
  }

  private @Nullable KeptFile takeLast(Predicate<KeptFile> suits) {
    for (int i = files.size() - 1; i >= 0; i--) {
      if (suits.test(files.get(i))) {
        return files.remove(i);
      }
    }
    return null;
  }

  /** Goes to an offset in a file. If the file ends before that, nothing changes. */
  private boolean open(KeptReader records, KeptFile file, long offset) {
    byte[] head = records.next();
    if (head == null) {
      return false;
    }
    LaneReplay state = new LaneReplay(head);
    if (!apply(records, state, file.firstOffset(), offset)) {
      return false;
    }
    replay = state;
    reader = records;
    nextOffset = offset;
    endOffset = Long.MAX_VALUE;
    return true;
  }

  /** Applies the entries from one offset up to another. Returns false if some are missing. */
  private static boolean apply(KeptReader records, LaneReplay state, long from, long end) {
    for (long offset = from; offset < end; offset++) {
      byte[] entry = records.next();
      if (entry == null) {
        return false;
      }
      state.apply(offset, entry);
    }
    return true;
  }
}
