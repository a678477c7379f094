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
    void read(byte[] bytes, int first, int count, long[] into) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width * Byte.SIZE);
      for (int i = 0, from = at + first * width; i < count; i++, from += width) {
        into[i] = least + (Bytes.getLong(bytes, from) & mask);
      }
    }
  }

  final EngineCore engine;
  final Program program;

  /** By word of a {@link RowImage}, its value in each row of a batch, with the saved slots. */
  long[][] words = {};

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

  /** Takes a batch of rows, whose keys are in some bytes. */
  abstract void take(SavedShape saved, byte[] bytes, int count);

  /** Takes a piece. A word may be read past its end. */
  public void read(ByteReader in) {
    while (in.hasMore()) {
      switch (in.readByte()) {
        case RingSnapshot.SHAPE -> {
          shape = SavedShape.read(in, engine);
          columns = new Column[shape.words()];
          if (words.length < columns.length) {
            words = new long[columns.length][hashes.length];
          }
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
      for (int word = 0; word < columns.length; word++) {
        columns[word].read(bytes, first, some, words[word]);
      }
      for (int stamp = 0; stamp < saved.stamps(); stamp++) {
        translateOrigins(words[2 * stamp + 1], some);
      }
      take(saved, bytes, some);
    }
  }

  /** Gives saved origins this process's numbers for their sources. */
  private void translateOrigins(long[] origins, int count) {
    for (int i = 0; i < count; i++) {
      int origin = Integer.rotateRight((int) origins[i], RingSnapshot.ORIGIN_ROTATION);
      int number = RowImage.source(origin);
      int source = number == RingInstance.TIMER ? number : sourceByNumber[number];
      if (source < 0) {
        throw new IllegalArgumentException(
            "a snapshot has a row from a source that it does not name");
      }
      origins[i] = RowImage.origin(source, RowImage.grade(origin), RowImage.slot(origin));
    }
  }
}
