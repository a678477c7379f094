package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.rules.program.Program;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the pieces of one {@link RingSnapshot}, for an engine that has the snapshot's cuts. */
public abstract class RingPieces {
  /** Where the values of one word are in a piece. */
  private record Column(long least, int width, int at) {
    long get(byte[] bytes, int row) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width * Byte.SIZE);
      return least + (Bytes.getLong(bytes, at + row * width) & mask);
    }
  }

  final EngineCore engine;
  final Program program;
  final RowImage image = new RowImage();

  /** For each row of a batch, the hash of its own keys with no salt, and where its keys are. */
  final long[] hashes = new long[RingFetcher.MOST];

  final int[] keyStarts = new int[RingFetcher.MOST];

  private int[] sourceByNumber = {};
  private @Nullable SavedShape shape;
  private Column[] columns = {};

  RingPieces(EngineCore engine) {
    this.engine = engine;
    this.program = engine.program();
  }

  /** Hears of the shape of the rows that follow. */
  abstract void start(SavedShape saved);

  /** Takes a batch of rows, which follow so many others in the columns. */
  abstract void take(SavedShape saved, byte[] bytes, int first, int count);

  /** Takes a piece. A word may be read past its end. */
  public void read(ByteReader in) {
    while (in.hasMore()) {
      switch (in.readByte()) {
        case RingSnapshot.SHAPE -> {
          shape = SavedShape.read(in, engine);
          columns = new Column[shape.words()];
          start(shape);
        }
        case RingSnapshot.SOURCE -> readSource(in);
        case RingSnapshot.ROWS -> readRows(in, requireNonNull(shape));
        default -> throw new IllegalArgumentException("a snapshot has rows of an unknown kind");
      }
    }
  }

  private void readSource(ByteReader in) {
    int number = in.readCount();
    int length = in.readCount();
    if (number >= sourceByNumber.length) {
      int known = sourceByNumber.length;
      sourceByNumber = Arrays.copyOf(sourceByNumber, number + number / 2 + 1);
      Arrays.fill(sourceByNumber, known, sourceByNumber.length, -1);
    }
    sourceByNumber[number] =
        engine.sources().intern(in.array(), in.skip(length), length, in.readLong());
  }

  private void readRows(ByteReader in, SavedShape saved) {
    int count = in.readCount();
    for (int word = 0; word < columns.length; word++) {
      long least = in.readSigned();
      int width = in.readByte();
      columns[word] = new Column(least, width, in.skip(count * width));
    }
    byte[] bytes = in.array();
    for (int first = 0; first < count; first += hashes.length) {
      int some = Math.min(hashes.length, count - first);
      for (int i = 0; i < some; i++) {
        keyStarts[i] = in.skip(RowKey.length(bytes, in.position(), saved.keyMask()));
        hashes[i] = RowKey.hash(program, bytes, keyStarts[i], saved.keyMask(), saved.ownMask());
      }
      take(saved, bytes, first, some);
    }
  }

  /** Reads a row of the columns into {@link #image}, with the slots that were saved. */
  void readWords(SavedShape saved, byte[] bytes, int row) {
    long[] words = image.words;
    for (int word = 0; word < columns.length; word++) {
      words[word] = columns[word].get(bytes, row);
    }
    for (int word = 1; word < 2 * saved.stamps(); word += 2) {
      int origin = Integer.rotateRight((int) words[word], RingSnapshot.ORIGIN_ROTATION);
      int number = RowImage.source(origin);
      int source = number == RingInstance.TIMER ? number : sourceByNumber[number];
      if (source < 0) {
        throw new IllegalArgumentException(
            "a snapshot has a row from a source that it does not name");
      }
      words[word] = RowImage.origin(source, RowImage.grade(origin), RowImage.slot(origin));
    }
  }
}
