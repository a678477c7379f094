package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.TileFiles;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The end of a tile's file, from which damage in the rest is mended. Twins put their rows in
 * different tiles, so one cannot ask the other for a block.
 *
 * <pre>
 * parity = the xor of all stripes of 64 KiB, and a CRC32C (4) for each sector of 1 KiB
 * </pre>
 *
 * Any sectors can be rebuilt, so long as no two of them have the same place in their stripes.
 */
final class TileParity {
  static final int STRIPE_BYTES = 64 << 10;
  private static final int SECTOR_BYTES = 1 << 10;

  private final byte[] xor = new byte[STRIPE_BYTES];
  private final ByteWriter checksums = new ByteWriter(256);
  private final CRC32C sector = new CRC32C();
  private int size;

  /** Returns how many bytes follow so many others. */
  static int bytesAfter(int size) {
    return Math.min(size, STRIPE_BYTES) + Math.ceilDiv(size, SECTOR_BYTES) * Integer.BYTES;
  }

  /** Takes in the file's next bytes. */
  void add(byte[] bytes, int length) {
    for (int at = 0; at < length; ) {
      int some = Math.min(length - at, SECTOR_BYTES - size % SECTOR_BYTES);
      xorInto(xor, size % STRIPE_BYTES, bytes, at, some);
      sector.update(bytes, at, some);
      at += some;
      size += some;
      if (size % SECTOR_BYTES == 0) {
        endSector();
      }
    }
  }

  private static void xorInto(byte[] into, int intoAt, byte[] bytes, int at, int length) {
    int done = 0;
    for (; done + Long.BYTES <= length; done += Long.BYTES) {
      int to = intoAt + done;
      Bytes.putLong(into, to, Bytes.getLong(into, to) ^ Bytes.getLong(bytes, at + done));
    }
    for (; done < length; done++) {
      into[intoAt + done] ^= bytes[at + done];
    }
  }

  private void endSector() {
    int at = checksums.skip(Integer.BYTES);
    Bytes.putInt(checksums.array(), at, (int) sector.getValue());
    sector.reset();
  }

  /** Returns the parity of all that has been added. */
  byte[] finish() {
    if (size % SECTOR_BYTES != 0) {
      endSector();
    }
    byte[] parity = Arrays.copyOf(xor, bytesAfter(size));
    System.arraycopy(checksums.array(), 0, parity, Math.min(size, STRIPE_BYTES), checksums.size());
    return parity;
  }

  /**
   * Rewrites the damaged sectors that can be rebuilt, and tells the operator. It writes only bytes
   * that match their checksum, so several threads may do it at once, and a crash does no harm.
   */
  static void mend(TileFiles files, TileFile.Label label) {
    byte[] stored = read(files, label, label.size(), bytesAfter(label.size()));
    TileParity now = new TileParity();
    while (now.size < label.size()) {
      int length = Math.min(STRIPE_BYTES, label.size() - now.size);
      now.add(read(files, label, now.size, length), length);
    }
    byte[] found = now.finish();
    int damaged = 0;
    int mended = 0;
    for (int at = 0, checksumAt = Math.min(label.size(), STRIPE_BYTES);
        at < label.size();
        at += SECTOR_BYTES, checksumAt += Integer.BYTES) {
      int checksum = Bytes.getInt(stored, checksumAt);
      if (checksum != Bytes.getInt(found, checksumAt)) {
        byte[] bytes = read(files, label, at, Math.min(SECTOR_BYTES, label.size() - at));
        if (matches(bytes, checksum)) {
          // Another thread has mended it.
          continue;
        }
        damaged++;
        xorInto(bytes, 0, stored, at % STRIPE_BYTES, bytes.length);
        xorInto(bytes, 0, found, at % STRIPE_BYTES, bytes.length);
        if (matches(bytes, checksum) && files.write(label.name(), at, bytes, 0, bytes.length)) {
          mended++;
        }
      }
    }
    if (mended > 0 && files.sync(label.name())) {
      String part = mended == damaged ? "which is" : "of which only %d KiB is".formatted(mended);
      files.warn(
          "the disk damaged %d KiB of the file of idle instances %016x.tile, %s now mended"
              .formatted(damaged, label.name(), part));
    }
  }

  private static boolean matches(byte[] sector, int checksum) {
    CRC32C crc = new CRC32C();
    crc.update(sector);
    return (int) crc.getValue() == checksum;
  }

  private static byte[] read(TileFiles files, TileFile.Label label, int at, int length) {
    byte[] bytes = new byte[length];
    files.read(List.of(new TileFiles.Read(label.name(), at, bytes)));
    return bytes;
  }
}
