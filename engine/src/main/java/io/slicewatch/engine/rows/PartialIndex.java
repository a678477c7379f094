package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.Chore;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a table's rows by some of their keys, for the events that bind only those.
 *
 * <p>Most partial bindings have few rows: a hold has one, and an ordinary account a handful. For
 * those the index points at the first row of a plain linked list, and there is no other structure.
 * A list that grows long becomes a {@link Family}, whose rows are kept in {@link Groups} by state.
 *
 * <p>Each row has three ints here: the previous row, the next row, and a mark. In a family the mark
 * is the complement of a group's number. In a plain list it is one more than the mark of the row
 * that was first before it, so the first row's mark bounds the length without any count that a
 * removal would have to fetch.
 */
final class PartialIndex {
  static final int PREVIOUS = 0;
  static final int NEXT = 4;
  private static final int MARK = 8;
  static final int LINK_BYTES = 12;

  /**
   * A parent's event turns a list of the family size into a family, since it walks it anyway.
   * Without one, a list must be this many times longer: adding to a family that is not in the cache
   * costs several misses that cannot be overlapped.
   */
  private static final int UNASKED_FACTOR = 16;

  /** A list is measured when its bound is this many times what would make it a family. */
  private static final int MEASURE_FACTOR = 8;

  private static final int PARTIAL_BYTES_PER_STEP = 256 << 10;

  final Table table;
  final int mask;
  final HashIndex index;
  final Groups groups;
  final @Nullable PartialIndex nextPartial;
  private final RowStore store;
  private final int linkOffset;
  private final int familySize;
  private final Numbered<Family> families = new Numbered<>();

  /** The family that the row being updated has left, and will join again. */
  private @Nullable Family left;

  /** A list of {@code familySize} rows becomes a family. */
  PartialIndex(
      Table table, int mask, int linkOffset, int familySize, @Nullable PartialIndex nextPartial) {
    this.table = table;
    this.mask = mask;
    this.nextPartial = nextPartial;
    this.store = table.store;
    this.linkOffset = linkOffset;
    this.familySize = familySize;
    this.index = new HashIndex(store.slabs);
    this.groups = new Groups(this);
  }

  /** Returns NONE, the first row of a plain list, or a {@linkplain RowStore#tag tagged} family. */
  int find(BoundKeys keys) {
    int hash = keys.hash(mask);
    for (long slot = index.find(hash); slot != 0; slot = index.findNext(hash, slot)) {
      int found = Buckets.value(slot);
      if (RowStore.isTag(found)
          ? keys.matches(family(found).binding)
          : table.hasKeys(found, keys, mask)) {
        return found;
      }
    }
    return index.hasFrozen() ? table.findFrozen(index, keys, mask) : NONE;
  }

  /** Tells whether the index names this row. */
  boolean startsPlainList(long address) {
    return previous(address) == NONE && mark(address) >= 0;
  }

  Family family(int tagged) {
    return families.get(RowStore.untag(tagged));
  }

  /**
   * The fewest rows that are worth moving as a group, which stays on the heap for as long as they
   * live. It rises with what groups take there, so that this grows only as the root of the rows.
   */
  long leastMovedRows() {
    return familySize * (1 + store.partialBytes / PARTIAL_BYTES_PER_STEP);
  }

  /**
   * Visits the first row of each list that {@link #find} found. The visitor must change nothing.
   */
  void forEachList(int found, IntConsumer visitor) {
    if (!RowStore.isTag(found)) {
      visitor.accept(found);
      return;
    }
    for (Group first : family(found).groups) {
      for (Group group = first; group != null; group = group.next) {
        visitor.accept(group.head);
      }
    }
  }

  void forEachFrom(int first, IntConsumer visitor) {
    for (int ref = first; ref != NONE; ref = next(store.address(ref))) {
      visitor.accept(ref);
    }
  }

  Chore walkFrom(int first, IntConsumer visitor) {
    return Chore.over(
        IntStream.iterate(first, ref -> ref != NONE, ref -> next(store.address(ref))).iterator(),
        visitor::accept);
  }

  @Nullable Group movedGroup(long address) {
    int mark = mark(address);
    if (mark >= 0) {
      return null;
    }
    Group root = groups.root(mark);
    return root.moved ? root : null;
  }

  /** Links a new row. */
  void add(int ref, long address, BoundKeys keys, long weight) {
    int found = find(keys);
    if (RowStore.isTag(found)) {
      groups.join(family(found), ref, address, weight);
      return;
    }
    int bound = 1;
    if (found == NONE) {
      index.add(keys.hash(mask), ref);
    } else {
      long first = store.address(found);
      bound += mark(first);
      setPrevious(first, ref);
      index.replace(keys.hash(mask), found, ref);
    }
    setLinks(address, NONE, found, bound);
    if (bound / (MEASURE_FACTOR * UNASKED_FACTOR) >= familySize) {
      promote(ref, keys, UNASKED_FACTOR * familySize);
    }
  }

