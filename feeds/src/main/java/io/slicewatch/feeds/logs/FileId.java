package io.slicewatch.feeds.logs;

import org.jspecify.annotations.Nullable;

/**
 * Tells a file from all others, whatever its name.
 *
 * @param inode with its device. A new file may get it once this one is deleted and closed
 * @param bornNs null where the file system does not say
 */
record FileId(String inode, @Nullable Long bornNs) {
  boolean mayBe(FileId other) {
    return inode.equals(other.inode)
        && (bornNs == null || other.bornNs == null || bornNs.equals(other.bornNs));
  }

  boolean isYoungerThan(FileId other) {
    return bornNs != null && other.bornNs != null && bornNs > other.bornNs;
  }
}
