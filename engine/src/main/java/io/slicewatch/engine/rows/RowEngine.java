package io.slicewatch.engine.rows;

import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Caveats;
import io.slicewatch.engine.Chore;
import io.slicewatch.engine.DueInstance;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.OtherDoubts;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.StepDigests;
import io.slicewatch.engine.StepState;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.SpillSpace;
import io.slicewatch.engine.memory.TileFolder;
import io.slicewatch.engine.races.Races;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.engine.windows.Windows;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Timer;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The engine: keeps each rule's cut, and puts events, timers and gaps in their order for it. A rule
 * that no event has matched costs 13 bytes here and nothing anywhere else.
 */
public final class RowEngine implements Engine {
  /** How many rows must share a partial binding before they are kept in groups. */
  public static final int FAMILY_SIZE = 32;

  private final PositionRange range;
  private final Sources sources;
  private final int familySize;
  private final VerdictSink outlet;
  private final RowStore store = new RowStore();
  private final SpillSpace spillSpace = new SpillSpace(store.slabs, store.pages);
  private final Spiller spiller = new Spiller(store);
  private final RingBridge bridge = new RingBridge(this, store, spiller);
  private final RuleCuts cuts = new RuleCuts(this, store);
  private final Tidier tidier = new Tidier(store);
  private final Interruptions interruptions = new Interruptions();
  private final List<RuleRun> started = new ArrayList<>();
  private final RowInspector inspector;
  private final DueScan dueScan = new DueScan(store);
  private final VerdictQueue verdicts;
  private final Races races;
  private final Windows windows;
  private final Lookups lookups;
  private final OtherDoubts others;
  private final WatchedRules watchedRules;
  private final OldDismissals oldDismissals;
  private final Timers timers;
  private final MatchLoop loop;
  private Program program;
  private @Nullable RuleRun[] runs = {};
  private final Caveats caveats;
  private final EarlyStops earlyStops;
  private final StepDigests stepDigests;
  private boolean open = true;

  /** Use {@link Engine#create}. Tests lower {@code familySize} to reach groups with few rows. */
  public RowEngine(
      Program program, PositionRange range, Sources sources, VerdictSink sink, int familySize) {
    this.program = program;
    this.range = range;
    this.sources = sources;
    this.familySize = familySize;
    this.outlet = sink;
    this.inspector = new RowInspector(this, store);
    this.verdicts = new VerdictQueue(sink, spillSpace);
    this.earlyStops = new EarlyStops(this, verdicts);
    this.stepDigests = new StepDigests(earlyStops);
    this.caveats = new Caveats(this, stepDigests);
    this.windows = new Windows(this, this::gaps, stepDigests);
    this.races = new Races(this, windows, caveats);
    this.watchedRules = new WatchedRules(new Doubts(this, range, races));
    this.lookups = new Lookups(this, watchedRules.hooks, races, windows, stepDigests);
    this.oldDismissals = new OldDismissals(watchedRules.hooks, windows);
    this.others = new DoubtAnswers(sources, races, windows, lookups);
    store.doubtBytes =
        () -> watchedRules.hooks.bytes() + races.bytes() + windows.bytes() + lookups.bytes();
    store.unsavedBytes = () -> windows.unsavedBytes() + lookups.unsavedBytes();
    Stepper stepper =
        new Stepper(
            store,
            new Reporter(this, inspector, watchedRules, races, sink),
            spiller,
            interruptions);
    this.timers = new Timers(store, stepper, spiller, interruptions, watchedRules);
    this.loop = new MatchLoop(this, store, watchedRules, stepper, timers, interruptions);
    setProgram(program);
  }

  @Override
  public void resolved(Verdict resolution) {
    outlet.resolved(resolution);
  }

  @Override
  public Sieve useSieve() {
    store.rings = new RingStore(this, bridge);
    store.sieve = new Sieve(this, races, store.rings);
    return store.sieve;
  }

  @Override
  public @Nullable Sieve sieve() {
    return store.sieve;
  }

