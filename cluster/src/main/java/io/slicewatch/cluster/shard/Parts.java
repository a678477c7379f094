package io.slicewatch.cluster.shard;

import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Crowds;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A copy's engine, or the several that it has while it merges.
 *
 * <p>The parts come from different copies, with different cuts. Each is run, on the one inbox, up
 * to the latest of those cuts. They then agree on the rows that they share, and are poured into one
 * engine a few chunks a turn.
 */
final class Parts {
  private static final int CHUNKS_PER_TURN = 8;

  private final ShardSite site;
  private List<Engine> engines;
  private final IdentityHashMap<Engine, Crowds> crowds = new IdentityHashMap<>();
  private @Nullable Pouring pouring;

  private static final class Pouring {
    final Engine whole;
    final Restore restore;
    final List<Snapshot> snapshots = new ArrayList<>();
    final List<GapNotice> missed = new ArrayList<>();

    Pouring(Engine whole, List<Engine> parts) {
      this.whole = whole;
      this.restore = whole.restore();
      parts.forEach(part -> snapshots.add(part.snapshot(part.range(), TileCarriage.NAMES)));
    }
  }

  Parts(ShardSite site, List<Engine> engines) {
    this.site = site;
    this.engines = engines;
    setProgram(site.program());
    engines.forEach(site.crashes::abandonCulprits);
    for (int rule = 0; rule < site.program().rules().size(); rule++) {
      if (limitNs(rule) == Engine.ABANDONED && !isWhole()) {
        abandon(rule);
      }
    }
  }

  /** Gives up a rule in every part that has not yet. */
  void abandon(int rule) {
    stopPouring();
    for (Engine engine : engines) {
      if (engine.cutNs(rule) != Engine.ABANDONED) {
        engine.abandon(rule, engine.cutNs(rule));
      }
    }
  }

  /** Gives a rule a gap that no lane has placed, and that starts right after its cut in a part. */
  void doubt(Engine engine, int rule, Gap gap, long untilNs) {
    stopPouring();
    BitSet only = new BitSet();
    only.set(rule);
    engine.apply(new GapNotice.Stretch(gap.fromNs(), gap, untilNs), only);
  }

  List<Engine> engines() {
    return engines;
  }

  Crowds crowds(Engine engine) {
    return crowds.computeIfAbsent(engine, _ -> new Crowds());
  }

  /** Whether a rule's rows are beyond its cut, in a storm or in a crowded instant. */
  boolean isBeyondCut(int rule) {
    return engines.stream().anyMatch(e -> e.isInterrupted(rule) || crowds(e).isInside(rule));
  }

  boolean isWhole() {
    return engines.size() == 1;
  }

  Engine whole() {
    if (!isWhole()) {
      throw new IllegalStateException(site + " is still merging");
    }
    return engines.getFirst();
  }

  void setProgram(Program program) {
    for (Engine engine : engines) {
      if (!engine.program().equals(program)) {
        stopPouring();
        engine.setProgram(program);
      }
    }
  }

  /** Passes on a notice as it arrives, for the rules that a later change may add. */
  void foresee(GapNotice notice) {
    engines.forEach(engine -> engine.apply(notice, new BitSet()));
    if (pouring != null) {
      pouring.missed.add(notice);
    }
  }

  /** A rule's least cut. */
  long cutNs(int rule) {
    long cutNs = Long.MAX_VALUE;
    for (int i = 0; i < engines.size(); i++) {
      cutNs = Math.min(cutNs, engines.get(i).cutNs(rule));
    }
    return cutNs;
  }

  /** A rule that is in force, and that this copy has abandoned. */
  Optional<RuleVersion> givenUpRule() {
    return site.program().rules().stream()
        .filter(rule -> rule.untilNs() == Long.MAX_VALUE && cutNs(rule.index()) == Engine.ABANDONED)
        .findFirst();
  }

  /** The latest time that any rule has judged, or 0. */
  long latestCutNs() {
    long latestNs = 0;
    for (Engine engine : engines) {
      for (int rule = 0; rule < engine.program().rules().size(); rule++) {
        long cutNs = engine.cutNs(rule);
        latestNs = cutNs == Engine.ABANDONED ? latestNs : Math.max(latestNs, cutNs);
      }
    }
    return latestNs;
  }

  /** How far a rule may go before the parts are one. */
  long limitNs(int rule) {
    if (isWhole()) {
      return Long.MAX_VALUE;
    }
    long latestNs = engines.stream().mapToLong(engine -> engine.cutNs(rule)).max().orElseThrow();
    // An earlier release may have let an heir start first, and the other parts must catch up with
    // it.
    RuleVersion version = site.program().rule(rule);
    long editNs = version.drainFromNs();
    return version.heir() != RuleVersion.NONE
            && limitNs(version.heir()) >= editNs
            && editNs != AppliedRules.PENDING
        ? Math.max(latestNs, editNs)
        : latestNs;
  }

  /** Merges a little if the parts' cuts are equal, and tells whether it did. */
  boolean merge() {
    if (isWhole() || engines.stream().anyMatch(Engine::hasQueuedVerdicts)) {
      return false;
    }
    for (int rule = 0; rule < site.program().rules().size(); rule++) {
      if (cutNs(rule) != limitNs(rule)) {
        return false;
      }
    }
    if (pouring == null) {
      pouring = new Pouring(site.newEngine(site.range), engines);
    }
    for (int i = 0; i < CHUNKS_PER_TURN && !pouring.snapshots.isEmpty(); i++) {
      byte[] chunk = pouring.snapshots.getFirst().nextChunk();
      if (chunk == null) {
        pouring.snapshots.removeFirst().close();
      } else {
        pouring.restore.add(chunk);
      }
    }
    if (pouring.snapshots.isEmpty()) {
      pouring.restore.finish();
      engines.forEach(Engine::close);
      engines = List.of(pouring.whole);
      crowds.clear();
      List<GapNotice> missed = pouring.missed;
      pouring = null;
      missed.forEach(this::foresee);
    }
    return true;
  }

  private void stopPouring() {
    if (pouring != null) {
      pouring.snapshots.forEach(Snapshot::close);
      pouring.whole.close();
      pouring = null;
    }
  }

  long rows() {
    return engines.stream().mapToLong(Engine::rows).sum();
  }

  long bytes() {
    return engines.stream().mapToLong(Engine::bytes).sum();
  }

  long tileBytes() {
    return engines.stream().mapToLong(Engine::tileBytes).sum();
  }

  long heldRows() {
    return engines.stream().mapToLong(Engine::heldRows).sum();
  }

  long neededBytes() {
    return engines.stream().mapToLong(Engine::neededBytes).sum();
  }

  /** The size of the state that is not in tiles, in memory or not. A pass's arrays are no state. */
  long stateBytes() {
    long passBytes =
        engines.stream().map(Engine::sieve).filter(Objects::nonNull).mapToLong(Sieve::bytes).sum();
    return bytes() - passBytes + engines.stream().mapToLong(Engine::coldBytes).sum();
  }

  void close() {
    stopPouring();
    engines.forEach(Engine::close);
  }
}
