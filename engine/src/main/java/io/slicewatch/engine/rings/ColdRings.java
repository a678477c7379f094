package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.memory.SpillSpace;
import io.slicewatch.engine.memory.TileFolder;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.tiles.RowTaker;
import io.slicewatch.engine.tiles.TileArrivals;
import io.slicewatch.engine.tiles.TileRow;
import io.slicewatch.engine.tiles.TileSet;
import io.slicewatch.engine.tiles.TileSpace;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rings' rows that are in tiles, with one {@link TileSet} for each family.
 *
 * <p>Nothing steps a row there. It is <em>recalled</em> to the rings first: for an event of its key
 * or of a parent, and before any of its deadlines passes its rule's cut. So every instance in a
 * tile is live, and sums stand for them all. An instance is in one place, but after a restore one
 * key may have a row in each tier, which a recall joins.
 */
final class ColdRings {
  private static final long SCRUB_PERIOD_NS = TimeUnit.SECONDS.toNanos(10);

  final ColdRowCodec codec;

  private final RingStore store;
  private final RowInstaller installer;
  private final RowImage image = new RowImage();
  private final Map<Long, ColdKind> kinds = new LinkedHashMap<>();
  private final Map<Integer, List<ColdKind>> kindsByRule = new HashMap<>();
  private final List<TileSet> sets = new ArrayList<>();
  private final List<TileArrivals> arrivals = new ArrayList<>();
  private @Nullable TileSet[] setByFamily = {};
  private @Nullable TileSpace space;
  private @Nullable ColdKind lastKind;
  private long nextScrubNs;
  private int scrubHand;

  ColdRings(RingStore store) {
    this.store = store;
    this.codec = new ColdRowCodec(store.engine.sources());
    this.installer = new RowInstaller(store.engine, store.engineRows);
  }

  /** Whether no row has been in a tile. */
  boolean isUnused() {
    return sets.isEmpty();
  }

  private TileSpace space() {
    SpillSpace spill = store.engine.spillSpace();
    TileFolder folder = spill.tiles();
    if (folder == null) {
      throw new IllegalArgumentException("the engine has no folder for tiles");
    }
    space = space != null ? space : new TileSpace(folder, spill.budget());
    return space;
  }

  /** Returns a family's set, which it makes if there is none. */
  TileSet set(RuleFamily family) {
    TileSet set = setIfAny(family);
    if (set == null) {
      set = new TileSet(space(), this::timedMembers);
      setByFamily = Arrays.copyOf(setByFamily, Math.max(setByFamily.length, family.id + 1));
      setByFamily[family.id] = set;
      sets.add(set);
    }
    return set;
  }

  private long timedMembers(long kindId) {
    ColdKind kind = kindIfKnown(kindId);
    return kind == null ? 0 : kind.own.shape().timed;
  }

  @Nullable TileSet setIfAny(@Nullable RuleFamily family) {
    return family != null && family.id < setByFamily.length ? setByFamily[family.id] : null;
  }

  TileArrivals newArrivals() {
    arrivals.add(new TileArrivals(space()));
    return arrivals.getLast();
  }

  /** Returns the kind of some rows, which it makes if there is none. */
  ColdKind kind(byte[] description, SavedShape saved, SavedShape.InRings own) {
    return kinds.computeIfAbsent(
        ColdKind.idOf(description),
        _ -> {
          ColdKind kind = new ColdKind(description, saved, own);
          saved
              .parts()
              .forEach(part ->
                  kindsByRule.computeIfAbsent(part.rule(), _ -> new ArrayList<>()).add(kind));
          return kind;
        });
  }

  ColdKind kindOf(TileRow row) {
    return requireNonNull(kindIfKnown(row.kind));
  }

  /** A restore forgets the kinds that have no row left. */
  @Nullable ColdKind kindIfKnown(long id) {
    lastKind = lastKind != null && lastKind.id == id ? lastKind : kinds.get(id);
    return lastKind;
  }

  Collection<ColdKind> kinds() {
    return kinds.values();
  }

  List<ColdKind> kindsOf(int rule) {
    return isUnused() || store.cutNs(rule) == RingCuts.STOPPED
        ? List.of()
        : kindsByRule.getOrDefault(rule, List.of());
  }

  boolean holdsAny(int rule) {
    for (ColdKind kind : kindsOf(rule)) {
      if (kind.rows > 0) {
        return true;
      }
    }
    return false;
  }

  /** Adds a decoded row to the sums, or with a sign of -1 takes it away. */
  void count(ColdKind kind, RowImage row, long hash, byte[] keys, int at, int sign) {
    SavedShape saved = kind.saved;
    int mask = saved.keyMask();
    long ofAllKeys =
        mask == saved.ownMask() ? hash : RowKey.hash(store.program, keys, at, mask, mask);
    for (int part = 0; part < kind.digests.length; part++) {
      SavedShape.Part each = saved.parts().get(part);
      if (store.cutNs(each.rule()) != RingCuts.STOPPED) {
        RuleVersion rule = store.program.rule(each.rule());
        int keysHash = (int) (rule.fullMask() == mask ? ofAllKeys : hash);
        kind.digests[part] += sign * saved.digest(rule, each.part(), row, keysHash);
      }
    }
    kind.rows += sign;
    codec.count(saved, row.words, sign);
  }

