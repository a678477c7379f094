package io.slicewatch.engine.sieve;

import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.order.BatchMatcher;
import io.slicewatch.engine.order.Pass;
import io.slicewatch.engine.order.PassFilter;
import io.slicewatch.engine.order.Surroundings;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.races.Races;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands in front of an engine, and itself takes the steps that cannot bear on a verdict. That
 * spares them the cost of the engine's rows, and of its reasoning about races and gaps.
 *
 * <p>Each binding of a rule is either in the {@linkplain RingStore rings} or in the engine, which
 * alone raises verdicts. To the engine the rings are like another shard, whose bindings have no
 * race and no doubt of their own. Verdicts do not depend on how bindings are shared among shards,
 * and so not on which are here. A binding is handed over at its rule's cut, before any step that
 * the engine must see, and the engine then gets all of its events in and around the pass.
 *
 * <p>The rings and the engine have one cut. So if a race stops the engine short, the sieve
 * {@linkplain UndoLog undoes} its own part of the pass, and takes it again up to there.
 */
public final class Sieve implements PassFilter {
  /** The working arrays are let go of after this many passes that used under a quarter. */
  private static final int SMALL_PASSES = 256;

  private static final int USUAL_MATCHES = 1 << 16;

  /** A pass may bring back so many times the rows that it may hand over. Most only expire. */
  private static final int RECALLS_PER_HAND_OVER = 16;

  final EngineCore engine;
  final Races races;
  final RingStore rings;
  final HandOvers handOvers;
  BatchMatcher matcher;
  KeyScan scan;
  MatchWindow window;
  UndoLog undoLog;
  Surroundings surroundings = new Surroundings();

  /** See {@link #decodedAround}. */
  long decodedAround;

  /** Those of the last pass. */
  DueErrors dueErrors = DueErrors.NONE;

  /** How many rows one rule may hand over for one cause in a pass of the usual size. */
  private int rowsPerPass = Integer.MAX_VALUE;

  /** The rules that stayed at their cuts, since they had more than that. */
  final BitSet busy = new BitSet();

  /** By rule, how many matches the sieve has taken, and how many it has given the engine. */
  long[] taken = {};

  long[] forwarded = {};

  private final List<@Nullable FamilyTerms> terms = new ArrayList<>();
  private @Nullable Program program;
  private int passes;
  private int smallPasses;
  private long aheadNs;
  private double matchesPerEvent = 1;

  /** Stands in front of an engine and its rings. */
  public Sieve(EngineCore engine, Races races, RingStore rings) {
    this.engine = engine;
    this.races = races;
    this.rings = rings;
    this.handOvers = new HandOvers(engine, rings);
    startArrays();
  }

  private void startArrays() {
    matcher = new BatchMatcher(rings.families(), engine.range(), engine.sources());
    window = new MatchWindow(matcher.matches, engine.sources());
    undoLog = new UndoLog();
    scan = new KeyScan(rings, window, undoLog);
  }

  @Override
  public void dropArrays() {
    startArrays();
  }

  public RingStore rings() {
    return rings;
  }

  /** From now on, a rule with more rows to hand over than this takes several passes to do so. */
  public void limitPasses(int rows) {
    rowsPerPass = rows;
  }

  /** A rule that stops short makes its pass be matched again, so a long pass allows it more. */
  int mostHandOvers() {
    return (int)
        Math.min(Integer.MAX_VALUE, rowsPerPass * (1L + window.matches.size / USUAL_MATCHES));
  }

  /** Whether a rule stays at its cut while it hands rows over, so that more passes get further. */
  public boolean isBusy(int rule) {
    return busy.get(rule) && engine.cutNs(rule) != EngineCore.ABANDONED;
  }

  public boolean isBusy() {
    return busy.stream().anyMatch(this::isBusy);
  }

  /** How many of a rule's events have been taken here, since the engine was made. */
  public long taken(int rule) {
    return rule < taken.length ? taken[rule] : 0;
  }

  /** How many more have been looked at here, and given to the engine. */
  public long forwarded(int rule) {
    return rule < forwarded.length ? forwarded[rule] : 0;
  }

  /** How many events around passes have been sketched, since the program last changed. */
  public long sketchedEvents() {
    return surroundings.sketchedEvents();
  }

