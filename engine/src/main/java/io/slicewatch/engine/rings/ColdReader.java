package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.engine.tiles.TileRow;
import io.slicewatch.engine.tiles.TileSet;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The half of {@link RingReader} that reads tiles. It recalls nothing. */
final class ColdReader {
  private final RingStore store;
  private final ColdRings cold;
  private final RingInstance instance = new RingInstance();
  private final RowImage image = new RowImage();
  private final RowKey key = new RowKey();

  ColdReader(RingStore store, ColdRings cold) {
    this.store = store;
    this.cold = cold;
  }

  private @Nullable TileSet setOf(int rule) {
    return cold.holdsAny(rule) ? cold.setIfAny(store.families().of(rule)) : null;
  }

  @Nullable RingInstance find(int rule, Binding whole) {
    if (!cold.holdsAny(rule)) {
      return null;
    }
    List<RingInstance> found = new ArrayList<>(1);
    forEachContaining(rule, whole, found::add);
    return found.isEmpty() ? null : found.getFirst();
  }

  void forEachContaining(int rule, Binding binding, Consumer<RingInstance> visitor) {
    TileSet set = setOf(rule);
    if (set == null) {
      return;
    }
    RuleFamily family = requireNonNull(store.families().of(rule));
    int fullMask = store.program.rule(rule).fullMask();
    int ownMask = fullMask == family.fullMask() ? fullMask : 1 << family.ownParameter();
    Consumer<TileRow> seer =
        row -> {
          ColdKind kind = cold.kindOf(row);
          int part = kind.partOf(rule);
          if (part >= 0 && bindingOf(row, kind, fullMask).project(binding.mask()).equals(binding)) {
            visitor.accept(read(row, kind, part));
          }
        };
    if ((ownMask & ~binding.mask()) == 0) {
      long[] hash = {RowKey.hash(store.program, binding.keys(), 0, binding.mask(), ownMask)};
      set.want().withHashes(hash, 0, 1, 0).see(seer);
      return;
    }
    int[] parents = cold.parents(cold.kindsOf(rule), binding);
    if (parents != null) {
      set.seeChildren(parents, seer);
    } else {
      set.seeAll(id -> cold.kindsOf(rule).stream().anyMatch(kind -> kind.id == id), seer);
    }
  }

  private static int keysAt(TileRow row, ColdKind kind, int fullMask) {
    int at = row.at + ColdRowCodec.keysOffset(kind.saved);
    return fullMask == kind.saved.keyMask()
        ? at
        : RowKey.start(row.bytes, at, kind.saved.ownMask());
  }

  private static Binding bindingOf(TileRow row, ColdKind kind, int fullMask) {
    int at = keysAt(row, kind, fullMask);
    return new Binding(
        fullMask, Arrays.copyOfRange(row.bytes, at, at + RowKey.length(row.bytes, at, fullMask)));
  }

  RingInstance read(TileRow row, ColdKind kind, int part) {
    SavedShape.Part each = kind.saved.parts().get(part);
    RuleVersion rule = store.program.rule(each.rule());
    cold.codec.read(kind.saved, row, image.words);
    instance.read(rule, each.part(), image.words, kind.saved.stamps(), each.triggerBySlot());
    instance.setKey(row.bytes, keysAt(row, kind, rule.fullMask()));
    return instance;
  }

  /**
   * Visits instances with deadlines in (afterNs, untilNs] until the visitor, and then this, returns
   * false.
   */
  boolean forEachDue(
      int rule, long afterNs, long untilNs, IntPredicate states, Predicate<RingInstance> visitor) {
    TileSet set = setOf(rule);
    return set == null
        || set.seeDue(
            untilNs,
            row -> {
              ColdKind kind = cold.kindOf(row);
              int index = kind.partOf(rule);
              ShapePart part = index < 0 ? null : kind.saved.parts().get(index).part();
              if (part == null || part.durationNs() == 0 || !states.test(part.state())) {
                return true;
              }
              long deadlineNs =
                  Timer.fixedDeadlineNs(
                      ColdRowCodec.timeNs(row, part.entered()), part.durationNs());
              return deadlineNs <= afterNs
                  || deadlineNs > untilNs
                  || visitor.test(read(row, kind, index));
            });
  }

  long digest(int rule) {
    long digest = 0;
    for (ColdKind kind : cold.kindsOf(rule)) {
      digest += kind.digests[kind.partOf(rule)];
    }
    return digest;
  }

  /** Returns how many instances there are, of all rules. */
  long count() {
    return cold.kinds().stream().mapToLong(kind -> kind.rows * runningParts(kind)).sum();
  }

  private long runningParts(ColdKind kind) {
    return kind.saved.parts().stream()
        .filter(part -> store.cutNs(part.rule()) != RingCuts.STOPPED)
        .count();
  }

  /** Counts a rule's instances exactly, and shares each kind's among the ages of its samples. */
  void count(int rule, RingReader.Counter counter) {
    TileSet set = setOf(rule);
    if (set == null) {
      return;
    }
    Map<Long, Long> countedByKind = new HashMap<>();
    long[] oldestNs = {store.pages.nowNs};
    set.sample((row, rows) -> {
      ColdKind kind = cold.kindIfKnown(row.kind);
      int index = kind == null ? -1 : kind.partOf(rule);
      oldestNs[0] = Math.min(oldestNs[0], ColdRowCodec.timeNs(row, 0));
      if (kind != null && index >= 0) {
        ShapePart part = kind.saved.parts().get(index).part();
        long count = Math.min((long) rows, kind.rows - countedByKind.getOrDefault(kind.id, 0L));
        countedByKind.merge(kind.id, count, Long::sum);
        counter.add(part.state(), ColdRowCodec.timeNs(row, part.opened()), count);
      }
    });
    for (ColdKind kind : cold.kindsOf(rule)) {
      int state = kind.saved.parts().get(kind.partOf(rule)).part().state();
      counter.add(state, oldestNs[0], kind.rows - countedByKind.getOrDefault(kind.id, 0L));
    }
  }

  /** Gives the first positions of about one instance in every so many. */
  void sample(long stride, LongConsumer positions) {
    double[] toSkip = {stride / 2.0};
    for (int family = 0; !cold.isUnused() && family < store.families().familyCount(); family++) {
      TileSet set = cold.setIfAny(store.families().family(family));
      if (set != null) {
        set.sample((row, rows) -> {
          ColdKind kind = cold.kindIfKnown(row.kind);
          if (kind != null) {
            for (toSkip[0] -= rows * runningParts(kind);
                toSkip[0] < 0;
                toSkip[0] += (double) stride) {
              positions.accept(
                  kind.saved
                      .positions(
                          store.program,
                          key,
                          row.bytes,
                          row.at + ColdRowCodec.keysOffset(kind.saved))
                      .first());
            }
          }
        });
      }
    }
  }

  int tileCount(int rule) {
    TileSet set = setOf(rule);
    return set == null ? 0 : set.tileCount();
  }
}
