package io.slicewatch.engine.rows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.rings.ColdPieces;
import io.slicewatch.engine.rings.ColdRestore;
import io.slicewatch.engine.rings.ColdTally;
import io.slicewatch.engine.rings.RingPieces;
import io.slicewatch.engine.rings.RingRestore;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.RingTally;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows of snapshots to an engine, as if events had just made them. Indexes, lists and
 * timers are rebuilt on the way. A parent's row that several snapshots share is added once.
 */
final class SnapshotReader implements Restore {
  private static final int BATCH_ROWS = 64;

  private final RowEngine engine;
  private final Spiller spiller;
  private final RingBridge bridge;
  private final long @Nullable [] tally;
  private final List<PositionRange> ranges = new ArrayList<>();
  private ByteWriter gaps = new ByteWriter(0);
  private final Row row = new Row();
  private final Frame frame = new Frame();

  /** Rows that are stored, and wait to be linked together so that their cache misses overlap. */
  private final int[] pendingRefs = new int[BATCH_ROWS];

  private final BoundKeys[] pendingKeys = new BoundKeys[BATCH_ROWS];
  private int pending;

  /** Null between snapshots. */
  private @Nullable RowCodec codec;

  private @Nullable RingPieces rings;
  private @Nullable ColdPieces tiles;

  private boolean overlapping;
  private boolean isOfOlderFormat;
  private int chunks;
  private long rows;

  /** If there is a {@code tally}, each instance is only added to its rule's digest there. */
  SnapshotReader(RowEngine engine, Spiller spiller, RingBridge bridge, long @Nullable [] tally) {
    this.tally = tally;
    this.bridge = bridge;
    this.engine = engine;
    this.spiller = spiller;
    Arrays.setAll(pendingKeys, _ -> new BoundKeys());
  }

  @Override
  public void add(byte[] chunk) {
    engine.requireOpen();
    try {
      read(chunk);
    } catch (IndexOutOfBoundsException | NegativeArraySizeException e) {
      throw new IllegalArgumentException("a snapshot does not decode: " + e.getMessage(), e);
    }
  }

  private void read(byte[] chunk) {
    ByteReader in = Chunks.open(chunk);
    int kind = in.readByte();
    int number = in.readCount();
    if (number != chunks++) {
      throw new IllegalArgumentException(
          "chunk %d of a snapshot came in place of chunk %d".formatted(number, chunks - 1));
    }
    if (codec == null) {
      readHead(in, Chunks.version(chunk));
    } else if (kind == Chunks.GAPS) {
      int length = in.readCount();
      gaps.writeRaw(in.array(), in.skip(length), length);
    } else if (kind == Chunks.DOUBTS) {
      engine.gaps().restoreEntries(in.readBytes(), this::isNew);
      spiller.relieveAfterEntries();
    } else if (kind == Chunks.RACES) {
      engine.races().restoreEntries(in.readBytes());
      spiller.relieveAfterEntries();
    } else if (kind == Chunks.WINDOWS) {
      engine.windows().restoreEntries(in.readBytes());
      spiller.relieveAfterEntries();
    } else if (kind == Chunks.LOOKUPS) {
      engine.lookups().restoreEntries(in.readBytes());
      spiller.relieveAfterEntries();
    } else if (kind == Chunks.ROWS) {
      while (in.hasMore()) {
        readRun(in, codec);
      }
    } else if (kind == Chunks.RINGS && rings != null) {
      rings.read(in);
      tidyRings();
    } else if (kind == Chunks.TILES) {
      tiles = tiles != null ? tiles : startTiles();
      tiles.read(in);
      tidyRings();
    } else if (in.readVarint() == rows) {
      if (tiles != null) {
        tiles.finish();
        tiles = null;
      }
      engine.restoreDoubts(gaps.toArray(), Chunks.version(chunk), ranges.getLast());
      gaps = new ByteWriter(0);
      codec = null;
      chunks = 0;
    } else {
      throw new IllegalArgumentException("a snapshot has chunks of another one");
    }
  }

  private ColdPieces startTiles() {
    RingStore store = engine.rings();
    if (tally != null) {
      return new ColdTally(engine, tally);
    } else if (store == null) {
      throw new IllegalArgumentException("only an engine with rings can take tiles");
    }
    return new ColdRestore(store, ranges.getLast(), overlapping);
  }

