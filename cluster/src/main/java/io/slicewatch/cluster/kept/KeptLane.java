package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.entries.LaneRecords;
import io.slicewatch.cluster.lane.LaneReplay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a lane's entries in order, each from whichever node's file has it. */
final class KeptLane {
  private final Playback.Pages pages;

  /** The files from which it may start, by first offset. */
  private final List<KeptFile> starts;

  /** Those of them that may yet have the next entry. */
  private List<KeptFile> files = List.of();

  private LaneReplay replay = new LaneReplay();
  private @Nullable KeptReader reader;
  private long nextOffset;

  KeptLane(Playback.Pages pages, List<KeptFile> files) {
    this.pages = pages;
    this.starts = new ArrayList<>(files);
    this.starts.sort(Comparator.comparingLong(KeptFile::firstOffset));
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
    files = new ArrayList<>(starts);
    KeptFile file = takeLast(each -> completeFromNs(each) <= timeNs);
    if (file != null && open(file, file.firstOffset())) {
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
    while ((entry = reader == null ? null : reader.next()) == null) {
      reader = null;
      KeptFile file = takeLast(each -> each.firstOffset() <= nextOffset);
      if (file == null) {
        return 0;
      }
      forgetBefore(file);
      open(file, nextOffset);
    }
    replay.apply(nextOffset++, entry);
    for (LaneRecords visitor : visitors) {
      replay.read(entry, visitor);
    }
    return entry.length;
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
  private boolean open(KeptFile file, long offset) {
    KeptReader records = new KeptReader(pages, file);
    byte[] head = records.next();
    if (head == null) {
      return false;
    }
    LaneReplay state = new LaneReplay(head);
    for (long passed = file.firstOffset(); passed < offset; passed++) {
      byte[] entry = records.next();
      if (entry == null) {
        return false;
      }
      state.apply(passed, entry);
    }
    replay = state;
    reader = records;
    nextOffset = offset;
    return true;
  }
}
