package io.slicewatch.cluster.log;

import java.util.ArrayDeque;
import java.util.List;

/** The entries at the end of a copy that are not known to be committed. They stay in memory. */
final class UncommittedTail {
  private final ArrayDeque<byte[]> entries = new ArrayDeque<>();
  private long committed;
  private long bytes;

  UncommittedTail(long committed) {
    this.committed = committed;
  }

  long committed() {
    return committed;
  }

  long end() {
    return committed + entries.size();
  }

  long bytes() {
    return bytes;
  }

  void add(byte[] entry) {
    entries.add(entry);
    bytes += entry.length;
  }

  /** Marks the oldest entry as committed, and returns it. */
  byte[] commitNext() {
    byte[] entry = entries.remove();
    bytes -= entry.length;
    committed++;
    return entry;
  }

  /** Commits up to an offset, as far as the entries go. */
  void commitTo(long offset) {
    while (committed < offset && !entries.isEmpty()) {
      commitNext();
    }
  }

  List<byte[]> entries() {
    return List.copyOf(entries);
  }
}
