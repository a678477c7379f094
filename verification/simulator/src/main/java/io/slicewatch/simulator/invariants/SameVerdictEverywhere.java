package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.reference.Finding;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares what every copy publishes under an ID with what the first did. */
public final class SameVerdictEverywhere implements Network.Observer {
  private final Map<VerdictId, Verdict> published = new LinkedHashMap<>();

  /** For the IDs that a step would have as inconclusive, the violation that it was at once. */
  private final Map<VerdictId, Verdict> contradictions = new HashMap<>();

  private final Programs programs = new Programs();
  private final SimulatedCluster cluster;

  public SameVerdictEverywhere(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void sent(Address from, Address to, Message message) {
    if (message instanceof VerdictMessage.Publish publish) {
      for (Verdict verdict : SimulatedSubscriber.decode(publish.batch())) {
        Verdict first = published.computeIfAbsent(verdict.id(), _ -> verdict);
        Invariant.SAME_VERDICT_EVERYWHERE.require(
            findingOf(first).equals(findingOf(verdict)) && first.gaps().equals(verdict.gaps()),
            () -> "one ID has two meanings:\n" + first.toJson() + "\n" + verdict.toJson());
        requireNoContradiction(verdict);
      }
    }
  }

  /**
   * Whether a failure is only a suspect because the cluster's time and the wall clocks disagree.
   */
  public static boolean doubtsTheDate(Verdict verdict) {
    return verdict.suspect() && verdict.reason().contains("the nodes' wall clocks");
  }

  /** A step that one copy calls a violation at once, no other may call inconclusive. */
  private void requireNoContradiction(Verdict verdict) {
    List<VerdictId> doubts = new ArrayList<>(List.of(verdict.id()));
    if (verdict.isViolation() && verdict.decidedNs() <= verdict.timeNs()) {
      for (RuleVersion rule : programs.latest(cluster.map()).rulesNamed(verdict.rule().name())) {
        if (rule.key() == verdict.rule().version()) {
          Binding binding = Binding.of(rule, verdict.binding());
          doubts.add(Verdicts.gapSuspectId(verdict, binding, rule));
          contradictions.merge(doubts.getLast(), verdict, SameVerdictEverywhere::decidedLater);
        }
      }
      doubts.add(Verdicts.suspectId(verdict.id()));
      contradictions.merge(doubts.getLast(), verdict, SameVerdictEverywhere::decidedLater);
    }
    for (VerdictId doubt : doubts) {
      Verdict other = published.get(doubt);
      Verdict violation = contradictions.get(doubt);
      if (violation != null) {
        boolean isScouts = violation.decidedNs() < violation.timeNs();
        (isScouts ? Invariant.SCOUT_AGREES : Invariant.SAME_VERDICT_EVERYWHERE)
            .require(
                other == null,
                () ->
                    "a step is both a violation, decided at %d, and inconclusive: %s"
                        .formatted(violation.decidedNs(), Objects.requireNonNull(other).toJson()));
      }
    }
  }

  private static Verdict decidedLater(Verdict one, Verdict other) {
    return one.decidedNs() >= other.decidedNs() ? one : other;
  }

  public void checkStoredOnce(List<Verdict> stored) {
    Set<VerdictId> ids = new HashSet<>();
    for (Verdict verdict : stored) {
      Invariant.SAME_VERDICT_EVERYWHERE.require(
          ids.add(verdict.id()), () -> "stored twice: " + verdict.toJson());
    }
  }

  /** Each ending that any copy has published, up to a time, must be stored, and only once. */
  public void checkEndings(List<Verdict> stored, long untilNs) {
    checkStoredOnce(stored);
    Set<VerdictId> ids = stored.stream().map(Verdict::id).collect(Collectors.toSet());
    for (Verdict verdict : published.values()) {
      Invariant.SAME_VERDICT_EVERYWHERE.require(
          !verdict.isEnding() || verdict.timeNs() > untilNs || ids.contains(verdict.id()),
          () -> "published, and not stored: " + verdict.toJson());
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