  @Override
  public long bytes() {
    return window.bytes() + undoLog.bytes() + scan.bytes();
  }

  @Override
  public long take(Pass pass, BitSet rules) {
    followProgram();
    busy.andNot(rules);
    long recalledNs = recallDue(rules, pass.extent().stopNs());
    long untilNs = new SievePass(this, shortened(pass, rules, recalledNs), passes++).take(rules);
    if (untilNs == recalledNs) {
      races.noteCutShort();
    }
    smallPasses = 4L * window.matches.size < window.matches.hashes.length ? smallPasses + 1 : 0;
    matchesPerEvent = window.matches.size > 0 ? window.matches.perEvent() : matchesPerEvent;
    window.matches.clear();
    surroundings.endPass();
    if (smallPasses == SMALL_PASSES) {
      startArrays();
    }
    rings.tidy();
    return untilNs;
  }

  /** Ends a pass where the rings' deadlines can be seen to, before anything is decoded. */
  private Pass shortened(Pass pass, BitSet rules, long recalledNs) {
    long cutNs = pass.extent().cutNs();
    dueErrors = DueErrors.of(rings, rules, cutNs, pass.extent().stopNs());
    boolean sievesAny = rules.stream().anyMatch(this::canSieve);
    aheadNs = pass.isBehind() ? dueErrors.worstNs() : dueErrors.usualNs();
    long stopNs =
        Math.min(recalledNs, sievesAny ? PassTimes.stopNs(pass, dueErrors) : Long.MAX_VALUE);
    return pass.stoppingAt(Math.clamp(stopNs, cutNs, pass.extent().stopNs()));
  }

  /**
   * Brings back the rows in tiles that are due in a pass, and those that may race with its end.
   * Returns how far the pass may go, which is less than its stop if they are too many for one.
   */
  private long recallDue(BitSet rules, long stopNs) {
    long untilNs = Times.plus(stopNs, RingStore.MOST_ERROR_NS);
    int most = Math.clamp((long) RECALLS_PER_HAND_OVER * mostHandOvers(), 1, Integer.MAX_VALUE);
    long recalledNs = Long.MAX_VALUE;
    for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
      recalledNs = Math.min(recalledNs, rings.recallDue(rule, untilNs, most));
    }
    return recalledNs;
  }

  @Override
  public long aheadNs() {
    return aheadNs;
  }

  private void followProgram() {
    if (!engine.program().equals(program)) {
      program = engine.program();
      terms.clear();
      surroundings = new Surroundings();
      taken = Arrays.copyOf(taken, program.rules().size());
      forwarded = Arrays.copyOf(forwarded, taken.length);
    }
  }

  @Override
  public BitSet unfiltered(BitSet rules, long cutNs) {
    followProgram();
    BitSet unfiltered = new BitSet();
    for (int rule = rules.nextSetBit(0); rule >= 0; rule = rules.nextSetBit(rule + 1)) {
      if (engine.program().rule(rule).untilNs() > cutNs && !canSieve(rule)) {
        unfiltered.set(rule);
      }
    }
    return unfiltered;
  }

  boolean canSieve(int rule) {
    RuleFamily family = rings.families().of(rule);
    return family != null && !terms(family).wantsEveryEvent(rings.families().member(rule));
  }

  @Override
  public double matchesPerEvent() {
    return matchesPerEvent;
  }

  @Override
  public long scannedAround() {
    return surroundings.hashes();
  }

  @Override
  public long decodedAround() {
    return decodedAround;
  }

  @Override
  public TraceSink bypass(TraceSink sink, BitSet rules, long untilNs) {
    busy.andNot(rules);
    // Whether a crowd puts a rule in doubt depends on the deadlines that it may race with.
    handOvers.due(rules, Times.plus(untilNs, Protocol.MAX_ERROR_NS), Integer.MAX_VALUE);
    return handOvers.before(sink);
  }

  FamilyTerms terms(RuleFamily family) {
    while (terms.size() <= family.id) {
      terms.add(null);
    }
    FamilyTerms known = terms.get(family.id);
    if (known == null) {
      known = new FamilyTerms(family, engine, races, rings);
      terms.set(family.id, known);
    }
    return known;
  }
}
