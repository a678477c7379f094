package io.slicewatch.engine.order;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.BigEndian;
import java.util.Arrays;

/**
 * A batch, decoded and hashed once for the sieve. A <em>match</em> is an event and an {@link
 * Entrance} through which its binding overlaps the engine's range. They are in order of time, and
 * include lost and late events and parents' events.
 */
public final class BatchMatches {
  // Each match has these words of details.
  static final int WORDS = 4;

  /** Where its keys are, above their length, above its flags. */
  static final int KEYS = 0;

  /** Where its event's fields start, above its origin. */
  static final int FIELDS = 1;

  /** Its event's index in the batch, above the hash of its first parent. */
  static final int EVENT = 2;

  /** The hash of its wide keys, above how far before its keys they start, above their length. */
  static final int WIDE = 3;

  /** Beside the event's flags: the keys are a copy, since they are apart in the event. */
  static final int JOINED = 1 << Batch.FLAG_BITS;

  /** Beside the event's flags: it is a reader, which another range judges. */
  static final int ELSEWHERE = JOINED << 1;

  static final int KEY_LENGTH_SHIFT = 16;

  public final int count;

  /** Of the binding, which for a parent's event is partial, xor {@link RuleFamily#salt}. */
  public final long[] hashes;

  public final long[] timesNs;

  /** As {@link Entrance#id}. */
  public final int[] entrances;

  final BatchMatcher matcher;
  final Program program;
  private final Batch batch;
  private final byte[] bytes;
  private final long[] details;
  private final byte[] joinedKeys;
  private final int allFlags;

  /** Copies what a matcher has just found in a batch. */
  BatchMatches(Batch batch, BatchMatcher found) {
    this.matcher = found;
    this.program = found.families.program();
    this.batch = batch;
    this.bytes = batch.bytes;
    this.count = found.count;
    this.allFlags = found.allFlags;
    this.hashes = Arrays.copyOf(found.hashes, count);
    this.timesNs = Arrays.copyOf(found.timesNs, count);
    this.entrances = Arrays.copyOf(found.entrances, count);
    this.details = Arrays.copyOf(found.details, count * WORDS);
    this.joinedKeys = Arrays.copyOf(found.joinedKeys.array(), found.joinedKeys.size() + Long.BYTES);
  }

  long memoryBytes() {
    return (long) count * ((2 + WORDS) * Long.BYTES + Integer.BYTES) + joinedKeys.length;
  }

