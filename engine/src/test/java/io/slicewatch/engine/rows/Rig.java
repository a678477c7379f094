package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.memory.HeapColdStore;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.rings.TierShuffler;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One engine, fed with readable events, and the verdicts that it has reached. */
final class Rig implements AutoCloseable {
  static final long SECOND = 1_000_000_000L;

  final Engine engine;
  final List<Verdict> verdicts = new ArrayList<>();

  /** The sink overflows with this many verdicts. */
  int room = Integer.MAX_VALUE;

  /** Moves instances to the rings and back, if the engine has any. */
  @Nullable TierShuffler shuffler;

  private final Sources sources = new Sources();
  private final EventBlock block = new EventBlock(100);
  private long sequence;

  Rig(String rules) {
    this(Program.of(RuleSet.compile(rules)), PositionRange.ALL, RowEngine.FAMILY_SIZE);
  }

  Rig(Program program, PositionRange range, int familySize) {
    VerdictSink sink =
        new VerdictSink() {
          @Override
          public void accept(Verdict verdict) {
            verdicts.add(verdict);
          }

          @Override
          public boolean isOverflowing() {
            return verdicts.size() >= room;
          }
        };
    engine = new RowEngine(program, range, sources, sink, familySize);
  }

  /** Gives the engine a store on the heap, and a limit. */
  Rig limitMemory(long bytes) {
    return limitMemory(new MemoryBudget(bytes));
  }

  Rig limitMemory(MemoryBudget budget) {
    engine.limitMemory(budget, HeapColdStore::new);
    return this;
  }

  /**
   * Makes the engine spill every page at every chance, as if other engines had used up the budget.
   */
  Rig exhaustMemory() {
    return limitMemory(exhaustedBudget());
  }

  static MemoryBudget exhaustedBudget() {
    MemoryBudget budget = new MemoryBudget(0);
    budget.add(1L << 40, 1L << 40);
    return budget;
  }

  /** Queues an event from the source "app". The fields are names and values in turn. */
  void emit(long timeNs, String type, Object... fields) {
    Map<String, Object> byName = new HashMap<>();
    for (int i = 0; i < fields.length; i += 2) {
      byName.put((String) fields[i], fields[i + 1]);
    }
    emit(TraceEvent.of(type, "app", timeNs, byName), sequence++);
  }

  void emit(TraceEvent event, long number) {
    for (RoutedType type : engine.program().typesNamed(event.type())) {
      byte[] fields = event.encode(type.schema(), false);
      block.add(type.index(), event.timeNs(), sources.intern(event.source(), 0), number, fields, 0);
      if (block.isFull()) {
        flush();
      }
    }
  }

  void flush() {
    if (shuffler != null && block.size() > 0) {
      shuffler.beforeEvents(block, allRules());
      beforeTimers(block.timeNs(block.size() - 1));
    }
    engine.apply(block, allRules());
    block.clear();
  }

  void advance(long timeNs) {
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

  void shuffle() {
    for (int rule = 0; shuffler != null && rule < engine.program().rules().size(); rule++) {
      shuffler.atCut(rule, (_, _) -> true);
    }
  }

  void setProgram(Program program) {
    flush();
    engine.setProgram(program);
  }

  /** Returns each verdict as its binding's keys, its time in seconds and its message. */
  List<String> summaries() {
    return verdicts.stream()
        .map(each -> each.binding().values() + " " + each.timeNs() / SECOND + " " + each.message())
        .toList();
  }

  /** Describes every instance fully, in a fixed order. */
  List<String> instances() {
    List<String> all = new ArrayList<>();
    for (int rule = 0; rule < engine.program().rules().size(); rule++) {
      engine.forEachContaining(rule, Binding.EMPTY, instance -> all.add(describe(instance)));
    }
    return all.stream().sorted().toList();
  }

  List<Long> digests() {
    return allRules().stream().mapToObj(engine::digest).toList();
  }

  List<byte[]> snapshot() {
    return drain(engine.snapshot(engine.range()));
  }

  Rig restore(List<byte[]> chunks) {
    Restore restore = engine.restore();
    chunks.forEach(restore::add);
    restore.finish();
    return this;
  }

  static List<byte[]> drain(Snapshot snapshot) {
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
