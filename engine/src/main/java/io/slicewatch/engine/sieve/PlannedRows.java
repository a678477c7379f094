package io.slicewatch.engine.sieve;

import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.rings.RingStore;
import java.util.Arrays;

/** The rows as a pass will leave them, which wait until the engine has gone as far. */
final class PlannedRows {
  private final RingStore rings;
  private final RowImage row = new RowImage();
  private long[] hashes = new long[64];
  private long[] places = new long[64];

  /** For each row its shape's ID above its key's head, and then its words. */
  private long[] images = new long[256];

  private int count;
  private int used;

  PlannedRows(RingStore rings) {
    this.rings = rings;
  }

  void add(int head, long hash, long place, RowImage image) {
    int words = 2 * image.shape.stamps + image.shape.numbers;
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * count);
      places = Arrays.copyOf(places, 2 * count);
    }
    if (used + words >= images.length) {
      images = Arrays.copyOf(images, 2 * (used + words));
    }
    hashes[count] = hash;
    places[count++] = place;
    images[used++] = (long) image.shape.id << Integer.SIZE | head;
    for (int word = 0; word < words; word++) {
      images[used++] = image.words[word];
    }
  }

  void commit(MatchWindow window) {
    int at = 0;
    for (int from = 0; from < count; from += KeySteps.CHUNK) {
      int to = Math.min(count, from + KeySteps.CHUNK);
      rings.fetch(hashes, from, to);
      for (int i = from; i < to; i++) {
        at = put(window, i, at);
      }
    }
    clear();
  }

  private int put(MatchWindow window, int index, int at) {
    int head = (int) images[at];
    row.shape = rings.families().shape((int) (images[at] >>> Integer.SIZE));
    int words = 2 * row.shape.stamps + row.shape.numbers;
    for (int word = 0; word < words; word++) {
      row.words[word] = images[at + 1 + word];
    }
    BatchMatches batch = window.batch(head);
    int match = window.match(head);
    rings.put(
        hashes[index],
        places[index],
        batch.keyBytes(match),
        batch.keyAt(match),
        batch.keyLength(match),
        row);
    return at + 1 + words;
  }

  long bytes() {
    return Long.BYTES * (2L * hashes.length + images.length);
  }

  void clear() {
    count = 0;
    used = 0;
  }
}
