package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.log.RecordFormat;
import io.slicewatch.simulator.world.FakeDisk;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** Reads what a loss of power would leave of one node's copy of a segment. */
final class SyncedEntries {
  private SyncedEntries() {}

  /** The first offset from {@code fromOffset} on whose entry is missing or damaged. */
  static long firstLacking(FakeDisk disk, int log, long epoch, long fromOffset) {
    String folder = "log/" + log + "/" + HexFormat.of().toHexDigits(epoch) + "/";
    String from = folder + String.format(Locale.ROOT, "%018d.entries", fromOffset);
    List<String> newestFirst =
        disk.paths().stream()
            .filter(path -> path.startsWith(folder) && path.endsWith(".entries"))
            .toList()
            .reversed();
    Set<Long> offsets = new HashSet<>();
    for (String path : newestFirst) {
      byte[] bytes = Objects.requireNonNullElse(disk.durableBytes(path), new byte[0]);
      new RecordFormat(epoch)
          .salvage(bytes).stream()
              .filter(header -> header.offset() >= fromOffset && header.entryIn(bytes) != null)
              .forEach(header -> offsets.add(header.offset()));
      if (path.compareTo(from) <= 0) {
        break;
      }
    }
    long lacking = fromOffset;
    while (offsets.contains(lacking)) {
      lacking++;
    }
    return lacking;
  }
}
