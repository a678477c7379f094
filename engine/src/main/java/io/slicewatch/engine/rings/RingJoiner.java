package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Adds single instances to their keys' rows in the rings. */
final class RingJoiner {
  private final RingStore store;
  private final RingInstance instance = new RingInstance();
  private final WideKeys addedKeys = new WideKeys();
  private final RowImage image = new RowImage();
  private final long[] story = new long[6];

  RingJoiner(RingStore store) {
    this.store = store;
  }

  /** See {@link RingStore#takeBack}. */
  boolean takeBack(int rule, long hash, byte[] key, int at, int length) {
    boolean isTaken =
        !hasSiblings(rule, key, at, length)
            && store.engineRows.read(rule, key, at, instance)
            && add(instance, hash, key, at, length);
    if (isTaken) {
      store.engineRows.remove(rule, key, at);
    }
    return isTaken;
  }

  /** See {@link RuleFamily#steppedByOwnKey}. */
  private boolean hasSiblings(int rule, byte[] key, int at, int length) {
    RuleFamily family = requireNonNull(store.families().of(rule));
    List<Instance> all = new ArrayList<>();
    if ((family.steppedByOwnKey >>> store.families().member(rule) & 1) != 0) {
      Binding whole = new Binding(family.wideMask(), Arrays.copyOfRange(key, at, at + length));
      store.engine.forEachContaining(rule, whole.project(1 << family.ownParameter()), all::add);
    }
    return all.size() > 1;
  }

  /** Adds an instance to its keys' row, unless it fits no shape. */
  boolean add(RingInstance added, long hash, byte[] key, int at, int length) {
    RuleFamily family = requireNonNull(store.families().of(added.rule));
    int member = store.families().member(added.rule);
    if (!(tell(added.opened, 0, family, member)
        && tell(added.entered, 2, family, member)
        && tell(added.changed, 4, family, member))) {
      return false;
    }
    boolean isWide = (family.wide >>> member & 1) != 0;
    int ownAt = isWide ? RowKey.start(key, at, 1 << family.ownParameter()) : at;
    int ownLength = RowKey.length(key, ownAt, family.fullMask());
    int mask = isWide ? family.wideMask() : 0;
    WideKeys wide =
        isWide
            ? addedKeys.set(key, at, length, (int) RowKey.hash(store.program, key, at, mask, mask))
            : null;
    // This drops what has expired, and with it any wide keys that are no longer needed.
    long place = store.handOver(hash, store.find(hash, family, key, ownAt, ownLength), 0);
    image.shape = family.empty;
    if (place != RingStore.NONE) {
      store.read(place, image);
    }
    boolean isAdded =
        (wide == null || store.hasWideKeys(place, wide))
            && store
                .moves()
                .add(
                    image,
                    member,
                    added.state,
                    added.openedState,
                    added.enteredFrom,
                    story,
                    added.variables);
    if (isAdded) {
      store.put(hash, place, key, ownAt, ownLength, image, wide);
    }
    return isAdded;
  }

  /** Puts a step in {@link #story}, and tells whether a row may have it. */
  private boolean tell(RingInstance.Stamp stamp, int at, RuleFamily family, int member) {
    story[at] = stamp.timeNs;
    if (stamp.timeNs == Instance.Story.NO_TIME) {
      return true;
    }
    story[at + 1] = RowImage.origin(stamp.source, stamp.grade, family.slot(member, stamp.trigger));
    return stamp.timeNs >= 0 && ErrorGrade.errorNs(stamp.grade) <= RingStore.MOST_ERROR_NS;
  }
}
