package io.slicewatch.engine.sieve;

import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.WideKeys;
import java.util.Arrays;
import java.util.BitSet;

/** The rows that a pass has changed, as they were at the cut. */
final class UndoLog {
  /** For each row its shape's ID above its key's head, and then its words. */
  private long[] images = new long[256];

  /** For each row that was not copied, its place above its key's head. */
  private long[] ended = new long[256];

  private int endedCount;
  private int used;
  private int offered;

  /** Copies a row that may be about to change. It counts only if it is {@linkplain #keep kept}. */
  void offer(int head, RowImage row) {
    int words = 2 * row.shape.stamps + row.shape.numbers;
    if (used + words >= images.length) {
      images = Arrays.copyOf(images, 2 * (used + words));
    }
    images[used] = (long) row.shape.id << Integer.SIZE | head;
    for (int word = 0; word < words; word++) {
      images[used + 1 + word] = row.words[word];
    }
    offered = used + 1 + words;
  }

  void keep() {
    used = offered;
  }

  /** Notes a key that had no row, or one that now ends and so keeps its contents until a tidy. */
  void addEnded(int head, long place) {
    if (endedCount == ended.length) {
      ended = Arrays.copyOf(ended, 2 * endedCount);
    }
    ended[endedCount++] = place << Integer.SIZE | head;
  }

  /**
   * Puts back the rows of some keys, and all that were copied in entrances that are behind, since a deadline may have passed in
   * those. It adds them to the keys.
   */
  void undo(RingStore rings, MatchWindow window, PassTerms pass, boolean[] isBehind, BitSet heads) {
    RowImage row = new RowImage();
    for (int at = 0, words; at < used; at += 1 + words) {
      row.shape = rings.families().shape((int) (images[at] >>> Integer.SIZE));
      words = 2 * row.shape.stamps + row.shape.numbers;
      if (!isBehind[window.entrances[(int) images[at]]]) {
        continue;
      }
      System.arraycopy(images, at + 1, row.words, 0, words);
      put(rings, window, window.widest((int) images[at], pass), row);
      heads.set((int) images[at]);
    }
    for (int i = 0; i < endedCount; i++) {
      int head = (int) ended[i];
      if (!heads.get(head)) {
        continue;
      }
      row.shape = rings.families().entrance(window.entrances[head]).family.empty;
      if (ended[i] >>> Integer.SIZE != RingStore.NONE) {
        rings.read(ended[i] >>> Integer.SIZE, row);
      }
      put(rings, window, window.widest(head, pass), row);
    }
    clear();
  }

  /** A pass ends a wide part only through an event that has its keys. */
  private static void put(RingStore rings, MatchWindow window, int position, RowImage row) {
    BatchMatches batch = window.batch(position);
    int match = window.match(position);
    long hash = window.hashes[position];
    byte[] key = batch.keyBytes(match);
    int length = batch.keyLength(match);
    long place = rings.find(hash, row.shape.family, key, batch.keyAt(match), length);
    window.put(rings, position, place, row, new WideKeys());
  }

  long bytes() {
    return (long) Long.BYTES * (images.length + ended.length);
  }

  void clear() {
    used = 0;
    endedCount = 0;
  }
}
