package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.reference.Finding;
import io.slicewatch.simulator.cluster.Subscriber;
import io.slicewatch.simulator.world.Network;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares what every copy publishes under an ID with what the first did. */
public final class SameVerdictEverywhere implements Network.Observer {
  private final Map<VerdictId, Verdict> published = new LinkedHashMap<>();

  @Override
  public void sent(Address from, Address to, Message message) {
    if (message instanceof VerdictMessage.Publish publish) {
      for (Verdict verdict : Subscriber.decode(publish.batch())) {
        Verdict first = published.computeIfAbsent(verdict.id(), _ -> verdict);
        Invariant.SAME_VERDICT_EVERYWHERE.require(
            findingOf(first).equals(findingOf(verdict)),
            () -> "one ID has two meanings:\n" + first.toJson() + "\n" + verdict.toJson());
      }
    }
  }

  public void checkStoredOnce(List<Verdict> stored) {
    Set<VerdictId> ids = new HashSet<>();
    for (Verdict verdict : stored) {
      Invariant.SAME_VERDICT_EVERYWHERE.require(
          ids.add(verdict.id()), () -> "stored twice: " + verdict.toJson());
    }
  }

  static Finding findingOf(Verdict verdict) {
    return new Finding(
        verdict.isViolation(),
        verdict.rule().name(),
        verdict.binding(),
        verdict.timeNs(),
        verdict.message());
  }
}
