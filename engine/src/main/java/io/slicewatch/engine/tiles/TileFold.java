package io.slicewatch.engine.tiles;

import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.TileFolder;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the rows that are left in some layers as one layer, on another thread. That bounds the
 * tiles that a key must ask, and frees the room of the rows that have left.
 *
 * <p>Each step makes one tile, of one stretch of hashes. Rows move to it only when the engine's
 * thread takes it in, so the tiles are right between any two steps.
 *
 * <p>A large fold would take a core for minutes, on both twins at once. So after its first few
 * steps it goes only as far as it is {@linkplain #allow allowed}.
 */
final class TileFold {
  /** So many layers of about one size are folded. */
  static final int LAYERS = 8;

  static final int FIRST_STEPS = 2 * LAYERS;

  /** A tile and the rows that had left it when the fold began. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Input(Tile tile, long firstHash, int rows, long[] gone) {}

  /**
   * A step's tile, if it had any rows.
   *
   * @param origins for each row of its batch, the index of its input above its number there
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Output(TileWriter.@Nullable Written written, long[] origins) {}

  private record Step(long name, long lastHash, TileJob<Output> job) {}

  private final TileFolder folder;
  private final MemoryBudget budget;
  private final List<Input> inputs;
  private final long layer;
  private final List<Step> steps = new ArrayList<>();

  /** The steps before this have been taken in, and those before {@link #started} given to run. */
  private int next;

  private int started;
  private double allowed = FIRST_STEPS;

  /** How many inputs have been released, which they are in order of their last hashes. */
  private int released;

  private boolean hasFailed;

  TileFold(TileSpace space, List<Tile> tiles, long layer) {
    this.folder = space.folder;
    this.budget = space.budget;
    this.layer = layer;
    this.inputs =
        tiles.stream()
            .sorted(Comparator.comparing(Tile::lastHash, Long::compareUnsigned))
            .map(tile -> new Input(tile.retain(), tile.firstHash, tile.rows, tile.goneNow()))
            .toList();
    long total = tiles.stream().mapToLong(Tile::liveBytes).sum();
    long count = Math.max(1, Math.ceilDiv(total, budget.bytesInATile()));
    long end = inputs.getLast().tile.lastHash();
    long first = 0;
    for (long step = 1; steps.isEmpty() || steps.getLast().lastHash != end; step++) {
      long from = first;
      long last = step >= count ? end : hashAfter((double) total * step / count, from, end);
      long name = folder.newName();
      steps.add(new Step(name, last, new TileJob<>(() -> write(name, from, last))));
      first = last + 1;
    }
    allow(0);
  }

  /** Lets so many more steps run. They start once the earlier ones have been taken in. */
  void allow(double moreSteps) {
    allowed = Math.min(steps.size(), allowed + moreSteps);
    if (!hasFailed && next == started && started < (int) allowed) {
      started = (int) allowed;
      run(next, started);
    }
  }

  /** Returns the least hash of a stretch by which the inputs have about so many bytes. */
  private long hashAfter(double bytes, long first, long last) {
    long low = first;
    for (long high = last; low != high; ) {
      long middle = low + ((high - low) >>> 1);
      if (inputs.stream().mapToDouble(input -> bytesUpTo(input, middle)).sum() >= bytes) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static double bytesUpTo(Input input, long hash) {
    Tile tile = input.tile;
    if (Long.compareUnsigned(hash, input.firstHash) < 0) {
      return 0;
    }
    double span = (double) ((tile.lastHash() - input.firstHash) >>> 1) + 1;
    return tile.liveBytes() * Math.min(1, ((double) ((hash - input.firstHash) >>> 1) + 1) / span);
  }

  /** Each step joins the back of the queue, so that rows which wait for a tile do not wait long. */
  private void run(int index, int end) {
    folder.files.inBackground(() -> {
      TileJob<Output> job = steps.get(index).job;
      try {
        job.run();
      } finally {
        Reference.reachabilityFence(inputs);
      }
      if (job.hasSucceeded() && index + 1 < end) {
        run(index + 1, end);
      }
    });
  }

  private @Nullable Output write(long name, long first, long last) {
    TileBatch batch = new TileBatch(budget, expectedBytes(first, last));
    LongStream.Builder origins = LongStream.builder();
    for (int i = 0; i < inputs.size(); i++) {
      Input input = inputs.get(i);
      TileFile file = input.tile.file;
      TileIndex index = file.rows;
      if (Long.compareUnsigned(first, index.last) <= 0
          && Long.compareUnsigned(index.first, last) <= 0) {
        long origin = (long) i << Integer.SIZE;
        file.timeLists.forEach(list -> batch.listBy(list.field()));
        int fromBlock = index.spans(first) ? index.blockOf(first) : 0;
        int toBlock = index.spans(last) ? index.blockOf(last) + 1 : index.blocks;
        file.scan(
            index,
            fromBlock,
            toBlock,
            (number, row) -> {
              if (Long.compareUnsigned(row.hash - first, last - first) <= 0
                  && !Tile.isGone(input.gone, number)) {
                batch.add(row);
                origins.add(origin | number);
              }
            });
      }
    }

    TileWriter.Written written =
        batch.count() == 0 ? null : TileWriter.write(folder.files, name, batch);
    batch.recycle();
    return written == null && batch.count() > 0
        ? null
        : new Output(written, origins.build().toArray());
  }

  /** Errs on the high side, since growing would double the batch's array. */
  private int expectedBytes(long first, long last) {
    double bytes = 0;
    for (Input input : inputs) {
      TileFile file = input.tile.file;
      TileIndex index = file.rows;
      if (Long.compareUnsigned(first, index.last) <= 0
          && Long.compareUnsigned(index.first, last) <= 0) {
        int from = index.spans(first) ? index.blockOf(first) : 0;
        int to = index.spans(last) ? index.blockOf(last) + 1 : index.blocks;
        bytes +=
            Math.min(1.0, (double) input.rows / index.rows * 1.05)
                * (index.offset(to) - index.offset(from));
      }
    }
    return (int) bytes + 64;
  }

  /** Takes in the steps that are done, and gives each new tile to a taker. Returns how many. */
  int takeIn(Consumer<Tile> taker) {
    int before = next;
    while (!isOver() && steps.get(next).job.isDone()) {
      Step step = steps.get(next);
      Output output = step.job.finish();
      if (output == null) {
        hasFailed = true;
        break;
      }
      next++;
      if (output.written == null) {
        folder.release(step.name);
      } else {
        taker.accept(move(output.written, output.origins));
      }
      pass(step.lastHash);
    }
    return next - before;
  }

  private Tile move(TileWriter.Written written, long[] origins) {
    Tile tile = new Tile(folder, written.file());
    tile.layer = layer;
    for (int i = 0; i < origins.length; i++) {
      if (!inputs.get((int) (origins[i] >>> Integer.SIZE)).tile.remove((int) origins[i])) {
        tile.remove(written.numbers()[i]);
      }
    }
    return tile;
  }

  /** Later steps read no input that ends by a hash, and keys up to it need ask none. */
  private void pass(long hash) {
    while (released < inputs.size()
        && Long.compareUnsigned(inputs.get(released).tile.lastHash(), hash) <= 0) {
      inputs.get(released++).tile.release();
    }
    for (Input input : inputs.subList(released, inputs.size())) {
      if (Long.compareUnsigned(input.tile.firstHash, hash) <= 0) {
        input.tile.firstHash = hash + 1;
      }
    }
  }

  boolean isOver() {
    return hasFailed || next == steps.size();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  boolean involves(Tile tile) {
    return tile.layer == layer || inputs.stream().anyMatch(input -> input.tile.layer == tile.layer);
  }

  void close() {
    boolean isAtRest = true;
    for (Step step : steps.subList(next, steps.size()).reversed()) {
      isAtRest &= step.job.cancel(folder, step.name);
    }
    for (Input input : inputs.subList(released, inputs.size())) {
      if (isAtRest) {
        input.tile.release();
      } else {
        input.tile.abandon();
      }
    }
  }
}
