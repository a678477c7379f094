package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.node.Programs;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.reference.Finding;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.Subscriber;
import io.slicewatch.simulator.world.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares what every copy publishes under an ID with what the first did. A scout's disagreement is
 * thrown only at the end of a run, so that it hides no other fault.
 */
public final class SameVerdictEverywhere implements Network.Observer {
  private static final Set<String> TOLD_LATE = Set.of("clock", "late", "delayed");

  private final Map<VerdictId, Verdict> published = new LinkedHashMap<>();
  private final Set<VerdictId> contradictions = new HashSet<>();
  private final Programs programs = new Programs();
  private final SimulatedCluster cluster;
  private @Nullable String scoutsDisagreement;

  public SameVerdictEverywhere(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void sent(Address from, Address to, Message message) {
    if (message instanceof VerdictMessage.Publish publish) {
      for (Verdict verdict : Subscriber.decode(publish.batch())) {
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
          doubts.add(Verdicts.id(binding, rule, verdict.timeNs(), verdict.id().low()));
          contradictions.add(doubts.getLast());
        }
      }
      doubts.add(Verdicts.suspectId(verdict.id()));
      contradictions.add(doubts.getLast());
    }
    for (VerdictId doubt : doubts) {
      Verdict other = published.get(doubt);
      if (other != null && contradictions.contains(doubt)) {
        String detail = "a step is both a violation and inconclusive: " + other.toJson();
        Invariant.SAME_VERDICT_EVERYWHERE.require(hangsOnLateNews(other), () -> detail);
        scoutsDisagreement = detail;
      }
    }
  }

  public void checkDeferred() {
    Invariant.SCOUT_AGREES.require(
        scoutsDisagreement == null, () -> String.valueOf(scoutsDisagreement));
  }

  private static boolean hangsOnLateNews(Verdict verdict) {
    return verdict.suspect()
        && verdict.gaps().stream().anyMatch(gap -> TOLD_LATE.contains(gap.cause()));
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