  /** Measures a plain list, and makes it a family if it is long. Returns what find now would. */
  int promoteIfLong(int first, BoundKeys keys) {
    return mark(store.address(first)) < familySize ? first : promote(first, keys, familySize);
  }

  private int promote(int first, BoundKeys keys, int minLength) {
    int length = 0;
    for (int ref = first; ref != NONE; ref = next(store.address(ref))) {
      length++;
    }
    if (length < minLength || families.size() == RowStore.MAX_TAGS) {
      setMark(store.address(first), Math.min(length, minLength - 1));
      return first;
    }
    int states = table.countByState.length;
    Family family =
        new Family(families.reserve(), this, keys.toBinding(mask), keys.hash(mask), states);
    families.put(family.id, family);
    store.partialBytes += Family.HEAP_BYTES;
    BoundKeys memberKeys = new BoundKeys();
    for (int ref = first, next; ref != NONE; ref = next) {
      store.beforeChange(RowStore.pageOf(ref));
      long address = store.address(ref);
      next = next(address);
      table.loadKeys(address, memberKeys);
      groups.join(family, ref, address, table.layout.weight(address, memberKeys.hash));
    }
    index.replace(family.hash, first, RowStore.tag(family.id));
    return RowStore.tag(family.id);
  }

  void remove(int ref, long address, BoundKeys keys, long weight) {
    if (mark(address) < 0) {
      Family family = groups.leave(address, weight);
      if (family.size == 0) {
        index.remove(family.hash, RowStore.tag(family.id));
        families.remove(family.id);
        store.partialBytes -= Family.HEAP_BYTES;
      }
      return;
    }
    int next = next(address);
    if (previous(address) == NONE) {
      if (next == NONE) {
        index.remove(keys.hash(mask), ref);
      } else {
        index.replace(keys.hash(mask), ref, next);
      }
    }
    unlink(address);
  }

  /** Takes a family's row out of its group, while the row still has its old contents. */
  void beforeUpdate(long address, long weight) {
    left = mark(address) < 0 ? groups.leave(address, weight) : null;
  }

  /** Puts the updated row, which may be in the same place, where it now belongs. */
  void afterUpdate(
      int ref, long address, int newRef, long newAddress, BoundKeys keys, long weight) {
    if (left != null) {
      groups.join(left, newRef, newAddress, weight);
    } else if (newRef != ref) {
      relink(ref, address, newRef, newAddress, keys);
    }
  }

  /** Gives a copy of a row the place of the original. */
  void relink(int ref, long address, int newRef, long newAddress, BoundKeys keys) {
    int previous = previous(address);
    int next = next(address);
    int mark = mark(address);
    setLinks(newAddress, previous, next, mark);
    if (previous != NONE) {
      setNext(store.address(previous), newRef);
    } else if (mark >= 0) {
      index.replace(keys.hash(mask), ref, newRef);
    } else {
      groups.root(mark).head = newRef;
    }
    if (next != NONE) {
      setPrevious(store.address(next), newRef);
    } else if (mark < 0) {
      groups.root(mark).tail = newRef;
    }
  }

  /** Joins a row's neighbours to each other. */
  void unlink(long address) {
    int previous = previous(address);
    int next = next(address);
    if (previous != NONE) {
      setNext(store.address(previous), next);
    }
    if (next != NONE) {
      setPrevious(store.address(next), previous);
    }
  }

  void clear() {
    index.clear();
    groups.clear();
    store.partialBytes -= (long) families.size() * Family.HEAP_BYTES;
  }

  int previous(long address) {
    return Memory.getInt(address + linkOffset + PREVIOUS);
  }

  int next(long address) {
    return Memory.getInt(address + linkOffset + NEXT);
  }

  int mark(long address) {
    return Memory.getInt(address + linkOffset + MARK);
  }

  void setPrevious(long address, int ref) {
    Memory.putInt(address + linkOffset + PREVIOUS, ref);
  }

  void setNext(long address, int ref) {
    Memory.putInt(address + linkOffset + NEXT, ref);
  }

  void setMark(long address, int mark) {
    Memory.putInt(address + linkOffset + MARK, mark);
  }

  void setLinks(long address, int previous, int next, int mark) {
    setPrevious(address, previous);
    setNext(address, next);
    setMark(address, mark);
  }
}
