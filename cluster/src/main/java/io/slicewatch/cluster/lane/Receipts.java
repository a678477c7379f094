package io.slicewatch.cluster.lane;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.wire.SourceInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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
 * refuse a retry. A receipt is dropped only when it is both old and one of very many, and the lane
 * takes no new keys while it has too many that are not old. In all they take about 11 MiB at most.
 */
final class Receipts {
  static final Duration KEPT_FOR = Duration.ofMinutes(10);

  private static final int BATCH = 1 << 14;
  private static final int LEAST_NUMBERED = 7 * BATCH;
  private static final int LEAST_KEPT = 31 * BATCH;
  private static final int MOST_KEPT = 64 * BATCH;

  /**
   * What is known of one source.
   *
   * @param settledNs see {@link Source#settledNs}
   */
  record Receipt(long firstSequence, long nextSequence, boolean hadRefusals, long settledNs) {
    private static final Receipt UNNUMBERED = new Receipt(0, -1, false, 0);

    private Receipt later(Receipt other) {
      return other.nextSequence >= nextSequence ? other : this;
    }
  }

  /**
   * Sources that left at about the same time.
   *
   * @param numbers for each ID, twice its next sequence number, plus one if it had refusals. It is
   *     empty in an older batch
   * @param firsts one for each number. It is null before version 4 of the head, as is the next
   * @param leftNs when the last of them left
   */
  record Batch(
      long[] ids,
      long[] numbers,
      long @Nullable [] firsts,
      long @Nullable [] settledNs,
      long leftNs) {
    private static Batch of(SortedMap<Long, Receipt> receipts, long leftNs) {
      List<Receipt> numbered =
          receipts.values().stream().filter(receipt -> receipt.nextSequence >= 0).toList();
      return new Batch(
          receipts.keySet().stream().mapToLong(Long::longValue).toArray(),
          numbered.stream().mapToLong(r -> 2 * r.nextSequence + (r.hadRefusals ? 1 : 0)).toArray(),
          numbered.stream().mapToLong(Receipt::firstSequence).toArray(),
          numbered.stream().mapToLong(Receipt::settledNs).toArray(),
          leftNs);
    }

    private boolean hasNumbers() {
      return numbers.length > 0;
    }

    private Receipt at(int index) {
      return hasNumbers()
          ? new Receipt(
              firsts == null ? 0 : firsts[index],
              numbers[index] / 2,
              numbers[index] % 2 == 1,
              settledNs == null ? 0 : settledNs[index])
          : Receipt.UNNUMBERED;
    }

    private SortedMap<Long, Receipt> addTo(SortedMap<Long, Receipt> receipts) {
      for (int i = 0; i < ids.length; i++) {
        receipts.merge(ids[i], at(i), Receipt::later);
      }
      return receipts;
    }

    private Batch without(Batch newer) {
      SortedMap<Long, Receipt> left = null;
      for (int i = 0, j = 0; i < ids.length && j < newer.ids.length; ) {
        if (ids[i] == newer.ids[j] && at(i).nextSequence <= newer.at(j).nextSequence) {
          left = left == null ? addTo(new TreeMap<>()) : left;
          left.remove(ids[i]);
        }
        if (ids[i] < newer.ids[j]) {
          i++;
        } else {
          j++;
        }
      }
      return left == null ? this : of(left, leftNs);
    }
  }

  /**
   * The stored form.
   *
   * @param batches the newest first
   * @param hasDropped whether any source has left no trace at all
   */
  record Stored(List<Batch> batches, boolean hasDropped) {}

  private final List<Batch> batches = new ArrayList<>();
  private boolean hasDropped;
  private int size;

  Receipts() {}

  Receipts(Stored stored) {
    batches.addAll(stored.batches());
    hasDropped = stored.hasDropped();
    size = batches.stream().mapToInt(batch -> batch.ids.length).sum();
  }

  boolean isEmpty() {
    return batches.isEmpty() && !hasDropped;
  }

  Stored stored() {
    return new Stored(List.copyOf(batches), hasDropped);
  }

  void add(List<Source> sources, long nowNs) {
    for (int next = 0; next < sources.size(); ) {
      SortedMap<Long, Receipt> receipts = new TreeMap<>();
      if (!batches.isEmpty() && batches.getFirst().ids.length < BATCH) {
        batches.removeFirst().addTo(receipts);
      }
      while (next < sources.size() && receipts.size() < BATCH) {
        Source source = sources.get(next++);
        long settledNs = Math.max(source.settledNs, source.postedPromiseNs);
        receipts.merge(
            idOf(source.info, source.visit),
            new Receipt(source.firstSequence, source.nextSequence, source.refused > 0, settledNs),
            Receipt::later);
      }
      Batch newest = Batch.of(receipts, nowNs);
      if (receipts.size() == BATCH) {
        supersedeBy(newest);
      }
      batches.addFirst(newest);
    }
    age(nowNs);
  }

  /** A source that comes and goes must count once, and leave no crumbs of batches behind. */
  private void supersedeBy(Batch newest) {
    List<Batch> older = batches.stream().map(batch -> batch.without(newest)).toList();
    batches.clear();
    for (Batch batch : older) {
      Batch before = batches.isEmpty() ? newest : batches.getLast();
      if (before.ids.length + batch.ids.length > BATCH
          || before.hasNumbers() != batch.hasNumbers()) {
        batches.add(batch);
      } else if (batch.ids.length > 0) {
        batches.set(
            batches.size() - 1,
            Batch.of(before.addTo(batch.addTo(new TreeMap<>())), before.leftNs));
      }
    }
    batches.removeIf(batch -> batch.ids.length == 0);
  }

  void age(long nowNs) {
    size = 0;
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      if (size > LEAST_KEPT && nowNs - batch.leftNs > KEPT_FOR.toNanos()) {
        batches.subList(i, batches.size()).clear();
        hasDropped = true;
        return;
      } else if (size > LEAST_NUMBERED && batch.hasNumbers()) {
        batches.set(i, new Batch(batch.ids, new long[0], null, null, batch.leftNs));
      }
      size += batch.ids.length;
    }
  }

  boolean isFull() {
    return size >= MOST_KEPT;
  }

  /** Gives a source's receipt, or null if it has none with a number. */
  @Nullable Receipt find(SourceInfo info, int visit) {
    long id = idOf(info, visit);
    Receipt found = null;
    for (Batch batch : batches) {
      int at = batch.hasNumbers() ? Arrays.binarySearch(batch.ids, id) : -1;
      if (at >= 0) {
        found = found == null ? batch.at(at) : batch.at(at).later(found);
      }
    }
    return found;
  }

  /** Whether a source for which {@link #find} has nothing is known to have been here before. */
  boolean hasForgotten(SourceInfo info) {
    long id = idOf(info, 0);
    return batches.stream().anyMatch(batch -> Arrays.binarySearch(batch.ids, id) >= 0);
  }

  boolean hasDropped() {
    return hasDropped;
  }

  static long idOf(SourceInfo info, int visit) {
    return Hashing.komihash5_0()
        .hashLongLongLongToLong(Post.hash(info.name()), info.incarnation(), visit);
  }
}
