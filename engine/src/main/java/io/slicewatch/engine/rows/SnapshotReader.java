package io.slicewatch.engine.rows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows of snapshots to an engine, as if events had just made them. Indexes, lists and
 * timers are rebuilt on the way. A parent's row that several snapshots share is added once.
 */
final class SnapshotReader implements Restore {
  private final RowEngine engine;
  private final Spiller spiller;
  private final List<PositionRange> ranges = new ArrayList<>();
  private final Row row = new Row();
  private final Frame frame = new Frame();
  private final BoundKeys keys = new BoundKeys();

  /** Null between snapshots. */
  private @Nullable RowCodec codec;

  private int chunks;
  private long rows;

  SnapshotReader(RowEngine engine, Spiller spiller) {
    this.engine = engine;
    this.spiller = spiller;
  }

  @Override
  public void add(byte[] chunk) {
    engine.requireOpen();
    ByteReader in = Chunks.open(chunk);
    int kind = in.readByte();
    int number = in.readCount();
    if (number != chunks++) {
      throw new IllegalArgumentException(
          "chunk %d of a snapshot came in place of chunk %d".formatted(number, chunks - 1));
    }
    if (codec == null) {
      readHead(in);
    } else if (kind == Chunks.ROWS) {
      while (in.hasMore()) {
        readRun(in, codec);
      }
    } else if (in.readVarint() == rows) {
      codec = null;
      chunks = 0;
    } else {
      throw new IllegalArgumentException("a snapshot has chunks of another one");
    }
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
        engine.restored();
        return;
      }
      next = range.contains(next) ? range.last() + 1 : next;
    }
    throw new IllegalArgumentException("snapshots of " + ranges + " do not cover " + wanted);
  }

  private void readHead(ByteReader in) {
    if (in.readLong() != engine.program().seed()) {
      throw new IllegalArgumentException("a snapshot is from another cluster");
    }
    ranges.add(new PositionRange(in.readLong(), in.readLong()));
    engine.readHead(in, ranges.size() == 1);
    codec = new RowCodec(engine.sources());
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
    while (rowCodec.read(in, table.run.rule, row, frame)) {
      in.skip(keys.view(in.array(), in.position(), table.mask, program) - in.position());
      rows++;
      if (table.overlaps(engine.range(), keys)
          && (ranges.size() == 1 || table.find(keys) == RowStore.NONE)) {
        table.insert(keys, row, frame);
        spiller.relieve();
      }
    }
  }
}
