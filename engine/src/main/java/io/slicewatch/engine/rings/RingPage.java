package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.paths.RowImage;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some of a ring's rows, with all that expiry, counts and digests need to know of them, so that
 * none of those reads a row unless the page is expiring at that moment.
 *
 * <p>Rows are only appended, and are in no order of time. If they have parents, they are followed
 * by a Bloom filter of those.
 */
final class RingPage {
  /** A snapshot's claim on the rows that a page had when the snapshot began. */
  static final class Claim {
    final RingPage page;
    final int rows;

    /** An ended row keeps its contents, so this is all that it takes to see it as it was. */
    private @Nullable BitSet endedSince;

    private @Nullable Claim next;

    private Claim(RingPage page) {
      this.page = page;
      this.rows = page.count;
      this.next = page.claims;
    }

    boolean has(int number) {
      return !RowRing.hasEnded(page.address(number))
          || (endedSince != null && endedSince.get(number));
    }
  }

  static final int HEAP_BYTES = 224;

  /** With four bits in one word for each, under one page in 150 seems to have an absent parent. */
  private static final int FILTER_BYTES_PER_PARENT = 2;

  final RowRing ring;
  final int id;
  final int bytes;
  final int capacity;

  /** Pages are made in order of this. */
  final long serial;

  /**
   * Sums over the rows that have not ended. Each term is the weight of the row's keys, times 1 or a
   * timed stamp's time, times 1 or a number.
   */
  final long[] sums;

  /** For each timed stamp: the least time here, the greatest, and the least from here on. */
  private final long[] boundsNs;

  private final int filterWords;

  int block;
  long base;
  int count;

  /** How many rows have not ended. */
  int rows;

  /** What {@link #rows} was when the tidier last came by. */
  int rowsLastSeen = -1;

  /** A bit for each error grade that a stamp here has had. */
  int grades;

  /** What {@link RingPages#clock} was when the last row was added. */
  long filledAt;

  boolean isDropped;
  @Nullable RingPage previous;
  @Nullable RingPage next;
  private @Nullable Claim claims;

  RingPage(RowRing ring, int id, long serial, int bytes) {
    int filterBytes = FILTER_BYTES_PER_PARENT * ring.parentMasks.length;
    this.ring = ring;
    this.id = id;
    this.serial = serial;
    this.bytes = bytes;
    // Comparing a key may read a word past it.
    this.capacity = (bytes - 2 * Long.BYTES) / (ring.rowBytes + filterBytes);
    this.filterWords = Math.ceilDiv(capacity * filterBytes, Long.BYTES);
    this.sums = new long[(1 + ring.timedStamps.length) * (1 + ring.shape.numbers)];
    this.boundsNs = new long[3 * ring.timedStamps.length];
    Arrays.setAll(boundsNs, i -> i % 3 == 1 ? Long.MIN_VALUE : Long.MAX_VALUE);
  }

  /** Takes its memory, once it has been linked. */
  void start(int firstBlock, long address) {
    block = firstBlock;
    base = address;
    Memory.zero(filter(), filterWords * Long.BYTES);
    for (int timed = 0; next != null && timed < ring.timedStamps.length; timed++) {
      boundsNs[3 * timed + 2] = next.floorNs(timed);
    }
  }

  long address(int number) {
    return base + (long) number * ring.rowBytes;
  }

  boolean isFull() {
    return count == capacity;
  }

  /** Adds a row but for its keys, and returns its number. */
  int append(long[] words, long weight) {
    int number = count++;
    long row = address(number);
    ring.write(row, words);
    int[] timedStamps = ring.timedStamps;
    for (int timed = 0; timed < timedStamps.length; timed++) {
      long timeNs = words[2 * timedStamps[timed]];
      boundsNs[3 * timed + 1] = Math.max(boundsNs[3 * timed + 1], timeNs);
      if (timeNs < boundsNs[3 * timed]) {
        lower(timed, timeNs);
      }
    }
    rows++;
    ring.rows++;
    addTerms(row, weight);
    return number;
  }

  private void lower(int timed, long timeNs) {
    boundsNs[3 * timed] = timeNs;
    for (RingPage page = this; page != null && page.floorNs(timed) > timeNs; page = page.previous) {
      page.boundsNs[3 * timed + 2] = timeNs;
    }
  }

  /** Gives a row new words, unless its deadlines would change or a snapshot has yet to read it. */
  boolean overwrite(int number, long[] words, long weight) {
    long row = address(number);
    if ((claims != null && number < claims.rows) || !ring.hasTimers(row, words)) {
      return false;
    }
    addTerms(row, -weight);
    ring.write(row, words);
    addTerms(row, weight);
    return true;
  }

  void end(int number, long weight) {
    long row = address(number);
    addTerms(row, -weight);
    RowRing.markEnded(row);
    rows--;
    ring.rows--;
    for (Claim claim = claims; claim != null; claim = claim.next) {
      claim.endedSince = claim.endedSince != null ? claim.endedSince : new BitSet(claim.rows);
      claim.endedSince.set(number);
    }
  }

  private void addTerms(long row, long weight) {
    int[] timedStamps = ring.timedStamps;
    int numbers = ring.shape.numbers;
    int at = 0;
    for (int timed = -1; timed < timedStamps.length; timed++) {
      long term = timed < 0 ? weight : weight * RowRing.timeNs(row, timedStamps[timed]);
      sums[at++] += term;
      for (int number = 0; number < numbers; number++) {
        sums[at++] += term * ring.number(row, number);
      }
    }
  }

  /** Returns the error grades of some words' stamps that are new to the page, as bits. */
  int addGrades(long[] words) {
    int all = grades;
    for (int stamp = 0; stamp < ring.shape.stamps; stamp++) {
      all |= 1 << RowImage.grade((int) words[2 * stamp + 1]);
    }
    int added = all ^ grades;
    grades = all;
    return added;
  }

  long leastNs(int timed) {
    return boundsNs[3 * timed];
  }

  long greatestNs(int timed) {
    return boundsNs[3 * timed + 1];
  }

  /** No row of this page or a later one has an earlier time in a timed stamp. */
  long floorNs(int timed) {
    return boundsNs[3 * timed + 2];
  }

  void addParent(long hash) {
    long word = filterWord(hash);
    Memory.putLong(word, Memory.getLong(word) | filterBits(hash));
  }

  /** The parent's mask must be one of the ring's. */
  boolean mayHaveParent(long hash) {
    return (~Memory.getLong(filterWord(hash)) & filterBits(hash)) == 0;
  }

  private long filter() {
    return base + bytes - (long) filterWords * Long.BYTES;
  }

  /** One shard's hashes share their high bits, so the low ones pick the word. */
  private long filterWord(long hash) {
    return filter() + (((hash & 0xFFFF) * filterWords) >>> 16) * Long.BYTES;
  }

  private static long filterBits(long hash) {
    return 1L << (hash >>> 16) | 1L << (hash >>> 22) | 1L << (hash >>> 28) | 1L << (hash >>> 34);
  }

  Claim claim() {
    claims = new Claim(this);
    return claims;
  }

  void release(Claim done) {
    for (Claim claim = claims; claim != null; claim = claim.next) {
      claim.next = done.equals(claim.next) ? done.next : claim.next;
    }
    claims = done.equals(claims) ? done.next : claims;
  }

  boolean isClaimed() {
    return claims != null;
  }
}
