package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.engine.NewerFormatException;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.rows.Engine;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds an engine from the chunks of a {@link StateWriter}. It throws {@link
 * IllegalArgumentException} if they are of no use, and the caller then closes it.
 */
final class StateReader {
  /**
   * An engine, and the offsets from which the lanes must be read to go on with it.
   *
   * @param upgrade see {@link StateHeader}
   */
  record Part(
      Engine engine,
      Map<Integer, Long> offsets,
      long upgrade,
      Map<Integer, LaneFrontier> frontiers) {
    Part(Engine engine, Map<Integer, Long> offsets) {
      this(engine, offsets, 0, Map.of());
    }
  }

  /** The state is from a change that this node has not heard of, so it may be of use later. */
  static final class TooNewException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    TooNewException(int change) {
      super("it follows change " + change + ", which this node does not know to be in force");
    }
  }

  private final ShardSite site;
  private final Engine engine;
  private final Restore restore;
  private final int change;
  private @Nullable StateHeader header;
  private int verdictBatches;

  StateReader(ShardSite site, PositionRange range) {
    this.site = site;
    this.change = site.change();
    this.engine = site.newEngine(range);
    this.restore = engine.restore();
  }

  void add(byte[] chunk) {
    if (header == null) {
      header = check(Codec.decode(chunk, StateHeader.class));
    } else if (verdictBatches < header.verdictBatches()) {
      verdictBatches++;
      site.restoreUnpublished(chunk);
    } else {
      restore.add(chunk);
    }
  }

  private StateHeader check(StateHeader read) {
    if (read.version() > StateHeader.VERSION) {
      throw new NewerFormatException("a checkpoint", read.version());
    }
    if (read.version() != StateHeader.VERSION) {
      throw new IllegalArgumentException("it has format version " + read.version());
    }
    if (!new PositionRange(read.firstPosition(), read.lastPosition()).contains(engine.range())) {
      throw new IllegalArgumentException("it is of another range");
    }
    if (read.change() > change) {
      throw new TooNewException(read.change());
    }
    if (!site.canReadFrom(read.offsets())) {
      throw new IllegalArgumentException("the lanes no longer reach back to it");
    }
    return read;
  }

  /** About how much input the copy has had since this state was saved; 0 before the first chunk. */
  double bytesToReplay() {
    return header == null
        ? 0
        : (site.services.clock().nowNs() - header.leastCutNs())
            / 1e9
            * header.inputBytesPerSecond();
  }

  long tileBytes() {
    return header == null ? 0 : header.tileBytes();
  }

  /** Where the lanes must be read from, once the first chunk has said so. */
  Map<Integer, Long> offsets() {
    return header == null ? Map.of() : header.offsets();
  }

  /** Whether a lane has lost entries that this state has not had. */
  boolean lacksLostEntries() {
    return site.map().lanes().stream()
        .anyMatch(lane -> {
          Loss loss = lane.open().loss();
          return loss != null && offsets().getOrDefault(lane.id(), 0L) < loss.endOffset();
        });
  }

  /** See {@link Restore#isOfOlderFormat}. */
  boolean isOfOlderFormat() {
    return restore.isOfOlderFormat();
  }

  Part finish() {
    if (header == null) {
      throw new IllegalArgumentException("it is empty");
    }
    restore.finish();
    // A copy that goes back and forth upgrades more than once, so each time gets a new name.
    long upgrade =
        isOfOlderFormat() || header.writersLevel() != Release.highestLevel()
            ? site.context.random().nextLong(1, 1L << TwinDigests.UPGRADE_BITS)
            : header.upgrade();
    return new Part(
        engine,
        header.offsets(),
        upgrade,
        Objects.requireNonNullElse(header.frontiers(), Map.of()));
  }

  /** Gives up before {@link #finish} has returned. */
  void close() {
    engine.close();
  }
}
