package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.RecordFormat.Header;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's files for one segment: chunks, each named for its first offset, and a head. */
final class SegmentFiles {
  private static final String SUFFIX = ".entries";
  private static final int CHUNK_BYTES = 32 << 20;

  /** A lane's chunks are short so that trimming follows closely. Verdicts stay for weeks. */
  private static final int LANE_CHUNK_ENTRIES = 256;

  private static final int VERDICT_CHUNK_ENTRIES = 1 << 16;

  private final Disk disk;
  private final String folder;
  private final RecordFormat format;
  private final boolean isOfLane;
  private final TreeMap<Long, Chunk> chunks = new TreeMap<>();
  private final List<Chunk> unsynced = new ArrayList<>();
  private int headsInFlight;
  private long savedHeadOffset;

  SegmentFiles(Disk disk, String folder, long epoch, boolean isOfLane) {
    this.disk = disk;
    this.folder = folder;
    this.format = new RecordFormat(epoch);
    this.isOfLane = isOfLane;
    for (String name : disk.list(folder)) {
      if (name.matches("\\d{18}\\" + SUFFIX)) {
        addChunk(Long.parseLong(name.substring(0, name.length() - SUFFIX.length())));
      }
    }
  }

  void append(long offset, long committed, byte[] entry) {
    write(offset, committed, entry, unsynced);
  }

  /** Writes and syncs committed entries, the first of which was just found to be unreadable. */
  void repair(long offset, List<byte[]> entries, Runnable done) {
    List<Chunk> written = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      write(offset + i, offset + i, entries.get(i), written);
    }
    syncFrom(written, 0, done);
  }

  private void write(long offset, long committed, byte[] entry, List<Chunk> written) {
    Chunk chunk = chunkOf(offset);
    int chunkEntries = isOfLane ? LANE_CHUNK_ENTRIES : VERDICT_CHUNK_ENTRIES;
    if (chunk == null || !chunk.takes(offset, CHUNK_BYTES, chunkEntries)) {
      chunk = addChunk(offset);
    }
    chunk.write(offset, committed, entry);
    if (!written.contains(chunk)) {
      written.add(chunk);
    }
  }

  /** Calls back once the entries appended since the last call are durable. */
  void sync(Runnable done) {
    List<Chunk> written = List.copyOf(unsynced);
    unsynced.clear();
    syncFrom(written, 0, done);
  }

  void syncChunkOf(long offset, Runnable done) {
    Chunk chunk = chunkOf(offset);
    syncFrom(chunk == null ? List.of() : List.of(chunk), 0, done);
  }

  private static void syncFrom(List<Chunk> written, int index, Runnable done) {
    if (index == written.size()) {
      done.run();
    } else {
      written.get(index).sync(() -> syncFrom(written, index + 1, done));
    }
  }

  void read(long offset, long end, int maxBytes, Consumer<List<byte[]>> done) {
    Chunk chunk = chunkOf(offset);
    if (chunk == null) {
      done.accept(List.of());
    } else {
      chunk.read(offset, end, maxBytes, done);
    }
  }

  /** The first offset of the chunk in which an entry belongs. */
  long chunkStart(long offset) {
    return Objects.requireNonNullElse(chunks.floorKey(offset), offset);
  }

  long chunkEnd(long offset) {
    return Objects.requireNonNullElse(chunks.higherKey(offset), Long.MAX_VALUE);
  }

  /** Writes a head, once the archive has synced the entries before it. */
  void saveHead(Head head, LogArchive archive, Runnable done) {
    headsInFlight++;
    Runnable saved =
        () -> {
          headsInFlight--;
          savedHeadOffset = head.offset();
          done.run();
        };
    byte[] record = format.whole(head.offset(), head.offset(), head.state());
    archive.whenSynced(() -> disk.replace(folder + "/head", record, saved));
  }

  void saveOpening(Opening opening, Runnable done) {
    headsInFlight++;
    disk.replace(
        folder + "/" + Opening.FILE,
        StoredRecords.frame(opening),
        () -> {
          headsInFlight--;
          done.run();
        });
  }

  /** Gives null if that is missing or damaged, or if no entry shows that the segment was opened. */
  void readOpeningIfServed(Consumer<@Nullable Opening> done) {
    disk.readAll(
        folder + "/" + Opening.FILE,
        bytes -> {
          List<Opening> read = StoredRecords.read(bytes, Opening.class);
          if (read.isEmpty()) {
            done.accept(null);
          } else {
            long preparedEnd = read.getFirst().preparedEnd();
            recoverTail(
                preparedEnd,
                tail -> done.accept(tail.end() > preparedEnd ? read.getFirst() : null));
          }
        });
  }

  /** The offset of the newest head that this process has made durable, or 0. */
  long savedHeadOffset() {
    return savedHeadOffset;
  }

  /** Gives null for a head that is missing or damaged. */
  void readHead(Consumer<@Nullable Head> done) {
    disk.readAll(folder + "/head", bytes -> done.accept(bytes == null ? null : headIn(bytes)));
  }

  private @Nullable Head headIn(byte[] bytes) {
    Header header = format.headerAt(bytes, 0);
    if (header == null) {
      return null;
    }
    byte[] state = header.entryIn(bytes);
    return state == null ? null : new Head(header.offset(), state);
  }

  /**
   * Finds the end of a copy that an earlier process wrote: the greatest offset that any record
   * calls committed, and the unbroken run of entries from there.
   */
  void recoverTail(long leastCommitted, Consumer<UncommittedTail> done) {
    recoverBelow(Long.MAX_VALUE, leastCommitted, new TreeMap<>(), done);
  }

  private void recoverBelow(
      long below, long committed, Map<Long, byte[]> found, Consumer<UncommittedTail> done) {
    Chunk chunk = chunkOf(below - 1);
    if (chunk == null || below <= committed) {
      UncommittedTail tail = new UncommittedTail(committed);
      for (byte[] entry = found.get(committed); entry != null; entry = found.get(tail.end())) {
        tail.add(entry);
      }
      done.accept(tail);
      return;
    }
    chunk.salvage(headers -> {
      long known = headers.stream().mapToLong(Header::committed).reduce(committed, Math::max);
      chunk.readInto(
          found,
          headers.stream().filter(header -> header.offset() >= known).toList(),
          () -> recoverBelow(chunk.firstOffset(), known, found, done));
    });
  }

  /** Deletes the chunks that lie wholly below an offset, and closes idle ones. */
  void sweep(long trimOffset) {
    Map<Long, Chunk> trimmed = chunks.headMap(chunkStart(trimOffset));
    trimmed.values().forEach(Chunk::delete);
    trimmed.clear();
    chunks.forEach((first, chunk) -> chunk.sweep(first.equals(chunks.lastKey())));
  }

  long sizeBytes() {
    return chunks.values().stream().mapToLong(Chunk::sizeBytes).sum();
  }

  /** Whether a write that is under way could bring a deleted folder back. */
  boolean isSavingHead() {
    return headsInFlight > 0;
  }

  void close() {
    chunks.values().forEach(Chunk::close);
  }

  void delete() {
    close();
    disk.delete(folder);
  }

  private @Nullable Chunk chunkOf(long offset) {
    Map.Entry<Long, Chunk> floor = chunks.floorEntry(offset);
    return floor == null ? null : floor.getValue();
  }

  private Chunk addChunk(long firstOffset) {
    String path = String.format(Locale.ROOT, "%s/%018d%s", folder, firstOffset, SUFFIX);
    Chunk chunk = new Chunk(disk, format, path, firstOffset, isOfLane);
    chunks.put(firstOffset, chunk);
    return chunk;
  }
}
