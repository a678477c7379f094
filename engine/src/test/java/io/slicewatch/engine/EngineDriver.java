package io.slicewatch.engine;

import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.TileFolder;
import io.slicewatch.engine.rings.TierShuffler;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.RowEngine;
import io.slicewatch.engine.rows.SnapshotCheck;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one engine for a test. It encodes readable events, applies them in blocks, and takes and
 * restores snapshots. To send events through a shard's inbox instead, add an {@link InboxFeed}.
 */
public final class EngineDriver implements AutoCloseable {
  public static final long SECOND = 1_000_000_000L;

  private static final int BLOCK_EVENTS = 100;

  public final Engine engine;

  /** What the engine has reported, unless the driver was given a sink. */
  public final List<Verdict> verdicts = new ArrayList<>();

  /** The sink overflows with this many verdicts. */
  public int room = Integer.MAX_VALUE;

  /** That of the sources of the next events. */
  long incarnation;

  /** Moves instances to the rings and back, if the engine has any. */
  public @Nullable TierShuffler shuffler;

  private final Sources sources;
  private final EventBlock block;
  private long sequence;

  public EngineDriver(String rules) {
    this(Program.of(RuleSet.compile(rules)), PositionRange.ALL, RowEngine.FAMILY_SIZE);
  }

  public EngineDriver(Program program, PositionRange range, int familySize) {
    this(program, range, familySize, new Sources(), BLOCK_EVENTS, null);
  }

  public EngineDriver(Program program, PositionRange range, VerdictSink sink) {
    this(program, range, RowEngine.FAMILY_SIZE, new Sources(), BLOCK_EVENTS, sink);
  }

  EngineDriver(
      Program program,
      PositionRange range,
      int familySize,
      Sources sources,
      int blockEvents,
      @Nullable VerdictSink sink) {
    this.sources = sources;
    this.block = new EventBlock(blockEvents);
    this.engine =
        new RowEngine(program, range, sources, sink == null ? new ListSink() : sink, familySize);
  }

  /** A sink that takes resolutions too. */
  public static VerdictSink sinkOf(Consumer<Verdict> verdicts, Consumer<Verdict> resolutions) {
    return new VerdictSink() {
      @Override
      public void accept(Verdict verdict) {
        verdicts.accept(verdict);
      }

      @Override
      public void resolved(Verdict resolution) {
        resolutions.accept(resolution);
      }
    };
  }

  private final class ListSink implements VerdictSink {
    @Override
    public void accept(Verdict verdict) {
      verdicts.add(verdict);
    }

    @Override
    public boolean isOverflowing() {
      return verdicts.size() >= room;
    }
  }

  /** Gives the engine a store on the heap, and a limit. */
  public EngineDriver limitMemory(long bytes) {
    return limitMemory(new MemoryBudget(bytes));
  }

  public EngineDriver limitMemory(MemoryBudget budget) {
    return limitMemory(budget, new HeapTileFiles().newFolder());
  }

  public EngineDriver limitMemory(MemoryBudget budget, TileFolder tiles) {
    engine.limitMemory(budget, tiles);
    return this;
  }

  /**
   * Makes the engine spill every page at every chance, as if other engines had used up the budget.
   */
  public EngineDriver exhaustMemory() {
    return limitMemory(exhaustedBudget());
  }

  public static MemoryBudget exhaustedBudget() {
    MemoryBudget budget = new MemoryBudget(0);
    budget.add(1L << 40, 1L << 40);
    return budget;
  }

  /** Queues an event from the source "app". The fields are names and values in turn. */
  public void emit(long timeNs, String type, Object... fields) {
    Map<String, Object> byName = new HashMap<>();
    for (int i = 0; i < fields.length; i += 2) {
      byName.put((String) fields[i], fields[i + 1]);
    }
    emit(TraceEvent.of(type, "app", timeNs, byName), sequence++);
  }

  public void emit(TraceEvent event, long number) {
    for (RoutedType type : engine.program().typesNamed(event.type())) {
      queue(Input.Event.accepted(event, number), type);
      if (isBlockFull()) {
        flush();
      }
    }
  }

  /** Queues an event under one declaration of its type. The block must have room. */
  public void queue(Input.Event input, RoutedType type) {
    byte[] fields = input.event().encode(type.schema(), input.flags() != 0);
    int source = sources.intern(input.event().source(), incarnation);
    int index = block.add(type.index(), input.placeNs(), source, input.sequence(), fields, 0);
    if (input.flags() == EventBlock.LOST) {
      block.markLost(index);
    } else if (input.flags() == EventBlock.LATE) {
      block.markLate(index, input.event().timeNs());
    }
  }

  boolean isBlockFull() {
    return block.isFull();
  }

  public void flush() {
    if (shuffler != null && block.size() > 0) {
      shuffler.beforeEvents(block, allRules());
      beforeTimers(block.timeNs(block.size() - 1));
    }
    engine.apply(block, allRules());
    block.clear();
  }

  public void advance(long timeNs) {
    flush();
    beforeTimers(timeNs);
    engine.advance(allRules(), timeNs);
    shuffle();
  }

  private void beforeTimers(long untilNs) {
    for (int rule = 0; shuffler != null && rule < engine.program().rules().size(); rule++) {
      shuffler.beforeTimers(rule, untilNs, true);
    }
  }

  public void shuffle() {
    for (int rule = 0; shuffler != null && rule < engine.program().rules().size(); rule++) {
      shuffler.atCut(rule, (_, _) -> true);
    }
  }

  public void setProgram(Program program) {
    flush();
    engine.setProgram(program);
  }

  /** Returns each verdict as its binding's keys, its time in seconds and its message. */
  public List<String> summaries() {
    return verdicts.stream()
        .map(each -> each.binding().values() + " " + each.timeNs() / SECOND + " " + each.message())
        .toList();
  }

  /** Describes every instance fully, in a fixed order. */
  public List<String> instances() {
    List<String> all = new ArrayList<>();
    for (int rule = 0; rule < engine.program().rules().size(); rule++) {
      engine.forEachContaining(rule, Binding.EMPTY, instance -> all.add(describe(instance)));
    }
    return all.stream().sorted().toList();
  }

  public List<Long> digests() {
    return allRules().stream().mapToObj(engine::digest).toList();
  }

  /** Takes a snapshot, and checks it as a checkpoint is checked. */
  public List<byte[]> snapshot() {
    try (SnapshotCheck check = engine.newCheck()) {
      List<byte[]> chunks = snapshot(engine.range());
      chunks.forEach(check::add);
      check.finish();
      return chunks;
    }
  }

  public List<byte[]> snapshot(PositionRange part) {
    try (Snapshot snapshot = engine.snapshot(part)) {
      return drain(snapshot);
    }
  }

  public EngineDriver restore(List<byte[]> chunks) {
    restore(engine, chunks);
    return this;
  }

  public static void restore(Engine engine, List<byte[]> chunks) {
    Restore restore = engine.restore();
    chunks.forEach(restore::add);
    restore.finish();
  }

  public static List<byte[]> drain(Snapshot snapshot) {
    List<byte[]> chunks = new ArrayList<>();
    for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
      chunks.add(chunk);
    }
    return chunks;
  }

  @Override
  public void close() {
    engine.close();
  }

  private BitSet allRules() {
    BitSet rules = new BitSet();
    rules.set(0, engine.program().rules().size());
    return rules;
  }

  private static String describe(Instance instance) {
    return List.of(
            instance.rule(),
            instance.binding(),
            instance.stateName(),
            instance.variables(),
            instance.deadlineNs(),
            instance.overflowed(),
            instance.evidence())
        .toString();
  }
}
