package io.slicewatch.engine.rows;

import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.StepDigests;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.TileFolder;
import io.slicewatch.engine.races.Races;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.engine.windows.Windows;
import io.slicewatch.rules.program.Program;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a program's rules over ordered events, for one range of positions. It does no I/O, reads no
 * clock and is for one thread at a time.
 *
 * <p>Rules are named by their index in the program, and each has its own <em>cut</em>: the event
 * time up to which, inclusive, it has had every event and fired every timer. The caller gives a
 * rule its events in the trace's order, all later than its cut, and then {@linkplain #advance
 * advances} it. It may give any superset of the events that touch the range.
 *
 * <p>A partial binding may span several engines, which then all keep its instance. Only the one
 * that owns its first position reports its violations.
 */
public interface Engine extends EngineCore, AutoCloseable {
  /** Makes an empty engine, which holds no memory off the heap until it has a row. */
  static Engine create(Program program, PositionRange range, Sources sources, VerdictSink sink) {
    return new RowEngine(program, range, sources, sink, RowEngine.FAMILY_SIZE);
  }

  /**
   * Gives the engine rings, in which a sieve may keep some of its instances. Call it once, before
   * the first row or restore. All that reads the engine sees those instances too, but for {@link
   * #scanDue}. Events and timers do not reach them here.
   */
  default RingStore useRings() {
    return useSieve().rings();
  }

  default @Nullable RingStore rings() {
    Sieve sieve = sieve();
    return sieve == null ? null : sieve.rings();
  }

  /** Gives the engine {@linkplain #useRings rings}, and returns the sieve that an inbox uses. */
  Sieve useSieve();

  @Nullable Sieve sieve();

  /** Whether a rule stays at its cut though it has work, so that another turn gets further. */
  default boolean isBusy(int rule) {
    Sieve sieve = sieve();
    return races().isBusy(rule) || (sieve != null && sieve.isBusy(rule));
  }

  default boolean isBusy() {
    Sieve sieve = sieve();
    return races().isBusy() || (sieve != null && sieve.isBusy());
  }

  /**
   * Applies news of a gap to some of the rules, at its place among their events. A notice that
   * reaches no rule must still be given, at any time and with none, for rules that come later.
   */
  void apply(GapNotice notice, BitSet rules);

  /** Fires some rules' timers up to and including a time, which becomes their cut if later. */
  void advance(BitSet rules, long timeNs);

  /**
   * Gives up for good a rule that is not interrupted. It forgets all that it holds, and reports a
   * gap that never ends.
   *
   * @param checkedNs the time up to which its verdicts have been given
   */
  void abandon(int rule, long checkedNs);

  /**
   * Starts a turn, in which a rule that has a storm of work is <em>interrupted</em>. The engine
   * then keeps the rest of what that rule is given, the arrays of its events included, and its cut
   * stays where it was though its rows have gone past it. No rule is interrupted before this is
   * first called. A rule with a storm of races is only left at its cut.
   *
   * @param steps how many timers and children a rule may step. A verdict counts as several
   * @param rules those that may be interrupted
   */
  void startTurn(int steps, IntPredicate rules);

  /** Returns the rules that are interrupted now. */
  BitSet interrupted();

  /** Goes on with what an interrupted rule was given, for the rest of its steps in this turn. */
  void resume(int rule);

  /**
   * Brings into the cache the rows inside some bindings of the parameters in a mask, by the hashes
   * of their keys. It changes no instance.
   */
  void fetchRows(int rule, int mask, long[][] hashesByParameter, int count);

  /**
   * Marks those of some whole bindings that may have an instance in one of some states, by the
   * hashes of their keys alone. It may mark others too. The rule must have one level.
   */
  void markRows(int rule, BitSet states, long[][] hashesByParameter, int count, boolean[] marks);

  @Override
  Doubts gaps();

  /** Returns the engine's sliding windows. */
  Windows windows();

  /**
   * Returns the engine's look-ups. Events whose times have an error must be shown to them before
   * they are applied, as an inbox does. They show them to the {@link #races}.
   */
  Lookups lookups();

