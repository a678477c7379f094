package io.slicewatch.engine.rows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.NewerFormatException;
import java.util.zip.CRC32C;

/**
 * The envelope of a snapshot's chunks.
 *
 * <pre>
 * chunk  = version, kind, its number in the snapshot, body, CRC32C of all that in 8 bytes
 * HEAD   = seed, range, each rule's cut, [the last cut of release 0.1.0]
 * GAPS   = a piece of: the length of what the gap hooks saved, that, and what races saved
 * DOUBTS = a piece of what the gap hooks keep by binding
 * ROWS   = { rule's index, rule's key, level, widths, { a row as in RowCodec, its keys }, 0 }
 * RACES  = a piece of what races keep by binding
 * RINGS  = a piece of the rows in the rings, as in RingSnapshot
 * WINDOWS = a piece of what windows hold
 * LOOKUPS = a piece of what look-ups hold
 * TILES  = a piece of the rings' tiles, as in ColdSnapshot. Releases before 0.5.0 cannot read it
 * END    = how many rows the ROWS had
 * </pre>
 */
final class Chunks {
  static final int HEAD = 0;
  static final int ROWS = 1;
  static final int END = 2;
  static final int GAPS = 3;
  static final int DOUBTS = 4;
  static final int RACES = 5;
  static final int WINDOWS = 7;
  static final int RINGS = 6;
  static final int LOOKUPS = 8;
  static final int TILES = 9;

  static final int VERSION = 6;

  /** The last version whose runs of rows do not state their widths. */
  static final int WITHOUT_WIDTHS = 4;

  /** The version whose rows have no error grades, and whose doubts are those of gaps alone. */
  static final int WITHOUT_RACES = 3;

  private Chunks() {}

  static void start(ByteWriter out, int kind, int number) {
    out.clear();
    out.writeByte(VERSION);
    out.writeByte(kind);
    out.writeVarint(number);
  }

  static byte[] seal(ByteWriter out) {
    out.writeLong(checksum(out.array(), out.size()));
    return out.toArray();
  }

  /** Checks a chunk, and returns a reader that is at its kind. */
  static ByteReader open(byte[] chunk) {
    int length = chunk.length - Long.BYTES;
    if (length < 1
        || new ByteReader(chunk, length, Long.BYTES).readLong() != checksum(chunk, length)) {
      throw new IllegalArgumentException("a chunk of a snapshot is damaged");
    }
    ByteReader in = new ByteReader(chunk, 0, length);
    int version = in.readByte();
    if (version > VERSION) {
      throw new NewerFormatException("a snapshot", version);
    } else if (version < WITHOUT_RACES) {
      throw new IllegalArgumentException("a snapshot has the unknown format " + version);
    }
    return in;
  }

  private static long checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return crc.getValue();
  }

  static int version(byte[] chunk) {
    return chunk[0];
  }
}
