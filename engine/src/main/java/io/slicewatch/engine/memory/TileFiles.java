package io.slicewatch.engine.memory;

import java.util.List;

/**
 * The files of one copy's tiles, each named by a number. Calls block, and any thread may make them.
 * Bytes that come back may be damaged. A disk that fails must throw {@link
 * java.io.UncheckedIOException}.
 */
public interface TileFiles {
  /** A fold frees room, so it may go so much further than {@link #hasRoom} lets a new tile. */
  long FOLDS_OVERDRAFT_BYTES = 256L << 20;

  /** Asks for the bytes from a position on. What the file lacks is left as it is. */
  @SuppressWarnings("ArrayRecordComponent")
  record Read(long name, long position, byte[] into, int at, int length) {
    public Read(long name, long position, byte[] into) {
      this(name, position, into, 0, into.length);
    }
  }

  List<Long> names();

  /** It is 0 if there is no such file. */
  long size(long name);

  /**
   * Whether so many more bytes, or fewer, would leave enough of the disk to logs and checkpoints.
   */
  boolean hasRoom(long bytes);

  /** Writes to a file, creating it if needed. Returns false if the disk is full. */
  boolean write(long name, long position, byte[] bytes, int offset, int length);

  /** Makes a file and its name durable. Returns false if the disk is full. */
  boolean sync(long name);

  /** Does some reads, side by side if they must wait for the disk. */
  void read(List<Read> reads);

  void delete(long name);

  /** Runs a job on another thread. Jobs start in the order in which they were given. */
  void inBackground(Runnable job);

  /** Tells the operator of a tile that could not be written, or had to be mended. */
  void warn(String problem);

  /** Makes no more files, so that the folder can be removed. */
  void close();
}
