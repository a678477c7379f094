package io.slicewatch.engine.sieve;

import io.slicewatch.engine.paths.RowColumns;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.RowGroup;
import io.slicewatch.engine.rings.WideKeys;
import java.util.Arrays;
import java.util.BitSet;

/** The rows that a pass has changed, as they were at the cut. */
final class UndoLog {
  final OpenedLog opened = new OpenedLog();

  /** For each row its shape's ID above its key's head, its place, and then its words. */
  private long[] images = new long[256];

  /** For each row that was not copied, its place above its key's head. */
  private long[] ended = new long[256];

  private int endedCount;
  private int used;
  private int offered;

  /** Copies a row that may be about to change. It counts only if it is {@linkplain #keep kept}. */
  void offer(int head, long place, RowImage row) {
    int words = 2 * row.shape.stamps + row.shape.numbers;
    if (used + words + 2 > images.length) {
      images = Arrays.copyOf(images, 2 * (used + words + 2));
    }
    images[used] = (long) row.shape.id << Integer.SIZE | head;
    images[used + 1] = place;
    for (int word = 0; word < words; word++) {
      images[used + 2 + word] = row.words[word];
    }
    offered = used + 2 + words;
  }

  void keep() {
    used = offered;
  }

  /** Copies some rows that are about to change in place. */
  void addCopies(RowGroup group) {
    RowColumns rows = group.before;
    int width = 2 + rows.wordCount();
    if (used + width * rows.count > images.length) {
      images = Arrays.copyOf(images, 2 * (used + width * rows.count));
    }
    for (int i = 0; i < rows.count; i++) {
      images[used + i * width] = (long) rows.shape.id << Integer.SIZE | group.positions[i];
      images[used + i * width + 1] = Integer.toUnsignedLong(group.places[i]);
    }
    for (int word = 2; word < width; word++) {
      long[] column = rows.words[word - 2];
      for (int i = 0, at = used + word; i < rows.count; i++, at += width) {
        images[at] = column[i];
      }
    }
    used += width * rows.count;
  }

  /** Notes keys that had no rows, or ones that now end and so keep their contents until a tidy. */
  void addEnded(RowGroup group) {
    int count = group.before.count;
    if (endedCount + count > ended.length) {
      ended = Arrays.copyOf(ended, 2 * (endedCount + count));
    }
    for (int i = 0; i < count; i++) {
      ended[endedCount + i] = (long) group.places[i] << Integer.SIZE | group.positions[i];
    }
    endedCount += count;
  }

  /**
   * Puts back the rows of some keys. It adds to those the keys whose rows were copied, in the
   * entrances that are behind, since a deadline may have passed in them.
   */
  void undo(RingStore rings, MatchWindow window, boolean[] isBehind, BitSet heads) {
    RowImage row = new RowImage();
    for (int at = 0, words; at < used; at += 2 + words) {
      row.shape = rings.families().shape((int) (images[at] >>> Integer.SIZE));
      words = 2 * row.shape.stamps + row.shape.numbers;
      if (isBehind[window.matches.entrances[(int) images[at]]]) {
        System.arraycopy(images, at + 2, row.words, 0, words);
        put(rings, window, (int) images[at], images[at + 1], row);
        heads.set((int) images[at]);
      }
    }
    for (int i = 0; i < endedCount; i++) {
      int head = (int) ended[i];
      if (!heads.get(head)) {
        continue;
      }
      row.shape = rings.families().entrance(window.matches.entrances[head]).family.empty;
      if (ended[i] >>> Integer.SIZE != RingStore.NONE) {
        rings.read(ended[i] >>> Integer.SIZE, row);
      }
      put(rings, window, head, ended[i] >>> Integer.SIZE, row);
    }
    opened.undo(heads);
    clear();
  }

  /** The wide keys are read from where the row was, since no event need have them. */
  private static void put(
      RingStore rings, MatchWindow window, int position, long oldPlace, RowImage row) {
    long place = window.find(rings, row.shape.family, position);
    WideKeys wide = row.shape.isWide ? rings.readWideKeys(oldPlace, new WideKeys()) : null;
    window.put(rings, position, place, row, wide);
  }

  long bytes() {
    return (long) Long.BYTES * (images.length + ended.length) + opened.bytes();
  }

  void clear() {
    used = 0;
    endedCount = 0;
  }
}
