package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the live instances in the rings and their tiles, and changes none. An instance that it
 * shows is good until its next call.
 */
public final class RingReader {
  /** What finds a row that is in memory, and one that is in a tile. */
  private static final int INDEX_BYTES = 12;

  private static final int TILE_INDEX_BYTES = 4;

  /** Hears of some instances that were opened at about one time. */
  public interface Counter {
    void add(int state, long openedNs, long instances);
  }

  /** How many of a ring's rows are read for their ages, at most. */
  private static final int AGES_READ = 256;

  private final RingStore store;
  private final ColdReader cold;
  private final RingInstance instance = new RingInstance();
  private final RowKey key = new RowKey();
  private final RowImage image = new RowImage();
  private final long[] hashes = new long[1];
  private int[] offsets = {};
  private long[] openedByRule = {};

  RingReader(RingStore store) {
    this.store = store;
    this.cold = new ColdReader(store, store.cold);
  }

  /** Returns the instance with exactly this binding, if it is here. */
  public @Nullable RingInstance find(int rule, Binding binding) {
    if (binding.mask() != store.program.rule(rule).fullMask()) {
      return null;
    }
    List<RingPart> parts = store.partsOf(rule);
    RingInstance found = parts.isEmpty() ? null : findContaining(parts.getFirst(), binding);
    return found != null ? found : cold.find(rule, binding);
  }

  /** Finds a rule's instance that contains a binding, which has the family's own keys. */
  private @Nullable RingInstance findContaining(RingPart any, Binding binding) {
    RuleFamily family = any.ring.shape.family;
    byte[] keys = (any.isWide ? binding.project(any.ring.ownMask) : binding).keys();
    int mask = family.fullMask();
    long hash = RowKey.hash(store.program, keys, 0, mask, mask) ^ family.salt;
    long place = store.find(hash, family, keys, 0, keys.length);
    if (place == RingStore.NONE) {
      return null;
    }
    RingPage page = store.pages.of((int) place);
    long row = page.address(RingPages.numberOf((int) place));
    for (RingPart part : page.ring.parts) {
      if (part.rule == any.rule
          && part.isLive(row)
          && (!part.isWide || key.isChild(page.ring, row, binding))) {
        return read(part, row);
      }
    }
    return null;
  }

  /** Names the keys of the rows that some events' whole bindings have in some rules. */
  void listKeys(EventBlock block, BitSet rules, RingStore.KeyRun keys) {
    for (int event = 0; event < block.size(); event++) {
      for (Entrance entrance : store.families().entrances(block.type(event))) {
        if (entrance.isWhole()
            && store.cold.setIfAny(entrance.family) != null
            && reachesAny(entrance, rules)) {
          hashes[0] = hash(entrance, block, event) ^ entrance.family.salt;
          keys.add(entrance.family, hashes, 0, 1);
        }
      }
    }
  }

  private static boolean reachesAny(Entrance entrance, BitSet rules) {
    for (long rest = entrance.members(); rest != 0; rest &= rest - 1) {
      if (rules.get(entrance.family.rule(Long.numberOfTrailingZeros(rest)).index())) {
        return true;
      }
    }
    return false;
  }

  private long hash(Entrance entrance, EventBlock block, int event) {
    Route route = entrance.anyRoute();
    RuleFamily family = entrance.family;
    boolean isWide = route.rule().fullMask() != family.fullMask();
    byte[] bytes = block.bytes(event);
    int fields = route.type().fieldTypes().length;
    offsets = fields <= offsets.length ? offsets : new int[fields];
    route.type().locateFields(bytes, block.offset(event), block.flags(event) != 0, offsets);
    long hash = 0;
    for (int rest = isWide ? 1 << family.ownParameter() : family.fullMask();
        rest != 0;
        rest &= rest - 1) {
      int at = offsets[route.fieldOf(Integer.numberOfTrailingZeros(rest))];
      hash = Binding.combine(hash, store.program.hashKey(bytes, at, Keys.length(bytes, at)));
    }
    return hash;
  }

  /** Visits the instances whose bindings contain one. */
  public void forEachContaining(int rule, Binding binding, Consumer<RingInstance> visitor) {
    cold.forEachContaining(rule, binding, visitor);
    for (RingPart part : store.partsOf(rule)) {
      RowRing ring = part.ring;
      int ownMask = part.isWide ? ring.ownMask : ring.shape.family.fullMask();
      if ((ownMask & ~binding.mask()) == 0) {
        Optional.ofNullable(findContaining(part, binding)).ifPresent(visitor);
        return;
      }
      for (RingPage page : ChildSearch.pagesThatMayHave(store, ring, binding, -1)) {
        for (int number = 0; number < page.count; number++) {
          long row = page.address(number);
          if (key.isChild(ring, row, binding) && part.isLive(row)) {
            visitor.accept(read(part, row));
          }
        }
      }
    }
  }

  /** Visits the instances in some states with deadlines in (afterNs, untilNs]. */
  public void forEachDue(
      int rule, long afterNs, long untilNs, IntPredicate states, Consumer<RingInstance> visitor) {
    cold.forEachDue(
        rule,
        afterNs,
        untilNs,
        states,
        each -> {
          visitor.accept(each);
          return true;
        });
    for (RingPart part : store.partsOf(rule)) {
      if (part.hasTimer() && states.test(part.part.state())) {
        part.forEachDue(
            afterNs,
            untilNs,
            (page, number) -> {
              visitor.accept(read(part, page.address(number)));
              return true;
            });
      }
    }
  }

