package io.slicewatch.engine.rings;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RowShape;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.engine.tiles.TileBatch;
import io.slicewatch.engine.tiles.TileRow;
import io.slicewatch.engine.tiles.TileSet;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Sends the rings' idlest rows to tiles.
 *
 * <p>It copies some pages' rows to a batch, which another thread writes. They stay in the rings
 * meanwhile, under a claim, so one that changes is appended anew and its copy is void. That also
 * sorts a page's busy rows from its idle ones. While the disk is slow or full nothing leaves, and
 * the budget runs out, which stops the copy's input.
 *
 * <p>Pages go in order of their <em>heat</em>: how often a second one of their rows is likely to be
 * wanted. Rows go when memory is full. Long-lived ones also go once there are many, since a
 * checkpoint rewrites, and a restart reads, only what is in memory.
 *
 * <p>A rule that recalls its due rows gets all that are due in the same tiles. So the instances of
 * a rule that trails its family go without those of the members that are <em>ahead</em>, in tiles
 * that those pass over.
 */
final class RingEvictor {
  private static final long SURVEY_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);

  /** No hotter page goes unless memory is tight. */
  private static final double MOST_HEAT_WHEN_FULL = 1 / 5.0;

  /** No hotter page goes while there is room. */
  private static final double MOST_HEAT_WITH_ROOM = 1 / 600.0;

  /** A copy works well with only its hotter pages in memory. */
  private static final double LEAST_NEEDED_HEAT = 1 / 60.0;

  /** A row is taken to be wanted this often in a stretch as long as its page's age. */
  private static final double USES_IN_A_LIFE = 0.05;

  /** About how far back a mean of uses reaches. */
  private static final long MEMORY_NS = TimeUnit.SECONDS.toNanos(2);

  /** A page's uses say too little until it is this old, so it counts as no idler than its shape. */
  private static final long LEAST_AGE_NS = TimeUnit.SECONDS.toNanos(3);

  /** Rules whose cuts are no further apart go through time together. */
  private static final long IN_STEP_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long LONG_LIFE_NS = TimeUnit.MINUTES.toNanos(10);

  /** While there is room, so many long-lived rows stay though idle: about 15 MB of a checkpoint. */
  private static final long KEPT_LONG_LIVED_ROWS = 500_000;

  private static final int MOST_BATCHES = 4;

  /** A new tile is at least one part in this many of a full one. */
  private static final int MOST_PARTS_OF_A_TILE = 8;

  /** About what a row takes in a batch beyond what it takes in its page. */
  private static final int MORE_BYTES_IN_A_BATCH = 40;

  /** About what a row's entry in the index takes, less what it would take for a tile. */
  private static final int FREED_INDEX_BYTES = 9;

  /**
   * In the choice among pages, heat that has not been seen counts for this share. Ages are a weak
   * guess, and rows that are due are read hundreds at a time, while an event's row is a read.
   */
  private static final double WEIGHT_OF_FORESEEN_HEAT = 1 / 8.0;

  /**
   * Pages that can share a tile. The deadlines of the members that are ahead stay out of it. Rows
   * in use go apart from idle ones, so that their tiles soon empty and need no fold.
   */
  private record Cohort(int familyId, long ahead, boolean isInUse) {}

  /** The cost is the heat, with what is only foreseen at its lower weight. */
  private record Candidate(RingPage page, Cohort cohort, double heat, double cost) {}

  private static final class Choice {
    final List<RingPage> pages = new ArrayList<>();
    long bytes;
    long ahead;
    boolean isInUse;
  }

  /**
   * A batch on its way, and for each of its rows, its claim's index above its number in the page.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Leaving(
      TileBatch batch,
      List<RingPage.Claim> claims,
      long[] places,
      long ahead,
      TileSet.Writing writing) {}

  private final RingStore store;
  private final ColdRings cold;
  private final Deque<Leaving> leaving = new ArrayDeque<>();
  private final Map<RowRing, ColdKind> kindByRing = new HashMap<>();
  private final RowImage image = new RowImage();
  private final RowKey key = new RowKey();
  private final TileRow row = new TileRow();
  private final long[] hashes = new long[RingFetcher.MOST];

  /** Cheapest first. */
  private List<Candidate> candidates = new ArrayList<>();

  private long surveyedNs;
  private long sparableBytes;
  private long sparableRows;

  RingEvictor(RingStore store, ColdRings cold) {
    this.store = store;
    this.cold = cold;
  }

  private MemoryBudget budget() {
    return store.engine.spillSpace().budget();
  }

  /** Takes in the tiles that have been written, and starts others. */
  void tidy() {
    if (store.engine.spillSpace().tiles() == null) {
      return;
    }
    boolean isFull = budget().isFull() || store.pages.isCrowded();
    boolean isTight = budget().isTight() || store.pages.isCrowded();
    while (!leaving.isEmpty() && leaving.getFirst().writing.isDone()) {
      finish(leaving.removeFirst());
    }
    boolean hasMany = hasManyLongLivedRows();
    if (!isFull && !hasMany && !budget().isNearlyFull()) {
      sparableBytes = 0;
      sparableRows = 0;
    } else if (store.pages.nowNs - surveyedNs >= SURVEY_PERIOD_NS
        || (isTight && candidates.isEmpty())) {
      survey();
    }
    double mostHeat =
        isTight ? Double.MAX_VALUE : isFull ? mostHeatWhenFull() : MOST_HEAT_WITH_ROOM;
    int mostBatches = isTight ? MOST_BATCHES : MOST_BATCHES / 2;
    for (int left = mostBatches - leaving.size(); (isFull || hasMany) && left > 0; left--) {
      start(mostHeat, isTight);
    }
  }

  /**
   * It is the same for all of a node's engines, so one keeps its rows in use while another still
   * has idle ones.
   */
  private double mostHeatWhenFull() {
    return Math.min(MOST_HEAT_WHEN_FULL, Math.pow(LEAST_NEEDED_HEAT, 1 - budget().pressure()));
  }

  /**
   * A restore adds rows faster than they can leave, so it waits for the disk while memory is tight.
   */
  void tidyInRestore() {
    if (budget().isTight()) {
      tidy();
      if (!leaving.isEmpty()) {
        finish(leaving.removeFirst());
      }
    }
  }

  /** Returns the memory that could be freed without slowing the engine. */
  long sparableBytes() {
    return sparableBytes;
  }

  /** Returns how many rows that memory has. */
  long sparableRows() {
    return sparableRows;
  }

  /**
   * Each of a family's keys must ask its tiles, so those must make checkpoints a good deal smaller.
   */
  private boolean hasManyLongLivedRows() {
    long all = 0;
    long longLived = 0;
    for (RowRing ring : store.rings) {
      all += ring.rows;
      longLived += ring.longestTimerNs >= LONG_LIFE_NS ? ring.rows : 0;
    }
    return longLived > Math.max(KEPT_LONG_LIVED_ROWS, all / 4);
  }

  private void survey() {
    long nowNs = store.pages.nowNs;
    Map<RowShape, Double> heatByShape = surveyShapes(nowNs - surveyedNs);
    candidates = new ArrayList<>();
    sparableBytes = 0;
    sparableRows = 0;
    for (RowRing ring : store.rings) {
      long leadingNs = ring.first == null ? 0 : store.cuts.latest(ring.shape.family, -1L);
      for (RingPage page = ring.first; page != null; page = page.next) {
        long ageNs = nowNs - page.madeAtNs;
        long spanNs = Math.min(ageNs, nowNs - surveyedNs);
        page.usesPerRowAndSecond =
            blend(page.usesPerRowAndSecond, page.uses, page.rows, spanNs, ageNs);
        page.uses = 0;
        double seen =
            Math.max(
                page.usesPerRowAndSecond,
                ageNs < LEAST_AGE_NS ? heatByShape.getOrDefault(ring.shape, 0.0) : 0);
        double foreseen = USES_IN_A_LIFE / seconds(ageNs) + heatOfTimers(page);
        double heat = seen + foreseen;
        double cost = seen + WEIGHT_OF_FORESEEN_HEAT * foreseen;
        if (cost < LEAST_NEEDED_HEAT) {
          sparableBytes += page.bytes + (long) FREED_INDEX_BYTES * page.rows;
          sparableRows += page.rows;
        }
        if (page.rows > 0) {
          Cohort cohort =
              new Cohort(ring.familyId, ahead(page, leadingNs), seen >= LEAST_NEEDED_HEAT);
          candidates.add(new Candidate(page, cohort, heat, cost));
        }
      }
    }
    candidates.sort(Comparator.comparingDouble(Candidate::cost));
    surveyedNs = nowNs;
  }

  /**
   * Returns how busy each shape's rows are as a whole. Those that came back from tiles count, so a
   * shape whose rows leave too young is found out.
   */
  private Map<RowShape, Double> surveyShapes(long spanNs) {
    Map<RowShape, Long> rows = new HashMap<>();
    store.rings.forEach(ring -> rows.merge(ring.shape, ring.rows, Long::sum));
    Map<RowShape, Double> heats = new HashMap<>();
    for (RowRing ring : store.rings) {
      long uses = ring.usesOfDroppedPages;
      ring.usesOfDroppedPages = 0;
      for (RingPage page = ring.first; page != null; page = page.next) {
        uses += page.uses;
      }
      ring.usesPerRowOfShape =
          blend(ring.usesPerRowOfShape, uses, rows.getOrDefault(ring.shape, 0L), spanNs, MEMORY_NS);
      heats.merge(ring.shape, ring.usesPerRowOfShape, Double::sum);
    }
    return heats;
  }

  /** Moves a mean of uses for each row and second, which has an age, by what a span has had. */
  private static double blend(double mean, long uses, long rows, long spanNs, long ageNs) {
    double seconds = seconds(Math.max(spanNs, Math.min(ageNs, MEMORY_NS)));
    return mean + ((double) uses / Math.max(1, rows) - mean * spanNs / 1e9) / seconds;
  }

  private static double seconds(long spanNs) {
    return Math.max(spanNs, 1_000_000) / 1e9;
  }

  /** A row must come back for its next deadline. */
  private double heatOfTimers(RingPage page) {
    long leftNs = Timer.NEVER;
    for (RingPart part : page.ring.parts) {
      if (!part.isSpent(page)) {
        leftNs = Math.min(leftNs, part.lastDeadlineNs(page) - Math.max(0, part.cutNs()));
      }
    }
    return 1 / seconds(leftNs);
  }

  /**
   * Returns the members that are ahead of the last rule whose deadlines in a page the family's
   * leading cut has passed, or 0 if there is no such rule.
   */
  private long ahead(RingPage page, long leadingNs) {
    long inStepNs = leadingNs;
    for (RingPart part : page.ring.parts) {
      if (!part.isSpent(page) && part.firstDeadlineNs(page) <= leadingNs) {
        inStepNs = Math.min(inStepNs, Times.plus(part.cutNs(), IN_STEP_NS));
      }
    }
    return inStepNs == leadingNs ? 0 : store.cuts.beyond(page.ring.shape.family, inStepNs);
  }

  /** Starts a batch of the coolest page, and of the next of its cohort. */
  private void start(double mostHeat, boolean isTight) {
    candidates.removeIf(
        each -> each.page.isDropped || each.page.isLeaving || (each.page.isClaimed() && !isTight));
    Choice choice = choosePages(mostHeat, isTight);
    List<RingPage> pages = choice.pages;
    if (pages.isEmpty()) {
      candidates.clear();
      return;
    }
    RuleFamily family = pages.getFirst().ring.shape.family;
    TileSet set = cold.set(family);
    if (!set.mayWrite() || !budget().startBatch()) {
      return;
    }
    List<RingPage.Claim> claims = new ArrayList<>();
    long bytes = 0;
    for (RingPage page : pages) {
      page.isLeaving = true;
      claims.add(page.claim());
      bytes += batchBytes(page);
    }
    candidates.removeIf(each -> each.page.isLeaving);
    TileBatch batch = new TileBatch(budget(), (int) bytes);
    batch.isInUse = choice.isInUse;
    LongStream.Builder places = LongStream.builder();
    long cutNs = store.cuts.latest(family, ~choice.ahead);
    for (int i = 0; i < claims.size(); i++) {
      RingPage page = claims.get(i).page;
      for (int number = 0; number < page.count; number++) {
        if (!RowRing.hasEnded(page.address(number))
            && copy(page, number, choice.ahead, cutNs, batch)) {
          places.add((long) i << Integer.SIZE | number);
        }
      }
    }
    if (batch.count() > 0) {
      cold.kinds().forEach(kind -> kind.entryTimes.forEach(batch::listBy));
      leaving.add(
          new Leaving(batch, claims, places.build().toArray(), choice.ahead, set.write(batch)));
    } else {
      batch.recycle();
      release(claims);
    }
  }

  /**
   * Returns the pages for a tile, which are of the cohort that has most among the cheapest few
   * tiles' worth. Every key must ask each new tile, so very few pages wait for more, unless memory
   * is tight.
   */
  private Choice choosePages(double mostHeat, boolean isTight) {
    long tileBytes = budget().bytesInATile();
    double leastShare = Math.max(1.0 / MOST_PARTS_OF_A_TILE, (1 - budget().pressure()) / 2);
    long leastBytes = isTight ? 1 : (long) (leastShare * tileBytes);
    Map<Cohort, Choice> byCohort = new HashMap<>();
    Choice best = new Choice();
    long seenBytes = 0;
    for (Candidate each : candidates) {
      if (best.bytes >= (seenBytes < MOST_BATCHES * tileBytes ? tileBytes : leastBytes)) {
        break;
      } else if (each.heat <= mostHeat) {
        Choice choice = byCohort.computeIfAbsent(each.cohort, _ -> new Choice());
        choice.ahead = each.cohort.ahead;
        choice.isInUse = each.cohort.isInUse;
        choice.pages.add(each.page);
        choice.bytes += batchBytes(each.page);
        seenBytes += batchBytes(each.page);
        best = choice.bytes > best.bytes ? choice : best;
      }
    }
    return best.bytes >= leastBytes ? best : new Choice();
  }

  private static long batchBytes(RingPage page) {
    return (long) page.rows * (page.rowBytes + MORE_BYTES_IN_A_BATCH);
  }

  /**
   * Adds a row's live instances to a batch, and tells whether it had any that may go.
   *
   * @param cutNs the latest cut of the members that are not ahead
   */
  private boolean copy(RingPage page, int number, long ahead, long cutNs, TileBatch batch) {
    RowRing ring = page.ring;
    long address = page.address(number);
    long live = ring.liveMembers(address, -1L);
    key.load(ring, address);
    long hash = key.rowHash(ring, store.program);
    if (live == 0) {
      remove(page, number, hash);
      return false;
    }
    long going = live & ~(ahead & ring.shape.timed);
    if (going == 0) {
      return false;
    }
    image.shape = ring.shape;
    ring.read(address, image.words);
    store.moves().drop(image, ring.shape.members & ~going);
    RowRing rest =
        going == ring.shape.members ? ring : store.ring(image.shape, ring.keyBytes, ring.isFar);
    ColdKind kind = kindByRing.computeIfAbsent(rest, this::kindOf);
    long dueNs = dueNs(kind.saved);
    if (dueNs <= cutNs) {
      return false;
    }
    int keysAt = rest.isWide ? 0 : RowKey.start(key.bytes, 0, ring.ownMask);
    int keysLength = RowKey.length(key.bytes, keysAt, rest.keyMask);
    int[] parents = new int[kind.parentMasks.length];
    for (int i = 0; i < parents.length; i++) {
      int mask = kind.parentMasks[i];
      parents[i] =
          kind.parent(mask, RowKey.hash(store.program, key.bytes, keysAt, rest.keyMask, mask));
    }
    int keysOffset = ColdRowCodec.keysOffset(kind.saved);
    int at =
        batch.add(hash ^ ring.shape.family.salt, kind.id, dueNs, parents, keysOffset + keysLength);
    cold.codec.write(kind.saved, image.words, batch.array(), at);
    System.arraycopy(key.bytes, keysAt, batch.array(), at + keysOffset, keysLength);
    return true;
  }

  private ColdKind kindOf(RowRing ring) {
    SavedShape saved = SavedShape.of(ring, store.program);
    ByteWriter description = new ByteWriter(64);
    saved.write(description);
    int[] sameSlots = IntStream.range(0, RuleFamily.MOST_SLOTS).toArray();
    return cold.kind(description.toArray(), saved, new SavedShape.InRings(ring.shape, sameSlots));
  }

  /** Returns when the row in {@link #image} must be back. A timer past the end of time counts. */
  private long dueNs(SavedShape saved) {
    long dueNs = TileRow.NEVER;
    for (int i = 0; i < saved.parts().size(); i++) {
      ShapePart part = saved.parts().get(i).part();
      dueNs =
          part.durationNs() == 0
              ? dueNs
              : Math.min(dueNs, Math.min(image.deadlineNs(part), TileRow.NEVER - 1));
    }
    return dueNs;
  }

  private void remove(RingPage page, int number, long hash) {
    if (page.ring.isWide) {
      key.load(page.ring, page.address(number));
    }
    store.end(page, number, key.digestHashes(page.ring, store.program, hash));
    store.relink(RingStore.indexHash(hash), RingPages.ref(page, number), 0);
    // Leaving is no use.
    page.uses--;
  }

  /**
   * The tile's sums come from its own bytes, so equal digests show that those mean what the rows
   * did.
   */
  private void finish(Leaving done) {
    RuleFamily family = done.claims.getFirst().page.ring.shape.family;
    try {
      store.ageScans.forEach(
          scan -> done.claims.forEach(claim -> scan.readBeforeLeaving(claim.page)));
      long before = digest(family);
      long cutNs = store.cuts.latest(family, ~done.ahead);
      done.writing.finish(index -> leave(done, family, cutNs, index));
      done.batch.recycle();
      if (digest(family) != before) {
        throw new IllegalStateException("instances changed on their way to a tile");
      }
    } finally {
      release(done.claims);
    }
  }

  private long digest(RuleFamily family) {
    return IntStream.range(0, family.size())
        .mapToLong(member -> store.reader().digest(family.rule(member).index()))
        .sum();
  }

  /**
   * Moves one row of a batch from the rings to its tile, unless it has changed or is due by now.
   */
  private boolean leave(Leaving done, RuleFamily family, long cutNs, int index) {
    if (index % hashes.length == 0) {
      int count = Math.min(hashes.length, done.batch.count() - index);
      for (int i = 0; i < count; i++) {
        hashes[i] = done.batch.hash(index + i) ^ family.salt;
      }
      store.fetcher.fetchBuckets(hashes, count);
    }
    RingPage page = done.claims.get((int) (done.places[index] >>> Integer.SIZE)).page;
    int number = (int) done.places[index];
    if (page.isDropped || RowRing.hasEnded(page.address(number))) {
      return false;
    }
    done.batch.read(index, row);
    ColdKind kind = cold.kindOf(row);
    int keysAt = cold.codec.read(kind.saved, row, image.words);
    if (dueNs(kind.saved) <= cutNs) {
      return false;
    }
    cold.count(kind, image, row.hash, row.bytes, keysAt, 1);
    long staying = page.ring.liveMembers(page.address(number), ~kind.own.shape().members);
    if (staying == 0) {
      remove(page, number, row.hash ^ family.salt);
    } else {
      long place = Integer.toUnsignedLong(RingPages.ref(page, number));
      store.dropParts(row.hash ^ family.salt, place, ~staying);
    }
    return true;
  }

  private void release(List<RingPage.Claim> claims) {
    for (RingPage.Claim claim : claims) {
      claim.page.isLeaving = false;
      store.pages.release(claim);
    }
    budget().endBatch();
  }

  void close() {
    for (Leaving each : leaving) {
      each.writing.cancel();
      budget().endBatch();
    }
    leaving.clear();
  }
}
