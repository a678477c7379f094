package io.slicewatch.engine.rows;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The instances of one level of one rule.
 *
 * <p>Rows are not given fixed slots. A row whose deadline changes is written again at the end of
 * its new state's page, so pages are the timer queues, keys and texts of any length are stored in
 * line, and rows that were made together tend to end together and free whole pages. The rewrite is
 * cheap, because the old row and its index slot have just been read and the new place is hot.
 *
 * <p>What a row stores may be overruled by a {@link Group} that has moved. {@link #read} gives the
 * true state, and {@link #update} takes a row out of its moved group.
 */
final class Table {
  final RuleRun run;
  final int level;
  final int mask;
  final RowLayout layout;
  final HashIndex index;
  final Shelves shelves;
  final Kin[] kins;
  final RowStore store;

  /** Live instances by their true state. */
  final long[] countByState;

  /** The sum, over live instances, of weight times {@link Row#digestFactor}. */
  long digest;

  /** The one kin that has moved groups at present, if any has. */
  @Nullable Kin movedKin;

  Table(RuleRun run, int level, RowStore store, int familySize) {
    RuleVersion rule = run.rule;
    int levelMask = rule.levels()[level];
    int[] kinMasks =
        rule.routes().stream()
            .mapToInt(Route::mask)
            .filter(other -> other != levelMask && (other & ~levelMask) == 0)
            .distinct()
            .toArray();
    this.run = run;
    this.level = level;
    this.mask = levelMask;
    this.store = store;
    this.layout = new RowLayout(rule, mask, kinMasks.length);
    this.index = new HashIndex(store.slabs);
    this.shelves = new Shelves(this, store, run.timers, rule.stateCount());
    this.countByState = new long[rule.stateCount()];
    this.kins = new Kin[kinMasks.length];
    for (int i = 0; i < kins.length; i++) {
      kins[i] = new Kin(this, kinMasks[i], layout.linksOffset + i * Kin.LINK_BYTES, familySize);
    }
  }

  /** Returns the kin for a mask that is inside this level, if an event has that mask. */
  @Nullable Kin kin(int kinMask) {
    for (Kin kin : kins) {
      if (kin.mask == kinMask) {
        return kin;
      }
    }
    return null;
  }

  /** Returns the row with these keys, or NONE. It may belong to a group that has ended. */
  int find(BoundKeys keys) {
    if (index.isEmpty()) {
      return RowStore.NONE;
    }
    int hash = keys.hash(mask);
    long home = index.home(hash);
    for (long bits = Buckets.candidates(home, hash); bits != 0; bits &= bits - 1) {
      int ref = Buckets.value(home, hash, bits);
      if (ref != RowStore.NONE
          && keys.matches(mask, store.address(ref) + layout.keysOffset, mask)) {
        return ref;
      }
    }
    return RowStore.NONE;
  }

  /** Returns the group that overrules a row, if one does. */
  @Nullable Group movedGroup(long address) {
    return movedKin == null ? null : movedKin.movedGroup(address);
  }

  /** Returns a row's true state, which is {@link Line#DONE} if its group has ended. */
  int state(long address) {
    Group group = movedGroup(address);
    return group == null ? RowLayout.state(address) : group.move.state;
  }

  void read(long address, Row into) {
    layout.read(address, into);
    Group group = movedGroup(address);
    if (group != null) {
      into.follow(group.move);
    }
  }

  void loadKeys(long address, BoundKeys into) {
    into.load(address + layout.keysOffset, mask, run.program);
  }

  /** Tells whether an engine with this range keeps the instance with these keys. */
  boolean overlaps(PositionRange range, BoundKeys keys) {
    long first = firstPosition(keys);
    return range.overlaps(first, first | run.rule.layout().openBits(mask));
  }

  long firstPosition(BoundKeys keys) {
    return run.rule.layout().firstPosition(mask, keys.hashes);
  }

  /** Adds an instance whose keys have no row. */
  void insert(BoundKeys keys, Row row, Frame frame) {
    link(append(keys, row, frame), keys);
  }

  /** The first half of an insert: stores a row, which cannot be found until it is linked. */
  int append(BoundKeys keys, Row row, Frame frame) {
    int size = layout.size(keys, frame);
    layout.usualBytes = size;
    int ref = shelves.place(size, row.state, row.deadlineNs);
    long address = store.address(ref);
    keys.store(address + layout.keysOffset, mask);
    layout.write(address, row, frame);
    admit(address, keys.hash(mask), row);
    return ref;
  }

  void link(int ref, BoundKeys keys) {
    int hash = keys.hash(mask);
    index.add(hash, ref);
    for (Kin kin : kins) {
      long address = store.address(ref);
      kin.add(ref, address, keys, layout.weight(address, hash));
    }
  }

  /** Replaces an instance's state, evidence and variables. */
  void update(int ref, long address, BoundKeys keys, Row row, Frame frame) {
    int hash = keys.hash(mask);
    boolean inPlace =
        row.deadlineNs == layout.deadlineNs(address)
            && movedGroup(address) == null
            && (!layout.hasTexts() || layout.size(address) == layout.size(keys, frame));
    store.beforeChange(RowStore.pageOf(ref));
    long oldWeight = retire(address, hash);
    for (Kin kin : kins) {
      kin.beforeUpdate(address, oldWeight);
    }
    int newRef = ref;
    long newAddress = address;
    if (!inPlace) {
      newRef = shelves.place(layout.size(keys, frame), row.state, row.deadlineNs);
      newAddress = store.address(newRef);
      keys.store(newAddress + layout.keysOffset, mask);
      index.replace(hash, ref, newRef);
    }
    layout.write(newAddress, row, frame);
    long weight = admit(newAddress, hash, row);
    for (Kin kin : kins) {
      kin.afterUpdate(ref, address, newRef, newAddress, keys, weight);
    }
    if (!inPlace) {
      shelves.end(ref, address);
    }
  }

  void remove(int ref, long address, BoundKeys keys) {
    int hash = keys.hash(mask);
    store.beforeChange(RowStore.pageOf(ref));
    long weight = retire(address, hash);
    for (Kin kin : kins) {
      kin.remove(ref, address, keys, weight);
    }
    index.remove(hash, ref);
    shelves.end(ref, address);
  }

  /**
   * Takes a row out of its page and changes nothing about its instance. A row of a moved group goes
   * where no timer looks at it, and one of an ended group is removed.
   *
   * @param keys scratch space
   */
  void evacuate(int ref, BoundKeys keys) {
    long address = store.address(ref);
    loadKeys(address, keys);
    Group group = movedGroup(address);
    if (group != null && group.move.state == Line.DONE) {
      remove(ref, address, keys);
      return;
    }
    int size = layout.size(address);
    long deadlineNs = group == null ? layout.deadlineNs(address) : Timer.NEVER;
    store.beforeChange(RowStore.pageOf(ref));
    int newRef = shelves.placeAtEnd(size, RowLayout.state(address), deadlineNs);
    long newAddress = store.address(newRef);
    Memory.copy(address, newAddress, size);
    index.replace(keys.hash(mask), ref, newRef);
    for (Kin kin : kins) {
      kin.relink(ref, address, newRef, newAddress, keys);
    }
    shelves.end(ref, address);
  }

  /** Visits the rows of a page that have not ended. The visitor must change nothing. */
  void forEachRow(RowPage page, IntConsumer visitor) {
    long base = store.pages.address(page.id);
    for (int offset = 0; offset < page.usedBytes; offset += layout.size(base + offset)) {
      if (!RowLayout.isEnded(base + offset)) {
        visitor.accept(RowStore.ref(page.id, offset));
      }
    }
  }

  /** Lets the indexes return memory. */
  void tidy() {
    index.tidy();
    for (Kin kin : kins) {
      kin.index.tidy();
    }
  }

  /** Frees everything. The table is not used again. */
  void clear() {
    shelves.clear();
    index.clear();
    for (Kin kin : kins) {
      kin.clear();
    }
  }

  /** Counts a row that was just written, and returns its weight. */
  private long admit(long address, int hash, Row row) {
    long weight = layout.weight(address, hash);
    countByState[row.state]++;
    digest += weight * row.digestFactor();
    return weight;
  }

  /** Undoes {@link #admit}, allowing for any move since, and returns the row's weight. */
  private long retire(long address, int hash) {
    long weight = layout.weight(address, hash);
    Group group = movedGroup(address);
    if (group == null) {
      countByState[RowLayout.state(address)]--;
      digest -= weight * storedDigestFactor(address);
    } else if (group.move.state != Line.DONE) {
      countByState[group.move.state]--;
      digest -= weight * group.move.digestFactor();
    }
    return weight;
  }

  long storedDigestFactor(long address) {
    int state = RowLayout.state(address);
    return Row.digestFactor(
        RowLayout.isOverflowed(address) ? ~state : state, layout.deadlineNs(address));
  }
}
