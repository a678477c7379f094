package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.gaps.Archive.Entry;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BindingMap} whose entries can go to disk. When memory is short, they are moved to an
 * {@link Archive}. Asking for one brings back its whole page, so no visitor may do that.
 */
public final class SpillingMap {
  /** Entries leave only once there are so many times the least batch, and at most so many. */
  private static final int NEAR_BATCHES = 2;

  private static final int MOST_BATCHES = 16;

  /** Time goes on in steps that bring back about this many pages. */
  private static final int MOST_DUE_PAGES = 128;

  final BindingMap near;
  final Archive archive;

  private final Program program;
  private final int[] partMasks;
  private long archived;
  private long archivedParts;
  private int hand;

  /** Makes a map whose bindings may be looked for by their parts in these masks. */
  public SpillingMap(Room room, Program program, int[] partMasks, Slabs slabs, Pages pages) {
    this.program = program;
    this.partMasks = partMasks;
    this.near = new BindingMap(room, program, partMasks);
    this.archive = new Archive(room, program, slabs, pages, this::hashes);
  }

  public long size() {
    return near.size() + archived;
  }

  /** See {@link BindingMap#mayConcern}. */
  public boolean mayConcern(int mask, int keysHash) {
    return near.mayConcern(mask, keysHash)
        || (archived > 0 && (archivedParts > 0 || archive.mayHave(hash(mask, keysHash))));
  }

  public boolean has(Binding binding) {
    fetch(binding);
    return near.has(binding);
  }

  public byte @Nullable [] get(Binding binding) {
    fetch(binding);
    return near.get(binding);
  }

  public void put(Binding binding, byte[] value, long dueNs) {
    fetch(binding);
    near.put(binding, value, dueNs);
  }

  public void remove(Binding binding) {
    fetch(binding);
    near.remove(binding);
  }

  /** See {@link BindingMap#forEachContaining}. */
  public void forEachContaining(Binding event, Consumer<Binding> visitor) {
    fetch(event);
    if (archived > 0) {
      archive.take(hashAsPart(event), this::bringBack);
    }
    near.forEachContaining(event, visitor);
  }

  /**
   * Visits the bindings that are due by a time, or if too many are on disk, by an earlier one that
   * is after {@code cutNs}. Returns that time.
   */
  public long forEachDue(long cutNs, long untilNs, Consumer<Binding> visitor) {
    long byNs = Math.min(untilNs, Long.MAX_VALUE - 1);
    for (int taken = 0; archive.firstDueNs() <= byNs; taken++) {
      if (taken >= MOST_DUE_PAGES && archive.firstDueNs() - 1 > cutNs) {
        near.forEachDueBy(archive.firstDueNs() - 1, visitor);
        return archive.firstDueNs() - 1;
      }
      archive.takeFirst(this::bringBack);
    }
    near.forEachDueBy(untilNs, visitor);
    return untilNs;
  }

  /** Takes in the rest of a piece of {@link SavedEntries}, after its two indexes. */
  public void read(ByteReader in, Predicate<Binding> isWanted) {
    while (in.hasMore()) {
      Entry entry = Entry.read(in);
      if (isWanted.test(entry.binding())) {
        put(entry.binding(), entry.value(), entry.dueNs());
      }
    }
  }

  /**
   * Gives memory back, a little at a time.
   *
   * @param isShort whether entries should leave for the archive
   * @param minBatch the least number that is worth moving together
   */
  public void relieve(boolean isShort, int minBatch) {
    if (isShort && near.size() >= NEAR_BATCHES * minBatch) {
      int count = Math.min(near.size(), MOST_BATCHES * minBatch);
      // It goes round, so that an entry which has just come back is no likelier to leave.
      hand = hand + count <= near.size() ? hand : 0;
      List<Entry> entries = new ArrayList<>();
      near.forEach(
          hand,
          hand + count,
          (binding, value, dueNs) -> entries.add(new Entry(binding, value, dueNs)));
      hand += count;
      entries.sort(Comparator.comparingLong(Entry::dueNs));
      archive.add(entries);
      for (Entry entry : entries) {
        near.remove(entry.binding());
        count(entry.binding(), 1);
      }
    }
    if (archived > 0) {
      archive.tidy(minBatch);
    }
  }

  /** Frees the memory if nothing is left. */
  public void trim() {
    near.trim();
    if (archived == 0) {
      archive.clear();
    }
  }

  public void clear() {
    near.clear();
    archive.clear();
    archived = 0;
    archivedParts = 0;
  }

  private void fetch(Binding binding) {
    if (archived > 0 && !near.has(binding)) {
      archive.take(hash(binding.mask(), binding.hash(program)), this::bringBack);
    }
  }

  private void bringBack(Entry entry) {
    near.put(entry.binding(), entry.value(), entry.dueNs());
    count(entry.binding(), -1);
  }

  private void count(Binding binding, int more) {
    archived += more;
    archivedParts += Arrays.stream(partMasks).anyMatch(mask -> mask == binding.mask()) ? more : 0;
  }

  private IntStream hashes(Binding binding) {
    return IntStream.concat(
        IntStream.of(hash(binding.mask(), binding.hash(program))),
        Arrays.stream(partMasks)
            .filter(mask -> mask != binding.mask() && RuleShape.inside(mask, binding.mask()))
            .map(mask -> hashAsPart(binding.project(mask))));
  }

  /** It differs from the part's own, so that asking for a parent brings back no child. */
  private int hashAsPart(Binding part) {
    return hash(~part.mask(), part.hash(program));
  }

  /** Two that differ here also differ in an index. */
  private static int hash(int mask, int keysHash) {
    return Buckets.asStored(keysHash + mask * 0x9E37_79B9);
  }
}
