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
  final PartialIndex[] partials;
  final RowStore store;
  final Freezer freezer;

  /**
   * The partial indexes again, as a list: most tables have none or one, and a loop over an array
   * costs more.
   */
  final @Nullable PartialIndex firstPartial;

  /** Live instances by their true state. */
  final long[] countByState;

  /** The sum, over live instances, of weight times {@link Row#digestFactor}. */
  long digest;

  /** The one partial index that has moved groups at present, if any has. */
  @Nullable PartialIndex movedPartial;

  Table(RuleRun run, int level, RowStore store, int familySize) {
    RuleVersion rule = run.rule;
    int levelMask = rule.levels()[level];
    int[] partialMasks =
        rule.routes().stream()
            .mapToInt(Route::mask)
            .filter(other -> other != levelMask && (other & ~levelMask) == 0)
            .distinct()
            .toArray();
    this.run = run;
    this.level = level;
    this.mask = levelMask;
    this.store = store;
    this.layout = new RowLayout(rule, mask, partialMasks.length);
    this.index = new HashIndex(store.slabs);
    this.freezer = new Freezer(this, store);
    this.shelves = new Shelves(this, store, run.timers, rule.mostStates());
    this.countByState = new long[rule.mostStates()];
    this.partials = new PartialIndex[partialMasks.length];
    PartialIndex next = null;
    for (int i = partials.length - 1; i >= 0; i--) {
      next =
          new PartialIndex(
              this,
              partialMasks[i],
              layout.linksOffset + i * PartialIndex.LINK_BYTES,
              familySize,
              next);
      partials[i] = next;
    }
    this.firstPartial = next;
  }

  /** Returns the partial index for a mask that is inside this level, if an event has that mask. */
  @Nullable PartialIndex partial(int partialMask) {
    for (PartialIndex partial : partials) {
      if (partial.mask == partialMask) {
        return partial;
      }
    }
    return null;
  }

  /** Returns the row with these keys, or NONE. It may belong to a group that has ended. */
  int find(BoundKeys keys) {
    int hash = keys.hash(mask);
    for (long slot = index.find(hash); slot != 0; slot = index.findNext(hash, slot)) {
      int ref = Buckets.value(slot);
      if (hasKeys(ref, keys, mask)) {
        return ref;
      }
    }
    return index.hasFrozen() ? findFrozen(index, keys, mask) : RowStore.NONE;
  }

  /**
   * Ends a look-up of some keys that the buckets of this table's index, or a partial index's,
   * lacked.
   */
  int findFrozen(HashIndex searched, BoundKeys keys, int keysMask) {
    int ref = freezer.thaw(searched, keys.hash(keysMask));
    return ref != RowStore.NONE && hasKeys(ref, keys, keysMask) ? ref : RowStore.NONE;
  }

  boolean hasKeys(int ref, BoundKeys keys, int keysMask) {
    return keys.matches(keysMask, store.address(ref) + layout.keysOffset, mask);
  }

  /** Returns the group that overrules a row, if one does. */
  @Nullable Group movedGroup(long address) {
    return movedPartial == null ? null : movedPartial.movedGroup(address);
  }

  /** Returns a row's true state, which is {@link Line#DONE} if its group has ended. */
  int state(long address) {
    Group group = movedGroup(address);
    return group == null ? RowLayout.state(address) : group.move.state;
  }

  /** Reads a row's true state, and enough of the rest to step it. */
  void readHead(long address, Row into) {
    layout.readHead(address, into);
    Group group = movedGroup(address);
    if (group != null) {
      into.follow(group.move);
    }
    into.noteRead(group != null);
  }

  void read(long address, Row into) {
    readHead(address, into);
    layout.readRest(address, into);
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
    return run.rule.layout().firstPosition(mask, keys.hashByParameter());
  }

  /** Adds an instance whose keys have no row. */
  void insert(BoundKeys keys, Row row, Frame frame) {
    link(append(keys, row, frame), keys);
  }

  /** The first half of an insert: stores a row, which cannot be found until it is linked. */
  int append(BoundKeys keys, Row row, Frame frame) {
    int size = layout.size(keys, frame);
    layout.noteSize(size);
    int ref = shelves.place(size, row.state, row.deadlineNs);
    long address = store.address(ref);
    RowLayout.writeOpened(address, row.openedNs, row.openedCause);
    keys.store(address + layout.keysOffset);
    layout.write(address, row, frame);
    admit(address, keys.hash, row);
    return ref;
  }

  void link(int ref, BoundKeys keys) {
    index.add(keys.hash, ref);
    for (PartialIndex partial = firstPartial; partial != null; partial = partial.nextPartial) {
      long address = store.address(ref);
      partial.add(ref, address, keys, layout.weight(address, keys.hash));
    }
  }

  /** Replaces the state, evidence and variables of an instance that was read into {@code row}. */
  void update(int ref, long address, BoundKeys keys, Row row, Frame frame) {
    int oldSize = layout.size(address, keys.length);
    int size = layout.size(keys, frame);
    store.beforeChange(RowStore.pageOf(ref));
    long oldWeight = retire(address, keys.hash, row);
    for (PartialIndex partial = firstPartial; partial != null; partial = partial.nextPartial) {
      partial.beforeUpdate(address, oldWeight);
    }
    int newRef = ref;
    long newAddress = address;
    if (row.deadlineNs != row.readDeadlineNs || row.wasMoved || size != oldSize) {
      newRef = shelves.place(size, row.state, row.deadlineNs);
      newAddress = store.address(newRef);
      Memory.copy(address, newAddress, layout.keysOffset + keys.length);
      index.replace(keys.hash, ref, newRef);
    }
    layout.write(newAddress, row, frame);
    long weight = admit(newAddress, keys.hash, row);
    for (PartialIndex partial = firstPartial; partial != null; partial = partial.nextPartial) {
      partial.afterUpdate(ref, address, newRef, newAddress, keys, weight);
    }
    if (newRef != ref) {
      shelves.end(ref, address, oldSize);
    }
  }

  /** Ends an instance that was read into {@code row}. */
  void remove(int ref, long address, BoundKeys keys, Row row) {
    store.beforeChange(RowStore.pageOf(ref));
    for (PartialIndex partial = firstPartial; partial != null; partial = partial.nextPartial) {
      partial.remove(ref, address, keys, layout.weight(address, keys.hash));
    }
    retire(address, keys.hash, row);
    index.remove(keys.hash, ref);
    shelves.end(ref, address, layout.size(address, keys.length));
  }

  /**
   * Takes a row out of its page and changes nothing about its instance. A row of a moved group goes
   * where no timer looks at it, and one of an ended group is removed.
   *
   * @param keys scratch space
   * @param row the same
   */
  void evacuate(int ref, BoundKeys keys, Row row) {
    long address = store.address(ref);
    loadKeys(address, keys);
    readHead(address, row);
    if (row.state == Line.DONE) {
      remove(ref, address, keys, row);
      return;
    }
    int size = layout.size(address, keys.length);
    long deadlineNs = row.wasMoved ? Timer.NEVER : row.deadlineNs;
    store.beforeChange(RowStore.pageOf(ref));
    int newRef = shelves.placeAtEnd(size, RowLayout.state(address), deadlineNs);
    long newAddress = store.address(newRef);
    Memory.copy(address, newAddress, size);
    index.replace(keys.hash, ref, newRef);
    for (PartialIndex partial : partials) {
      partial.relink(ref, address, newRef, newAddress, keys);
    }
    shelves.end(ref, address, size);
  }

  /** Visits the rows of a page that have not ended. The visitor must change nothing. */
  void forEachRow(RowPage page, IntConsumer visitor) {
    long base = store.pages.address(page.id);
    for (int offset = 0; offset < page.usedBytes; offset += page.sizeOf(base + offset)) {
      if (!RowLayout.isEnded(base + offset)) {
        visitor.accept(RowStore.ref(page.id, offset));
      }
    }
  }

  /** Lets the indexes return memory. */
  void tidy() {
    index.tidy();
    for (PartialIndex partial : partials) {
      partial.index.tidy();
    }
  }

  /** Frees everything. The table is not used again. */
  void clear() {
    shelves.clear();
    index.clear();
    for (PartialIndex partial : partials) {
      partial.clear();
    }
  }

  /** Changes the number of instances in a state, and the digest. */
  void count(int state, int instances, long digestChange) {
    countByState[state] += instances;
    digest += digestChange;
  }

  /** Counts a row that was just written, and returns its weight. */
  private long admit(long address, int hash, Row row) {
    long weight = layout.weight(address, hash);
    count(row.state, 1, weight * row.digestFactor());
    return weight;
  }

  /** Undoes {@link #admit}, allowing for any move since, and returns the row's weight. */
  private long retire(long address, int hash, Row row) {
    long weight = layout.weight(address, hash);
    if (row.readState != Line.DONE) {
      count(row.readState, -1, -weight * row.readFactor);
    }
    return weight;
  }

  long storedDigestFactor(long address) {
    int state = RowLayout.state(address);
    return Row.digestFactor(
        RowLayout.isOverflowed(address) ? ~state : state, layout.deadlineNs(address));
  }
}