  /** Gives the rings a row that has been taken from its tile. */
  private void install(TileRow row, RowRing.Inflow inflow) {
    ColdKind kind = kindOf(row);
    int at = codec.read(kind.saved, row, image.words);
    count(kind, image, row.hash, row.bytes, at, -1);
    if (!installer.putIfNew(store, kind.saved, kind.own, image, row.hash, row.bytes, at, inflow)) {
      installer.addInstances(store, kind.saved, image, row.bytes, at, false);
    }
  }

  private RowTaker installing(RuleFamily family, RowRing.Inflow inflow) {
    return new RowTaker() {
      @Override
      public void take(TileRow row) {
        install(row, inflow);
      }

      @Override
      public void expect(long[] hashes, int count) {
        for (int i = 0; i < count; i++) {
          hashes[i] ^= family.salt;
        }
        store.fetcher.fetchBuckets(hashes, count);
      }
    };
  }

  /**
   * Recalls the rows for some keys. Each call of the lister's argument names some, by their rows'
   * hashes.
   */
  void recall(Consumer<RingStore.KeyRun> lister) {
    Map<RuleFamily, TileSet.Wanted> wanted = new LinkedHashMap<>();
    lister.accept((family, hashes, from, to) -> {
      TileSet set = setIfAny(family);
      if (set != null && !set.isEmpty()) {
        wanted.computeIfAbsent(family, _ -> set.want()).withHashes(hashes, from, to, family.salt);
      }
    });
    wanted.forEach((family, rows) -> rows.take(installing(family, RowRing.Inflow.WANTED)));
  }

  /** See {@link TileSet#takeDue}. Other rules' rows that are due by then may come too. */
  long recallDue(int rule, long leastNs, long untilNs, int mostRows) {
    TileSet set = holdsAny(rule) ? setIfAny(store.families().of(rule)) : null;
    return set == null
        ? Long.MAX_VALUE
        : set.takeDue(
            store.families().member(rule),
            leastNs,
            untilNs,
            mostRows,
            row -> install(row, RowRing.Inflow.DUE));
  }

  /**
   * Recalls the rows in which some members have a parent's child. It leaves the parent's other
   * rows, or they could go back and forth while a large parent is handed over.
   *
   * @return false if it stopped after about {@code mostRows}
   */
  boolean recallChildren(RuleFamily family, long members, Binding parent, int mostRows) {
    TileSet set = setIfAny(family);
    if (set == null || set.isEmpty()) {
      return true;
    }
    Set<ColdKind> wanted = new LinkedHashSet<>();
    for (long rest = members; rest != 0; rest &= rest - 1) {
      wanted.addAll(kindsOf(family.rule(Long.numberOfTrailingZeros(rest)).index()));
    }
    int[] parents =
        requireNonNull(
            parents(wanted, parent), "an event's mask is one of its rules' parent masks");
    return set.takeChildren(parents, mostRows, installing(family, RowRing.Inflow.WANTED));
  }

  /** Returns the hashes of a parent's lists for some kinds, or null if its mask has no lists. */
  int @Nullable [] parents(Collection<ColdKind> some, Binding parent) {
    int mask = parent.mask();
    List<ColdKind> used = some.stream().filter(kind -> kind.rows > 0).toList();
    if (!used.stream()
        .allMatch(kind -> Arrays.stream(kind.parentMasks).anyMatch(each -> each == mask))) {
      return null;
    }
    long hash = RowKey.hash(store.program, parent.keys(), 0, mask, mask);
    return used.stream().mapToInt(kind -> kind.parent(mask, hash)).toArray();
  }

  /** Lets the sets take in what other threads have done, and drops some rows of stopped rules. */
  void tidy() {
    if (isUnused()) {
      return;
    }
    tidySets();
    if (store.pages.nowNs >= nextScrubNs) {
      nextScrubNs = Times.plus(store.pages.nowNs, SCRUB_PERIOD_NS);
      scrubHand = (scrubHand + 1) % sets.size();
      sets.get(scrubHand).scrubNext();
    }
    for (ColdKind kind : kinds.values()) {
      if (kind.rows > 0 && isSpent(kind.id)) {
        set(kind.family()).takeSomeOf(this::isSpent, row -> install(row, RowRing.Inflow.WANTED));
        break;
      }
    }
  }

  void tidySets() {
    sets.forEach(TileSet::tidy);
  }

  private boolean isSpent(long id) {
    ColdKind kind = kindIfKnown(id);
    return kind != null
        && kind.saved.parts().stream()
            .anyMatch(part -> store.cutNs(part.rule()) == RingCuts.STOPPED);
  }

  long offHeapBytes() {
    return space == null ? 0 : space.offHeapBytes();
  }

  long heapBytes() {
    return space == null ? 0 : space.heapBytes() + codec.heapBytes();
  }

  long fileBytes() {
    return space == null ? 0 : space.fileBytes();
  }

  void close() {
    arrivals.forEach(TileArrivals::close);
    sets.forEach(TileSet::close);
  }
}