  @Override
  public void apply(EventBlock block, BitSet rules) {
    requireOpen();
    try {
      store.blocks++;
      loop.apply(block, 0, rules);
      if (!interruptions.isEmpty()) {
        for (int rule : interruptions.rules().stream().filter(rules::get).toArray()) {
          interruptions.postpone(
              rule, new RestOfBlock(run(rule), block, store, loop, interruptions));
        }
      }
      lookups.apply(block, rules);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public void startTurn(int steps, IntPredicate rules) {
    interruptions.startTurn(steps, rules);
    races.startTurn(steps, rules);
    verdicts.flushAll();
  }

  @Override
  public boolean hasQueuedVerdicts() {
    return !verdicts.isEmpty();
  }

  @Override
  public void charge(int rule, int steps) {
    run(rule).stepsInTurn += steps;
  }

  @Override
  public void spend(int rule, long steps) {
    run(rule).spend(steps);
  }

  @Override
  public boolean isInterrupted(int rule) {
    return interruptions.has(rule);
  }

  @Override
  public BitSet interrupted() {
    return interruptions.rules();
  }

  @Override
  public void resume(int rule) {
    requireOpen();
    try {
      interruptions.resume(rule);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Keeps memory in step with a run of events. No address of a row may be held. */
  void afterSteps(int steps) {
    tidier.afterSteps(steps);
    spiller.relieve();
  }

  @Override
  public void apply(GapNotice notice, BitSet rules) {
    requireOpen();
    watchedRules.hooks.foresee(notice);
    lookups.foresee();
    watchedRules.reset(runs.length);
    for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
      int index = rule;
      Runnable telling = () -> lookups.notice(index, notice);
      // Look-ups weigh their earlier events against gaps that a later notice would make them
      // forget.
      boolean takesTurns = !program.rule(rule).hasLookups();
      runInTurnsAt(
          rule, notice.atNs(), takesTurns ? () -> gaps().inTurns(telling) : Chore.atOnce(telling));
    }
  }

  @Override
  public void runAt(int rule, long timeNs, Runnable action) {
    runInTurnsAt(rule, timeNs, Chore.atOnce(action));
  }

  private void runInTurnsAt(int rule, long timeNs, Supplier<Chore> action) {
    Chore earlierTimers = _ -> timeNs == BEGINNING || fireTimers(rule, timeNs - 1);
    Chore all = earlierTimers.then(action).then(Chore.atOnce(() -> watchedRules.ask(rule)));
    BooleanSupplier goOn =
        () -> all.goOn(() -> runs[rule] == null || interruptions.mayReview(runs[rule]));
    if (interruptions.has(rule) || !goOn.getAsBoolean()) {
      interruptions.postpone(rule, goOn);
    }
  }

  @Override
  public void advance(BitSet rules, long timeNs) {
    requireOpen();
    try {
      for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
        int index = rule;
        if (interruptions.has(rule) || !reach(rule, timeNs)) {
          interruptions.postpone(rule, () -> reach(index, timeNs));
        }
      }
      tidier.afterAdvance(started);
      oldDismissals.tidy();
      spiller.relieveInPause(timeNs);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private boolean reach(int rule, long timeNs) {
    if (timeNs <= cuts.get(rule)) {
      return true;
    } else if (!fireTimers(rule, timeNs)) {
      return false;
    }
    if (!watchedRules.interest(rule).isIdle()) {
      watchedRules.tell(rule, hooks -> hooks.advanced(rule, timeNs));
    }
    lookups.advance(rule, timeNs);
    caveats.beforeAdvance(program.rule(rule), timeNs);
    earlyStops.beforeAdvance(program.rule(rule), timeNs);
    if (!verdicts.flush(program.rule(rule).name())) {
      return false;
    }
    long untilNs = program.rule(rule).untilNs();
    if (cuts.get(rule) < untilNs && untilNs <= timeNs && !races.isIdle()) {
      races.forget(rule);
    }
    cuts.advance(rule, timeNs);
    windows.advanced(rule, timeNs);
    return true;
  }

  /**
   * Fires a rule's timers up to a time, and forgets its rows if it is removed by then. Returns
   * false if the rule is to stop first.
   */
  private boolean fireTimers(int rule, long timeNs) {
    RuleRun run = runs[rule];
    if (run == null) {
      return true;
    }
    long removedNs = run.untilNs;
    if (!timers.fire(run, Math.min(timeNs, removedNs - 1))) {
      return false;
    }
    if (timeNs >= removedNs && removedNs != Timer.NEVER) {
      forgetRows(run);
    }
    return true;
  }

  private void forgetRows(RuleRun run) {
    Arrays.stream(run.tables).forEach(Table::clear);
    started.remove(run);
    runs[run.index] = null;
    loop.forgetPlans();
  }

  @Override
  public void abandon(int rule, long checkedNs) {
    requireOpen();
    RuleRun run = runs[rule];
    interruptions.startTurn(Integer.MAX_VALUE, _ -> false);
    if (interruptions.has(rule)) {
      throw new IllegalStateException("an interrupted rule cannot be abandoned");
    } else if (run != null) {
      forgetRows(run);
    }
    cuts.set(rule, ABANDONED);
    windows.advanced(rule, ABANDONED);
    lookups.advance(rule, ABANDONED);
    races.forget(rule);
    watchedRules.hooks.abandoned(rule, checkedNs);
    spiller.relieveInPause(BEGINNING);
  }

  @Override
  public long cutNs(int rule) {
    return cuts.get(rule);
  }

  @Override
  public void setProgram(Program next) {
    int rules = next.rules().size();
    // A removed rule may have endless work, and the new program changes none of its lines.
    interruptions.finish(rule -> rule >= rules || next.rule(rule).removedNs() == Timer.NEVER);
    for (RuleRun run : started) {
      if (run.index >= rules || next.rule(run.index).key() != run.rule.key()) {
        throw new IllegalArgumentException("the new program lacks " + run.rule);
      }
    }
    program = next;
    started.forEach(run -> run.setProgram(next));
    runs = Arrays.copyOf(runs, rules);
    cuts.grow(rules);
    watchedRules.reset(rules);
    loop.forgetPlans();
    if (store.rings != null) {
      store.rings.setProgram(next);
    }
  }

  @Override
  public Snapshot snapshot(PositionRange part, TileCarriage carriage) {
    requireOpen();
    if (!range.contains(part)) {
      throw new IllegalArgumentException(part + " is not inside " + range);
    } else if (!interruptions.isEmpty()) {
      throw new IllegalStateException("a rule is interrupted");
    } else if (hasQueuedVerdicts()) {
      throw new IllegalStateException("verdicts are queued");
    }
    return new SnapshotWriter(this, store, started, part, carriage, cuts.save());
  }

  RuleCuts cuts() {
    return cuts;
  }

  @Override
  public long firstReleaseCutNs() {
    return cuts.firstReleaseNs();
  }

  @Override
  public Restore restore() {
    if (!started.isEmpty()) {
      throw new IllegalStateException("only an empty engine can be restored");
    }
    return new SnapshotReader(this, spiller, bridge, null);
  }

  /** Starts a restore that keeps no instance, and adds each to its rule's digest in an array. */
  Restore tally(long[] digestByRule) {
    return new SnapshotReader(this, spiller, bridge, digestByRule);
  }

  @Override
  public SnapshotCheck newCheck() {
    requireOpen();
    return new SnapshotCheck(this, store, started);
  }

  /** Returns what a snapshot must carry of the reasoning about gaps and races. */
  byte[] saveDoubts() {
    ByteWriter out = new ByteWriter(256);
    out.writeBytes(watchedRules.hooks.snapshot());
    races.write(out);
    return out.toArray();
  }

  void restoreDoubts(byte[] saved, int version, PositionRange from) {
    if (version == Chunks.WITHOUT_RACES) {
      watchedRules.hooks.restore(saved, from);
      return;
    }
    ByteReader in = new ByteReader(saved, 0, saved.length);
    watchedRules.hooks.restore(in.readBytes(), from);
    races.read(in);
  }

  void restored() {
    watchedRules.reset(runs.length);
  }

  @Override
  public boolean holdsNothing(int rule) {
    return (runs[rule] == null || runs[rule].digest() == 0)
        && (store.rings == null || !store.rings.reader().hasInstances(rule))
        && !windows.lingers(rule)
        && watchedRules.hooks.holdsNothing(rule);
  }

  @Override
  public long digest(int rule) {
    RuleRun run = runs[rule];
    long inRings = store.rings == null ? 0 : store.rings.reader().digest(rule);
    // Only a rule's own engine makes gaps of late events. Others may have inherited some.
    long ofGaps = lookups.isElsewhere(rule) ? 0 : watchedRules.hooks.digest(rule);
    return (run == null ? 0 : run.digest()) + inRings + ofGaps;
  }

  @Override
  public StepDigests stepDigests() {
    return stepDigests;
  }

  @Override
  public long rows() {
    return Census.rows(store);
  }

  @Override
  public long bytes() {
    return store.slabs.heldBytes()
        + store.otherBytes()
        + (store.sieve == null ? 0 : store.sieve.bytes());
  }

  @Override
  public long[] bytesByRule() {
    return RuleWeights.of(this, store);
  }

  @Override
  public boolean isLargePartOfBudget(long engines) {
    return spiller.isLargePart(engines);
  }

  @Override
  public long coldBytes() {
    return store.pages.coldBytes();
  }

  @Override
  public void limitMemory(MemoryBudget budget, TileFolder folder) {
    spillSpace.keepTilesIn(folder);
    store.pages.spillTo(folder);
    spillSpace.limitTo(budget);
    spiller.join(budget, races, watchedRules.hooks);
  }

  @Override
  public List<RuleStats> stats() {
    return Census.stats(started, store, program, cuts.copy());
  }

  @Override
  public AgeScan scanByAge(AgeFilter filter) {
    return new AgeScan(this, store, filter);
  }

  @Override
  public long[] sampleRows(int count) {
    requireOpen();
    return Census.sampleRows(store, count);
  }

  @Override
  public @Nullable Instance find(int rule, Binding binding) {
    requireOpen();
    return inspector.find(rule, binding);
  }

  @Override
  public void stepState(int rule, Binding binding, StepState into) {
    requireOpen();
    inspector.stepState(rule, binding, into);
  }

  @Override
  public void markRows(
      int rule, BitSet states, long[][] hashesByParameter, int count, boolean[] marks) {
    requireOpen();
    inspector.markRows(rule, states, hashesByParameter, count, marks);
  }

  @Override
  public void fetchRows(int rule, int mask, long[][] hashesByParameter, int count) {
    requireOpen();
    inspector.fetchRows(rule, mask, hashesByParameter, count);
  }

  @Override
  public Chore walkContaining(int rule, Binding binding, Consumer<Instance> visitor) {
    requireOpen();
    return inspector.walkContaining(rule, binding, visitor);
  }

  @Override
  public void forEachDue(
      int rule, long afterNs, long untilNs, IntPredicate states, Consumer<Instance> visitor) {
    requireOpen();
    inspector.forEachDue(rule, afterNs, untilNs, states, visitor);
  }

  @Override
  public void scanDue(int rule, long afterNs, long untilNs, Consumer<DueInstance> visitor) {
    requireOpen();
    dueScan.scan(runs[rule], afterNs, untilNs, visitor);
  }

  @Override
  public SpillSpace spillSpace() {
    return spillSpace;
  }

  @Override
  public Races races() {
    return races;
  }

  @Override
  public Windows windows() {
    return windows;
  }

  @Override
  public Lookups lookups() {
    return lookups;
  }

  @Override
  public OtherDoubts others() {
    return others;
  }

  @Override
  public Doubts gaps() {
    return watchedRules.hooks;
  }

  @Override
  public void askGaps(int rule) {
    watchedRules.ask(rule);
  }

  @Override
  public Program program() {
    return program;
  }

  @Override
  public PositionRange range() {
    return range;
  }

  @Override
  public Sources sources() {
    return sources;
  }

  @Override
  public void close() {
    if (open) {
      List.copyOf(store.snapshots).forEach(SnapshotWriter::close);
      open = false;
      spiller.leave();
      races.close();
      windows.close();
      lookups.close();
      watchedRules.hooks.close();
      store.close();
    }
  }

  boolean isOpen() {
    return open;
  }

  /** After {@link #close} an address would point at memory that is gone. */
  void requireOpen() {
    if (!open) {
      throw new IllegalStateException("the engine is closed");
    }
  }

  RuleRun run(int rule) {
    RuleRun run = runs[rule];
    if (run == null) {
      run = new RuleRun(program, rule, store, familySize);
      runs[rule] = run;
      started.add(run);
    }
    return run;
  }

  @Nullable RuleRun runIfStarted(int rule) {
    return runs[rule];
  }
}
