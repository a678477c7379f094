package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.paths.RuleFamily;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Finds the rows that have a parent's keys, by asking each page's filter. So a row costs no link
 * and no second index entry, and a parent's event costs a cache miss for every thousand rows.
 */
final class ChildSearch {
  private static final int KEPT_WALKS = 64;

  /** Reading this many rows costs about what handing one over does. */
  private static final int READS_PER_ROW = 64;

  private record Wanted(int family, long members, Binding parent) {}

  /** The pages that are left to read, of those that had been filled by some time. */
  private static final class Walk {
    final Deque<RingPage> left = new ArrayDeque<>();
    long listedAt = -1;

    /** One of its rules, and where that stood when it last wanted this. */
    int rule;

    long cutNs;
  }

  private final RingStore store;
  private final RowKey key = new RowKey();

  /** The last few, finished or not. A filter never forgets, so each spares reading pages again. */
  private final SequencedMap<Wanted, Walk> walks = new LinkedHashMap<>();

  private int walksAfterForgetting;

  ChildSearch(RingStore store) {
    this.store = store;
  }

  /** See {@link RingStore#handOverChildren}. */
  boolean handOver(RuleFamily family, long members, Binding parent, int mostRows) {
    Wanted wanted = new Wanted(family.id, members, parent);
    Walk walk = walks.getOrDefault(wanted, new Walk());
    walks.putLast(wanted, walk);
    walk.rule = family.rule(Long.numberOfTrailingZeros(members)).index();
    walk.cutNs = store.cutNs(walk.rule);
    if (walks.size() > 2 * Math.max(KEPT_WALKS, walksAfterForgetting)) {
      forgetOldWalks();
    }
    int work = 0;
    for (boolean isListed = false; !isListed || !walk.left.isEmpty(); ) {
      if (walk.left.isEmpty()) {
        list(walk, family, members, parent);
        isListed = true;
      } else if (work >= mostRows) {
        return false;
      } else {
        work += handOver(walk.left.removeFirst(), members, parent);
      }
    }
    return true;
  }

  /** A rule leaves its cut only once all the walks of its pass have ended, so those must stay. */
  private void forgetOldWalks() {
    Iterator<Walk> oldestFirst = walks.values().iterator();
    while (walks.size() > KEPT_WALKS && oldestFirst.hasNext()) {
      Walk walk = oldestFirst.next();
      if (walk.cutNs != store.cutNs(walk.rule)) {
        oldestFirst.remove();
      }
    }
    walksAfterForgetting = walks.size();
  }

  private void list(Walk walk, RuleFamily family, long members, Binding parent) {
    long seen = 0;
    for (long rest = members; rest != 0; rest &= rest - 1) {
      int rule = family.rule(Long.numberOfTrailingZeros(rest)).index();
      for (RingPart part : store.partsOf(rule)) {
        if ((part.ring.shape.members & seen) == 0) {
          walk.left.addAll(pagesThatMayHave(store, part.ring, parent, walk.listedAt));
        }
      }
      seen |= Long.lowestOneBit(rest);
    }
    walk.listedAt = store.pages.clock++;
  }

  /** Lists those of a ring's pages that were filled after some time and may have a parent. */
  static List<RingPage> pagesThatMayHave(
      RingStore store, RowRing ring, Binding parent, long filledAfter) {
    int mask = parent.mask();
    boolean isFiltered = Arrays.stream(ring.parentMasks).anyMatch(each -> each == mask);
    int hash = (int) RowKey.hash(store.program, parent.keys(), 0, mask, mask);
    List<RingPage> found = new ArrayList<>();
    for (RingPage page = ring.first; page != null; page = page.next) {
      if (page.rows > 0
          && page.filledAt > filledAfter
          && (!isFiltered || page.mayHaveParent(hash))) {
        found.add(page);
      }
    }
    return found;
  }

  /** Returns the work that it was, in rows handed over. */
  private int handOver(RingPage page, long members, Binding parent) {
    RowRing ring = page.ring;
    int work = 1 + page.count / READS_PER_ROW;
    for (int number = 0; !page.isDropped && number < page.count; number++) {
      long row = page.address(number);
      if (key.isChild(ring, row, parent) && ring.liveMembers(row, members) != 0) {
        store.leaving.add(page, number, members);
        work++;
      }
    }
    store.leaving.flush();
    return work;
  }
}