  RingInstance read(RingPart part, long row) {
    RowRing ring = part.ring;
    ring.read(row, image.words);
    key.load(ring, row);
    part.read(store.program, image.words, key, instance);
    return instance;
  }

  /** Returns what a rule's instances here add to its digest. It reads only the expiring pages. */
  public long digest(int rule) {
    long digest = cold.digest(rule);
    for (RingPart part : store.partsOf(rule)) {
      digest +=
          part.digest(row -> {
            key.load(part.ring, row);
            return key.digestHashes(
                part.ring, store.program, key.rowHash(part.ring, store.program));
          });
    }
    return digest;
  }

  public boolean hasInstances(int rule) {
    return store.cold.holdsAny(rule) || hasDue(rule, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns how many instances there are, of all rules. */
  public long count() {
    long count = cold.count();
    for (RowRing ring : store.rings) {
      for (RingPart part : ring.parts) {
        count += part.count();
      }
    }
    return count;
  }

  /** Counts a rule's instances exactly, in groups whose age is that of one row. */
  public void count(int rule, Counter counter) {
    cold.count(rule, counter);
    for (RingPart part : store.partsOf(rule)) {
      long openedNs = 0;
      long rowsToSkip = 0;
      for (RingPage page = part.firstPage(); page != null; page = page.next) {
        int count = part.count(page);
        if (count > 0) {
          if (rowsToSkip <= 0) {
            openedNs = part.ring.timeNs(page.address(page.count / 2), part.part.opened());
            rowsToSkip = part.ring.rows / AGES_READ;
          }
          rowsToSkip -= count;
          counter.add(part.part.state(), openedNs, count);
        }
      }
    }
  }

  /** Counts instances of a rule that a step has made here, and not the engine. */
  public void countOpened(int rule, long instances) {
    if (rule >= openedByRule.length) {
      openedByRule = Arrays.copyOf(openedByRule, 2 * rule + 1);
    }
    openedByRule[rule] += instances;
  }

  /** Returns how many of a rule's instances the sieve has opened. */
  public long opened(int rule) {
    return rule < openedByRule.length ? openedByRule[rule] : 0;
  }

  /** Returns how many events have reached a rule here, and not the engine. */
  public long matches(int rule) {
    return store.matches(rule);
  }

  /** Gives the first positions of one instance in every so many, some of which may have expired. */
  public void sample(long stride, LongConsumer positions) {
    cold.sample(stride, positions);
    long toSkip = stride / 2;
    for (RowRing ring : store.rings) {
      for (RingPart part : ring.parts) {
        for (RingPage page = part.firstPage(); page != null; page = page.next) {
          int rows = part.isSpent(page) ? 0 : page.rows;
          for (; toSkip < rows; toSkip += stride) {
            positions.accept(position(part, page, (int) toSkip));
          }
          toSkip -= rows;
        }
      }
    }
  }

  /** Returns the first position of a row that follows about so many others that have not ended. */
  private long position(RingPart part, RingPage page, int others) {
    int number = (int) ((long) others * page.count / page.rows);
    while (RowRing.hasEnded(page.address(number))) {
      number = (number + 1) % page.count;
    }
    RowRing ring = part.ring;
    key.load(ring, page.address(number));
    return key.positions(store.program, ring.layout(), ring.keyMask, key.bytes, 0).first();
  }

  /** Whether a rule has an instance here with a deadline in (afterNs, untilNs]. */
  public boolean hasDue(int rule, long afterNs, long untilNs) {
    for (RingPart part : store.partsOf(rule)) {
      if (part.ring.rows > 0 && !part.forEachDue(afterNs, untilNs, (_, _) -> false)) {
        return true;
      }
    }
    return !cold.forEachDue(rule, afterNs, untilNs, _ -> true, _ -> false);
  }

  /** Visits the low halves of the hashes of those instances' rows, but for any in tiles. */
  public void forEachDueKey(int rule, long afterNs, long untilNs, IntConsumer hashes) {
    for (RingPart part : store.partsOf(rule)) {
      if (part.ring.rows > 0 && part.hasTimer()) {
        part.forEachDue(
            afterNs,
            untilNs,
            (page, number) -> {
              key.load(part.ring, page.address(number));
              hashes.accept((int) key.rowHash(part.ring, store.program));
              return true;
            });
      }
    }
  }

  /** Returns how many pages and tiles a search for a rule's children asks. */
  public int pageCount(int rule) {
    return cold.tileCount(rule)
        + store.partsOf(rule).stream().mapToInt(part -> part.ring.pages).sum();
  }

  /** Returns about how much memory a rule takes. A row counts in equal parts for its rules. */
  public long residentBytes(int rule) {
    long bytes = 0;
    for (RingPart part : store.partsOf(rule)) {
      RowRing ring = part.ring;
      bytes += (ring.bytes + ring.rows * INDEX_BYTES) / ring.parts.length;
    }
    for (ColdKind kind : store.cold.kindsOf(rule)) {
      bytes += kind.rows * TILE_INDEX_BYTES / kind.digests.length;
    }
    return bytes;
  }
}