  /** Returns the first match after a time, or {@link #count}. */
  public int firstAfter(long timeNs) {
    if (count == 0 || timesNs[count - 1] <= timeNs) {
      return count;
    }
    int low = 0;
    for (int high = timesNs[0] > timeNs ? 0 : count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (timesNs[middle] > timeNs) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Brings the details of some matches into the cache, and returns a sum of no use. */
  public int touch(int from, int to) {
    long sum = 0;
    for (int word = from * WORDS; word < to * WORDS; word += Long.BYTES) {
      sum += details[word];
    }
    return (int) sum;
  }

  /** The widest early bound in the batch. */
  public int mostEarlyNs() {
    return batch.mostEarlyNs;
  }

  /** The widest late bound in the batch. */
  public int mostLateNs() {
    return batch.mostLateNs;
  }

  public int earlyNs(int match) {
    return EventRow.earlyNs(bytes, row(match), rowFlags(match), batch.packedEarly(event(match)));
  }

  public int lateNs(int match) {
    return EventRow.lateNs(bytes, row(match), rowFlags(match), batch.packedLate(event(match)));
  }

  /** See {@link RowImage#origin}. */
  public int origin(int match) {
    return (int) details[match * WORDS + FIELDS];
  }

  public long sequence(int match) {
    return batch.sequence(event(match));
  }

  /** Returns {@link EventBlock#LOST} and {@link EventBlock#LATE} as bits. */
  public int flags(int match) {
    return (int) details[match * WORDS + KEYS] & (EventBlock.LOST | EventBlock.LATE);
  }

  /** Whether every match has no {@link #flags} and {@link #counts}, as in nearly every batch. */
  public boolean areAllPlain() {
    return (allFlags & (EventBlock.LOST | EventBlock.LATE | ELSEWHERE)) == 0;
  }

  /** Whether the engine would count it, which for a reader only one range does. */
  public boolean counts(int match) {
    return (details[match * WORDS + KEYS] & ELSEWHERE) == 0;
  }

  /** The event's index in the batch. The matches of one event follow each other. */
  public int event(int match) {
    return (int) (details[match * WORDS + EVENT] >>> Integer.SIZE);
  }

  /**
   * Returns the engine's hash of a whole match's wide keys in one of {@link
   * RuleFamily#parentMasks}. It means nothing if the family has wide members and the entrance
   * reaches none.
   */
  public int parentHash(int match, int parent) {
    return parent == 0 ? (int) details[match * WORDS + EVENT] : hashOfLaterParent(match, parent);
  }

  private int hashOfLaterParent(int match, int parent) {
    RuleFamily family = matcher.families.entrance(entrances[match]).family;
    return wideBinding(match).project(family.parentMasks()[parent]).hash(program);
  }

  /** Returns a copy of a match's keys, for use off the per-event path. */
  public Binding binding(int match) {
    return new Binding(
        matcher.families.entrance(entrances[match]).mask,
        Arrays.copyOfRange(keyBytes(match), keyAt(match), keyAt(match) + keyLength(match)));
  }

  /** Does the same for its wide keys. */
  public Binding wideBinding(int match) {
    int at = wideKeyAt(match);
    return new Binding(
        matcher.families.entrance(entrances[match]).anyRoute().mask(),
        Arrays.copyOfRange(keyBytes(match), at, at + wideKeyLength(match)));
  }

  /**
   * The engine's hash of a match's <em>wide keys</em>. They are those that its {@linkplain
   * RuleFamily#wide wide} members bind, or its keys if it reaches none. They lie in {@link
   * #keyBytes}, around its keys.
   */
  public int wideHash(int match) {
    return (int) (details[match * WORDS + WIDE] >>> Integer.SIZE);
  }

  /** Whether its wide keys are more than its keys. */
  public boolean hasWideKeys(int match) {
    return wideKeyLength(match) != keyLength(match);
  }

  public int wideKeyAt(int match) {
    return keyAt(match) - ((int) details[match * WORDS + WIDE] >>> KEY_LENGTH_SHIFT);
  }

  public int wideKeyLength(int match) {
    return (char) details[match * WORDS + WIDE];
  }

  /** The array that holds the events' fields. */
  public byte[] bytes() {
    return bytes;
  }

  public int fieldsAt(int match) {
    return (int) (details[match * WORDS + FIELDS] >>> Integer.SIZE);
  }

  /** The array that holds a match's keys as a {@link Binding} has them, and 8 bytes more. */
  public byte[] keyBytes(int match) {
    return (details[match * WORDS + KEYS] & JOINED) == 0 ? bytes : joinedKeys;
  }

  public int keyAt(int match) {
    return (int) (details[match * WORDS + KEYS] >>> Integer.SIZE);
  }

  public int keyLength(int match) {
    return (int) details[match * WORDS + KEYS] >>> KEY_LENGTH_SHIFT;
  }

  /** Tells whether a match has some keys, which 8 more bytes follow. */
  public boolean hasKey(int match, byte[] key, int at, int length) {
    byte[] own = keyBytes(match);
    int from = keyAt(match);
    if (keyLength(match) != length) {
      return false;
    }
    long difference = 0;
    int done = 0;
    for (; length - done > Long.BYTES; done += Long.BYTES) {
      difference |= BigEndian.getLong(own, from + done) ^ BigEndian.getLong(key, at + done);
    }
    long last = BigEndian.getLong(own, from + done) ^ BigEndian.getLong(key, at + done);
    return (difference | last >>> (Byte.SIZE * (Long.BYTES - (length - done)))) == 0;
  }

  /** Appends a view of a match's whole event to a block. */
  public void addTo(EventBlock block, int match) {
    int source = RowImage.source(origin(match));
    block.add(
        batch.type(event(match)), timesNs[match], source, sequence(match), bytes, fieldsAt(match));
    EventRow.complete(block, row(match), rowFlags(match), earlyNs(match), lateNs(match));
  }

  private int rowFlags(int match) {
    return (int) details[match * WORDS + KEYS] & ((1 << Batch.FLAG_BITS) - 1);
  }

  private int row(int match) {
    return fieldsAt(match) - EventRow.fieldsOffset(rowFlags(match));
  }
}