  /** Returns how many keys a rule's windows and look-ups hold. They are not among its instances. */
  default long rememberedKeys(int rule) {
    return windows().keys(rule) + lookups().keys(rule);
  }

  /** Returns the engine's reasoning about races. */
  Races races();

  /**
   * Moves to the program for a longer history, or for the same one with its last time fixed.
   * Interrupted rules are finished first, unless they have been removed.
   */
  void setProgram(Program program);

  /**
   * Starts a snapshot of the rows in part of the range, as they are now. Call it only when every
   * event given so far is at or before its rule's cut, so with no rule interrupted. Several
   * snapshots may be open at once.
   */
  Snapshot snapshot(PositionRange part, TileCarriage carriage);

  /** Does the same for a snapshot that stands by itself. */
  default Snapshot snapshot(PositionRange part) {
    return snapshot(part, TileCarriage.ROWS);
  }

  /** Returns a check for a snapshot of the whole range that is started now. */
  SnapshotCheck newCheck();

  /** Starts to fill this engine, which must be empty, from one or more snapshots. */
  Restore restore();

  /**
   * Returns a hash of one rule's bindings, states, variables and deadlines, at no cost by rows.
   * Engines with the same range and cut have the same digest, however they got there.
   */
  long digest(int rule);

  /** Returns the hashes that cover windows, look-ups and races. */
  StepDigests stepDigests();

  /** Whether a rule has no instance here, and no gap could yet give it one or change a verdict. */
  boolean holdsNothing(int rule);

  /** Returns how many instances are live. */
  long rows();

  /** Returns the memory that rows, indexes and timers take, slack included. */
  long bytes();

  /** Returns about how much of that memory each rule takes, by its index. It visits every page. */
  long[] bytesByRule();

  /** See {@link MemoryBudget#isLargePart}. */
  boolean isLargePartOfBudget(long engines);

  /** Returns the size of the pages that are on disk. */
  long coldBytes();

  /** Returns the size of the tiles' files. */
  default long tileBytes() {
    RingStore rings = rings();
    return rings == null ? 0 : rings.tileBytes();
  }

  /** Returns how many rows must be in memory. A ring's row counts once for all its instances. */
  default long heldRows() {
    RingStore rings = rings();
    return rings == null ? rows() : rows() - rings.reader().count() + rings.heldRows();
  }

  /** Returns about how much memory the engine needs to keep up, with its idle rows in tiles. */
  default long neededBytes() {
    RingStore rings = rings();
    return Math.max(0, bytes() + coldBytes() - (rings == null ? 0 : rings.sparableBytes()));
  }

  /**
   * Makes the engine share a budget, and send idle rows to a folder to stay within it. Call it
   * once, before the first row.
   */
  void limitMemory(MemoryBudget budget, TileFolder folder);

  /**
   * Whether verdicts wait for room in the sink. They are in no snapshot, so none can be taken until
   * later turns have handed them on.
   */
  boolean hasQueuedVerdicts();

  /** Sends some rows to disk and lets go of working memory, in a pause between passes. */
  default void makeRoom() {
    Sieve sieve = sieve();
    if (sieve != null) {
      sieve.dropArrays();
    }
    spillIdleRows();
  }

  /** Does only the first. */
  default void spillIdleRows() {
    Sieve sieve = sieve();
    if (sieve != null) {
      sieve.rings().tidy();
    }
    windows().relieve();
    lookups().relieve();
    advance(new BitSet(), BEGINNING);
  }

  /** Counts instances and matches, for each rule that has had either. It reads no row. */
  List<RuleStats> stats();

  /** Starts a scan for the instances of some ages. Close it when it is no longer wanted. */
  AgeScan scanByAge(AgeFilter filter);

  /** Returns the positions of about this many rows, picked evenly, in unsigned order. */
  long[] sampleRows(int count);

  /** Frees the memory. An engine that is only dropped is freed after a garbage collection. */
  @Override
  void close();
}
