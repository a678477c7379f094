package io.slicewatch.cluster.lane;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.wire.SourceInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a lane keeps of the retired sources that it no longer holds whole, so that their retries are
 * never applied twice.
 *
 * <p>Receipts come in batches, each sorted by a hash of the sources' identities. The newer batches
 * have each source's next sequence number. The older ones have only the hashes, which is enough to
 * refuse a retry. In all they take at most 5 MiB.
 */
final class Receipts {
  private static final int BATCH = 1 << 14;
  private static final int NUMBERED_BATCHES = 8;
  private static final int BATCHES = 32;

  record Receipt(long nextSequence, boolean hadRefusals) {}

  /**
   * Sources that left at about the same time.
   *
   * @param numbers for each ID, twice its next sequence number, plus one if it had refusals. It is
   *     empty in an older batch
   */
  record Batch(long[] ids, long[] numbers) {}

  /**
   * The stored form.
   *
   * @param batches the newest first
   * @param hasDropped whether any source has left no trace at all
   */
  record Stored(List<Batch> batches, boolean hasDropped) {}

  private final List<Batch> batches = new ArrayList<>();
  private boolean hasDropped;

  Receipts() {}

  Receipts(Stored stored) {
    batches.addAll(stored.batches());
    hasDropped = stored.hasDropped();
  }

  Stored stored() {
    return new Stored(List.copyOf(batches), hasDropped);
  }

  void add(List<Source> sources) {
    for (int next = 0; next < sources.size(); ) {
      SortedMap<Long, Long> numbers = new TreeMap<>();
      if (!batches.isEmpty() && batches.getFirst().ids.length < BATCH) {
        Batch newest = batches.removeFirst();
        for (int i = 0; i < newest.ids.length; i++) {
          numbers.put(newest.ids[i], newest.numbers[i]);
        }
      }
      while (next < sources.size() && numbers.size() < BATCH) {
        Source source = sources.get(next++);
        long number = 2 * source.nextSequence + Long.signum(source.refused);
        numbers.merge(idOf(source.info, source.visit), number, Math::max);
      }
      batches.addFirst(new Batch(toArray(numbers.keySet()), toArray(numbers.values())));
      age();
    }
  }

  private void age() {
    if (batches.size() > NUMBERED_BATCHES) {
      batches.set(NUMBERED_BATCHES, new Batch(batches.get(NUMBERED_BATCHES).ids, new long[0]));
    }
    if (batches.size() > BATCHES) {
      batches.removeLast();
      hasDropped = true;
    }
  }

  /** Gives a source's receipt, or null if it has none with a number. */
  @Nullable Receipt find(SourceInfo info, int visit) {
    long id = idOf(info, visit);
    long greatest = -1;
    for (Batch batch : batches) {
      int at = Arrays.binarySearch(batch.ids, id);
      if (at >= 0 && at < batch.numbers.length) {
        greatest = Math.max(greatest, batch.numbers[at]);
      }
    }
    return greatest < 0 ? null : new Receipt(greatest / 2, greatest % 2 == 1);
  }

  /** Whether a source for which {@link #find} has nothing is known to have been here before. */
  boolean hasForgotten(SourceInfo info) {
    long id = idOf(info, 0);
    return batches.stream().anyMatch(batch -> Arrays.binarySearch(batch.ids, id) >= 0);
  }

  boolean hasDropped() {
    return hasDropped;
  }

  private static long idOf(SourceInfo info, int visit) {
    return Hashing.komihash5_0()
        .hashLongLongLongToLong(Post.hash(info.name()), info.incarnation(), visit);
  }

  private static long[] toArray(Collection<Long> values) {
    return values.stream().mapToLong(Long::longValue).toArray();
  }
}
