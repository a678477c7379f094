package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardMessage.PeriodDigest;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.StepDigests;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Compares what twins did between two stops, as well as their state: see {@link StepDigests}. A
 * rule that the twin may rightly have judged otherwise is left out, so the others are still
 * compared.
 */
final class PeriodDigests {
  private final ShardSite site;
  private final LongConsumer onMismatch;
  private final TreeMap<Long, PeriodDigest> own = new TreeMap<>();
  private final TreeMap<Long, PeriodDigest> early = new TreeMap<>();

  /** Has {@code onMismatch} told the time of each stop at which the twins differ. */
  PeriodDigests(ShardSite site, LongConsumer onMismatch) {
    this.site = site;
    this.onMismatch = onMismatch;
  }

  /** Adds a rule that has stopped at a sum's time, and starts its next period. */
  static PeriodDigest with(PeriodDigest sum, Engine engine, RuleVersion rule, long ofState) {
    long cutNs = sum.cutNs();
    if (cutNs >= rule.untilNs() || sharesItsKey(engine, rule)) {
      return sum;
    }
    OptionalLong ofSteps = engine.stepDigests().since(rule, cutNs - TwinDigests.PERIOD_NS);
    engine.stepDigests().start(rule, cutNs);
    long weight = Positions.eventHash(rule.key(), rule.index()) | 1;
    return ofSteps.isEmpty()
        ? sum
        : new PeriodDigest(
            cutNs, sum.scope() + weight, sum.digest() + weight * (ofState + ofSteps.getAsLong()));
  }

  /** Whether its text has been applied twice, and the other version still runs. */
  private static boolean sharesItsKey(Engine engine, RuleVersion rule) {
    return engine.program().rulesNamed(rule.name()).stream()
        .anyMatch(other ->
            other.index() != rule.index()
                && other.key() == rule.key()
                && engine.cutNs(other.index()) < other.untilNs());
  }

  /**
   * Takes the sum of all rules. Twins of two releases, or that each upgraded a state, get two
   * scopes.
   */
  void completed(PeriodDigest sum, long upgrade) {
    if (site.map().levelAt(sum.cutNs() - TwinDigests.PERIOD_NS) < Release.SECOND_LEVEL) {
      return;
    }
    PeriodDigest digest = new PeriodDigest(sum.cutNs(), sum.scope() + upgrade, sum.digest());
    own.put(digest.cutNs(), digest);
    TwinDigests.trim(own);
    for (ShardCopy twin : site.twins()) {
      site.context.send(Address.shard(twin.node(), twin.id()), digest);
    }
    Optional.ofNullable(early.remove(digest.cutNs())).ifPresent(this::receive);
  }

  void receive(PeriodDigest ofTwin) {
    PeriodDigest digest = own.get(ofTwin.cutNs());
    if (digest == null) {
      early.put(ofTwin.cutNs(), ofTwin);
      TwinDigests.trim(early);
    } else if (digest.scope() == ofTwin.scope() && digest.digest() != ofTwin.digest()) {
      onMismatch.accept(digest.cutNs());
    }
  }

  void clear() {
    own.clear();
    early.clear();
  }
}
