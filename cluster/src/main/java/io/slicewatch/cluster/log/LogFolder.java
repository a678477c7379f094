package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.runtime.Disk;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** This node's files for one log: {@code log/<id>/<epoch>/}. */
final class LogFolder {
  static final String SEGMENT_NAME = "[0-9a-f]{16}";

  private final Disk disk;
  private final int log;
  private final LogArchive archive;
  private final TreeMap<Long, SegmentFiles> segments = new TreeMap<>();

  LogFolder(Disk disk, int log, LogArchive archive) {
    this.disk = disk;
    this.log = log;
    this.archive = archive;
    epochsOn(disk, log).forEach(this::segment);
    if (!disk.list(Log.scratchFolder(log)).isEmpty()) {
      disk.delete(Log.scratchFolder(log));
    }
  }

  static List<Long> epochsOn(Disk disk, int log) {
    return disk.list("log/" + log).stream()
        .filter(name -> name.matches(SEGMENT_NAME))
        .map(HexFormat::fromHexDigitsToLong)
        .toList();
  }

  SegmentFiles segment(long epoch) {
    return segments.computeIfAbsent(epoch, _ -> filesOf(disk, log, epoch));
  }

  static SegmentFiles filesOf(Disk disk, int log, long epoch) {
    return new SegmentFiles(
        disk,
        "log/" + log + "/" + HexFormat.of().toHexDigits(epoch),
        epoch,
        log != LogChain.VERDICTS);
  }

  /** Calls back once the disk has synced something. */
  void probe(Runnable done) {
    disk.replace(path("probe"), new byte[1], done);
  }

  /**
   * Deletes what a chain no longer needs. Any map will do, however old, because what it has trimmed
   * or passed over never comes back.
   */
  void sweep(LogChain chain) {
    long openEpoch = chain.open().epoch();
    Set<Long> chained = chain.segments().stream().map(Segment::epoch).collect(Collectors.toSet());
    for (long epoch : List.copyOf(segments.keySet())) {
      SegmentFiles files = segment(epoch);
      if (epoch == openEpoch) {
        files.sweep(Math.min(chain.trimOffset(), files.savedHeadOffset()));
      } else if (chained.contains(epoch)) {
        files.sweep(archive.needs(epoch) ? 0 : chain.trimOffset());
      } else if (Segment.generation(epoch) < Segment.generation(openEpoch)) {
        deleteSealed(epoch);
      } else if (Segment.generation(epoch) == Segment.generation(openEpoch)) {
        delete(epoch);
      }
    }
  }

  /** Files that cannot be deleted yet go once the chain has been trimmed past their segment. */
  void deleteSealed(long epoch) {
    if (!archive.needs(epoch)) {
      delete(epoch);
    }
  }

  private void delete(long epoch) {
    SegmentFiles files = segments.get(epoch);
    if (files != null && !files.isSavingHead()) {
      segments.remove(epoch);
      files.delete();
    }
  }

  long sizeBytes() {
    return segments.values().stream().mapToLong(SegmentFiles::sizeBytes).sum();
  }

  void close() {
    segments.values().forEach(SegmentFiles::close);
  }

  private String path(String name) {
    return "log/" + log + "/" + name;
  }
}
