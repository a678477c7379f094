package io.slicewatch.emitter.host;

import io.slicewatch.wire.BigEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a cluster time that has passed, beside spools that are on disk. If a source never reaches
 * the cluster before its host reboots, its gap starts there, since no wall clock can be believed.
 */
final class LastKnownTime {
  private static final String FILE = "ns";

  private LastKnownTime() {}

  /** Returns 0 if none is known, and the greatest long if no spool can outlast a reboot. */
  static long read(SpoolFiles spools) {
    long timeNs = Long.MAX_VALUE;
    try {
      for (UntrustedFolder folder : foldersOnDisk(spools)) {
        byte[] bytes = folder.read(FILE, Long.BYTES);
        timeNs = Math.min(timeNs, bytes.length < Long.BYTES ? 0 : BigEndian.getLong(bytes, 0));
      }
    } catch (IOException none) {
      return 0;
    }
    return Math.max(0, timeNs);
  }

  static void save(SpoolFiles spools, long timeNs) {
    try {
      for (UntrustedFolder folder : foldersOnDisk(spools)) {
        Files.createDirectories(folder.path());
        folder.create(FILE);
        try (FileChannel file = folder.open(FILE)) {
          file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, timeNs));
        }
      }
    } catch (IOException refused) {
      // An earlier time stays, which only makes such a gap longer.
    }
  }

  private static List<UntrustedFolder> foldersOnDisk(SpoolFiles spools) throws IOException {
    List<UntrustedFolder> folders = new ArrayList<>();
    for (Path root : spools.rootsToScan()) {
      if (!new UntrustedFolder(root).isInMemory()) {
        folders.add(new UntrustedFolder(root.resolve("time-" + SpoolFiles.userId())));
      }
    }
    return folders;
  }
}