  private void tidyRings() {
    RingStore store = engine.rings();
    if (store != null) {
      store.tidyInRestore();
      spiller.relieveInRestore();
    }
  }

  /** Whether a position is the engine's, and the present snapshot is the first to have it. */
  private boolean isNew(long position) {
    return engine.range().contains(position)
        && ranges.getLast().contains(position)
        && ranges.stream().filter(range -> range.contains(position)).count() == 1;
  }

  @Override
  public void finish() {
    if (codec != null) {
      throw new IllegalArgumentException("a snapshot lacks its end");
    }
    ranges.sort(Comparator.naturalOrder());
    PositionRange wanted = engine.range();
    long next = wanted.first();
    for (PositionRange range : ranges) {
      if (range.contains(next) && range.contains(wanted.last())) {
        engine.stats().forEach(this::countAsOpened);
        engine.restored();
        return;
      }
      next = range.contains(next) ? range.last() + 1 : next;
    }
    throw new IllegalArgumentException("snapshots of " + ranges + " do not cover " + wanted);
  }

  @Override
  public boolean isOfOlderFormat() {
    return isOfOlderFormat;
  }

  private void readHead(ByteReader in, int version) {
    if (in.readLong() != engine.program().seed()) {
      throw new IllegalArgumentException("a snapshot is from another cluster");
    }
    PositionRange range = new PositionRange(in.readLong(), in.readLong());
    overlapping = ranges.stream().anyMatch(range::overlaps);
    ranges.add(range);
    engine.cuts().restore(in, ranges.size() == 1, version);
    codec = new RowCodec(engine.sources(), version);
    rings =
        tally != null
            ? new RingTally(engine, tally)
            : new RingRestore(engine, engine.rings(), bridge, range, overlapping);
    isOfOlderFormat |= version < Chunks.VERSION;
    rows = 0;
  }

  private void readRun(ByteReader in, RowCodec rowCodec) {
    Program program = engine.program();
    int rule = in.readCount();
    long key = in.readLong();
    if (rule >= program.rules().size() || program.rule(rule).key() != key) {
      throw new IllegalArgumentException("a snapshot has rows of a rule that the program lacks");
    }
    Table table = engine.run(rule).tables[in.readCount()];
    rowCodec.readWidths(in, table.run.rule);
    // A row at one position is in two snapshots only if their ranges overlap.
    boolean mayRepeat =
        ranges.size() > 1 && (overlapping || table.run.rule.layout().openBits(table.mask) != 0);
    while (rowCodec.read(in, table.run.rule, row, frame)) {
      BoundKeys keys = pendingKeys[pending];
      in.skip(keys.view(in.array(), in.position(), table.mask, program) - in.position());
      rows++;
      if (tally != null) {
        tally[rule] += table.layout.weight(frame, keys.hash) * row.digestFactor();
      } else if (table.overlaps(engine.range(), keys) && !(mayRepeat && isKnown(table, keys))) {
        pendingRefs[pending++] = table.append(keys, row, frame);
        if (pending == BATCH_ROWS) {
          linkPending(table);
        }
      }
    }
    linkPending(table);
  }

  private boolean isKnown(Table table, BoundKeys keys) {
    return engine.find(table.run.index, keys.toBinding(table.mask)) != null;
  }

  private void linkPending(Table table) {
    Prefetch prefetch = table.store.prefetch;
    for (int i = 0; i < pending; i++) {
      prefetch.add(table.index, pendingKeys[i].hash, Prefetch.NO_ROW);
      for (PartialIndex partial : table.partials) {
        prefetch.add(
            partial.index,
            pendingKeys[i].hash(partial.mask),
            Prefetch.withoutLinks(table.layout.shape));
      }
    }
    prefetch.fetchLookups();
    for (int i = 0; i < pending; i++) {
      table.link(pendingRefs[i], pendingKeys[i]);
    }
    pending = 0;
    spiller.relieveInRestore();
  }

  /** So that ends, which are counted by difference, start at 0. */
  private void countAsOpened(RuleStats restored) {
    RuleRun run = engine.runIfStarted(restored.rule());
    if (run != null) {
      run.opened += restored.instances();
    } else {
      Objects.requireNonNull(engine.rings())
          .reader()
          .countOpened(restored.rule(), restored.instances());
    }
  }
}
