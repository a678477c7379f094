package io.slicewatch.engine.memory;

import static io.slicewatch.engine.memory.Slabs.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an engine's idle {@link Pages} in slots of files beside its tiles. Snapshots include those
 * pages, so nothing here is synced or outlives the engine.
 *
 * <p>A page takes the lowest free slots, so files fill from their starts, and the last ones empty
 * and are deleted. Checksums are in memory, which also catches a write that the disk has lost.
 */
final class PageFiles implements AutoCloseable {
  static final int NO_ROOM = -1;

  private static final int SLOTS_IN_A_FILE = 4096;

  private static final class File {
    final long name;
    final int[] checksums = new int[SLOTS_IN_A_FILE];

    /** For each slot that does not end its page, the one that follows. */
    final int[] nextSlots = new int[SLOTS_IN_A_FILE];

    int usedSlots;
    int writtenSlots;

    File(long name) {
      this.name = name;
    }
  }

  private final TileFolder folder;
  private final List<@Nullable File> files = new ArrayList<>();
  private final BitSet used = new BitSet();
  private final CRC32C crc = new CRC32C();
  private final byte[] block = new byte[BLOCK_BYTES];
  private int lowestFree;

  PageFiles(TileFolder folder) {
    this.folder = folder;
  }

  /** Stores a page, and returns its first slot or {@link #NO_ROOM}. */
  int put(long address, int bytes) {
    int first = NO_ROOM;
    for (int done = 0, last = NO_ROOM; done < bytes; done += BLOCK_BYTES) {
      Memory.read(address + done, block, 0, Math.min(BLOCK_BYTES, bytes - done));
      int slot = writeBlock();
      if (slot == NO_ROOM) {
        free(first, done);
        return NO_ROOM;
      } else if (done == 0) {
        first = slot;
      } else {
        fileOf(last).nextSlots[last % SLOTS_IN_A_FILE] = slot;
      }
      last = slot;
    }
    return first;
  }

  private int writeBlock() {
    int slot = used.nextClearBit(lowestFree);
    int number = slot / SLOTS_IN_A_FILE;
    int index = slot % SLOTS_IN_A_FILE;
    if (number == files.size()) {
      files.add(null);
    }
    File file = files.get(number);
    if ((file == null || index >= file.writtenSlots) && !folder.files.hasRoom(BLOCK_BYTES)) {
      return NO_ROOM;
    } else if (file == null) {
      file = new File(folder.newScratchName());
      files.set(number, file);
    }
    used.set(slot);
    lowestFree = slot + 1;
    file.usedSlots++;
    if (!folder.files.write(file.name, (long) index * BLOCK_BYTES, block, 0, BLOCK_BYTES)) {
      free(slot, BLOCK_BYTES);
      return NO_ROOM;
    }
    file.writtenSlots = Math.max(file.writtenSlots, index + 1);
    file.checksums[index] = checksum(block);
    return slot;
  }

  /**
   * Returns a page's bytes, which are good until the next call. It may throw {@link
   * DamagedTileException}.
   */
  byte[] get(int firstSlot, int bytes) {
    int[] slots = new int[Math.ceilDiv(bytes, BLOCK_BYTES)];
    List<TileFiles.Read> reads = new ArrayList<>(slots.length);
    for (int i = 0; i < slots.length; i++) {
      slots[i] = i == 0 ? firstSlot : nextSlot(slots[i - 1]);
      long position = (long) (slots[i] % SLOTS_IN_A_FILE) * BLOCK_BYTES;
      reads.add(
          new TileFiles.Read(
              fileOf(slots[i]).name, position, i == 0 ? block : new byte[BLOCK_BYTES]));
    }
    folder.files.read(reads);
    byte[] page = slots.length == 1 ? block : new byte[slots.length * BLOCK_BYTES];
    for (int i = 0; i < slots.length; i++) {
      TileFiles.Read read = reads.get(i);
      if (checksum(read.into()) != fileOf(slots[i]).checksums[slots[i] % SLOTS_IN_A_FILE]) {
        throw new DamagedTileException(read.name());
      }
      System.arraycopy(read.into(), 0, page, i * BLOCK_BYTES, BLOCK_BYTES);
    }
    return page;
  }

  private int nextSlot(int slot) {
    return fileOf(slot).nextSlots[slot % SLOTS_IN_A_FILE];
  }

  void free(int firstSlot, int bytes) {
    for (int done = 0, slot = firstSlot; done < bytes; done += BLOCK_BYTES) {
      File file = fileOf(slot);
      used.clear(slot);
      lowestFree = Math.min(lowestFree, slot);
      if (--file.usedSlots == 0) {
        files.set(slot / SLOTS_IN_A_FILE, null);
        folder.release(file.name);
      }
      slot = file.nextSlots[slot % SLOTS_IN_A_FILE];
    }
  }

  private File fileOf(int slot) {
    return requireNonNull(files.get(slot / SLOTS_IN_A_FILE));
  }

  private int checksum(byte[] bytes) {
    crc.reset();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  long heapBytes() {
    return 2L * Integer.BYTES * SLOTS_IN_A_FILE * files.size();
  }

  @Override
  public void close() {
    files.stream().filter(Objects::nonNull).forEach(file -> folder.release(file.name));
    files.clear();
  }
}
