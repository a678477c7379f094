package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorReply.RuleOutcome;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RuleChangesTest {
  private static final String EVENTS = "event a(k: key) event b(k: key)\n";

  private static String rule(String name, String event, int seconds) {
    return "rule %s per k { state s { on %s -> t } state t { after %ds fail \"late\" -> done } }\n"
        .formatted(name, event, seconds);
  }

  private static OperatorReply apply(ControlRig rig, String text, boolean dryRun) {
    return rig.ask(1, new OperatorRequest.ApplyRules(Map.of("all.rules", text), false, dryRun));
  }

  @Test
  void aBadFileAndADryRunChangeNothing() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      apply(
          rig,
          EVENTS + rule("kept", "a", 1) + rule("edited", "a", 3) + rule("gone", "b", 1),
          false);
      List<Change> before = rig.map(1).changes();

      OperatorReply.Refused refused =
          (OperatorReply.Refused) apply(rig, EVENTS + rule("kept", "c", 1), false);
      assertThat(refused.retry()).isFalse();
      assertThat(refused.message()).contains("all.rules:2");

      String next = EVENTS + rule("kept", "a", 1) + rule("edited", "a", 2) + rule("new", "b", 1);
      assertThat(((OperatorReply.Applied) apply(rig, next, true)).rules())
          .extracting(RuleOutcome::kind)
          .containsExactly(
              RuleOutcome.Kind.UNCHANGED,
              RuleOutcome.Kind.CHANGED,
              RuleOutcome.Kind.ADDED,
              RuleOutcome.Kind.REMOVED);
      rig.run(2);
      assertThat(rig.map(1).changes()).isEqualTo(before);
    }
  }

  @Test
  void aNodeThatWakesDoesNotApplyARequestThatOthersHaveOvertaken() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      int sleeper = (rig.status(1).leader() + 1) % 3;
      int other = (sleeper + 1) % 3;
      Map<String, String> newer = Map.of("all.rules", EVENTS + rule("r", "a", 20));
      rig.world
          .network()
          .setFilter((from, _, message) ->
              from.node() == sleeper && message instanceof ControlMessage.Forward);
      Map<String, String> older = Map.of("all.rules", EVENTS + rule("r", "a", 1));
      // The first keeps the node's desk busy, so that the second has not begun when it is paused.
      rig.send(sleeper, new OperatorRequest.ApplyRules(older, false, false), _ -> {});
      rig.send(sleeper, new OperatorRequest.ApplyRules(older, false, false), _ -> {});
      rig.run(0.1);
      rig.host(sleeper).pause();
      rig.run(25);
      assertThat(rig.ask(other, new OperatorRequest.ApplyRules(newer, false, false)))
          .isInstanceOf(OperatorReply.Applied.class);

      rig.world.network().setFilter((_, _, _) -> false);
      rig.host(sleeper).resume();
      rig.run(25);

      assertThat(rig.map(other).inForce().ruleFiles()).isEqualTo(newer);
    }
  }

  @Test
  void norDoesOneThatWasHeldUpForOnlySeconds() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      int slow = (rig.status(1).leader() + 1) % 3;
      int other = (slow + 1) % 3;
      rig.world
          .network()
          .setFilter((from, _, message) ->
              from.node() == slow && message instanceof ControlMessage.Forward);
      Map<String, String> older = Map.of("all.rules", EVENTS + rule("r", "a", 1));
      Map<String, String> newer = Map.of("all.rules", EVENTS + rule("r", "a", 20));
      rig.send(slow, new OperatorRequest.ApplyRules(older, false, false), _ -> {});
      rig.run(1);
      rig.ask(other, new OperatorRequest.ApplyRules(older, false, false));
      rig.ask(other, new OperatorRequest.ApplyRules(newer, false, false));

      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(10);

      assertThat(rig.map(other).inForce().ruleFiles()).isEqualTo(newer);
    }
  }

  @Test
  void aRequestThatNamesTheChangeItFollowsIsRefusedAfterAnother() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      int seen = rig.map(1).inForce().number();
      Map<String, String> older = Map.of("all.rules", EVENTS + rule("r", "a", 1));
      Map<String, String> newer = Map.of("all.rules", EVENTS + rule("r", "a", 20));

      assertThat(
              rig.ask(
                  1,
                  new OperatorRequest.ApplyRules(
                      newer, List.of(), false, false, false, seen, Author.OPERATOR)))
          .isInstanceOf(OperatorReply.Applied.class);
      assertThat(
              rig.ask(
                  2,
                  new OperatorRequest.ApplyRules(
                      older, List.of(), false, false, false, seen, Author.OPERATOR)))
          .isInstanceOf(OperatorReply.Refused.class);
      assertThat(rig.map(1).inForce().ruleFiles()).isEqualTo(newer);
    }
  }

  @Test
  void filesThatAreAppliedAtOnceThroughDifferentNodesAllStay() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      List<OperatorReply> replies = new ArrayList<>();
      for (int team = 0; team < 9; team++) {
        Map<String, String> file = Map.of("t" + team + ".rules", EVENTS + rule("r" + team, "a", 1));
        rig.send(team % 3, new OperatorRequest.ApplyRules(file, false, false), replies::add);
      }
      rig.await("every reply", 20, () -> replies.size() == 9);
      rig.run(1);

      assertThat(rig.map(1).inForce().ruleFiles()).hasSize(9);
      for (OperatorReply reply : replies) {
        assertThat(((OperatorReply.Applied) reply).rules())
            .filteredOn(outcome -> outcome.kind() != RuleOutcome.Kind.UNCHANGED)
            .extracting(RuleOutcome::kind)
            .containsExactly(RuleOutcome.Kind.ADDED);
      }
    }
  }

  @Test
  void aChangeOutlivesItsLeaderAndIsMadeOnce() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      List<OperatorReply> replies = new ArrayList<>();
      Map<String, String> files = Map.of("all.rules", EVENTS + rule("r", "a", 1));
      rig.send(1, new OperatorRequest.ApplyRules(files, false, false), replies::add);
      rig.await("the change has begun", 1, () -> rig.map(0).changes().size() == 2);
      rig.host(0).losePower();
      rig.await("a reply", 10, () -> !replies.isEmpty());
      assertThat(((OperatorReply.Applied) replies.getFirst()).change()).isEqualTo(1);
      assertThat(rig.map(1).inForce().ruleFiles()).isEqualTo(files);
    }
  }

  @Test
  void aReplacedVersionWithNoInstancesIsRetiredAndARepeatedApplyStillNamesTheEdit() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      apply(rig, EVENTS + rule("r", "a", 3), false);
      OperatorReply.Applied first =
          (OperatorReply.Applied) apply(rig, EVENTS + rule("r", "a", 2), false);
      rig.run(40);
      OperatorReply.Applied repeat =
          (OperatorReply.Applied) apply(rig, EVENTS + rule("r", "a", 2), false);
      assertThat(repeat.change()).isEqualTo(first.change());
      assertThat(repeat.effectiveNs()).isEqualTo(first.effectiveNs());
      List<RuleVersion> versions = new Programs().latest(rig.map(0)).rulesNamed("r");
      assertThat(versions.get(0).untilNs()).isEqualTo(rig.map(0).inForce().effectiveNs());
      assertThat(versions.get(1).untilNs()).isEqualTo(Long.MAX_VALUE);
      assertThat(rig.map(0).changes()).hasSize(4);
    }
  }

  @Test
  void theHistoryOfALargeFileGrowsOnlyByItsEditsAndLinksToTheSameProgram() {
    SplittableRandom random = new SplittableRandom(1);
    String padding = "# a comment that stands for many more rules\n".repeat(4_000);
    Map<String, String> parts =
        new TreeMap<>(Map.of("a", "event a(k: key)", "b", "event b(k: key)"));
    Map<Integer, Map<String, String>> filesByChange = new TreeMap<>();
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      for (int edit = 0; edit < 40; edit++) {
        String name = "r" + random.nextInt(6);
        String event = random.nextBoolean() ? "a" : "b";
        switch (random.nextInt(6)) {
          case 0 -> parts.remove(name);
          case 1 -> parts.put(event, "event %s(k: key, f%d: int)".formatted(event, edit % 3));
          case 2 ->
              parts.computeIfPresent(
                  name, (_, text) -> text.replace("k { state", "k { about \"x\" state"));
          default -> parts.put(name, rule(name, event, 1 + random.nextInt(2)));
        }
        apply(rig, padding + String.join("\n", parts.values()), false);
        rig.map(1).changes().forEach(c -> filesByChange.putIfAbsent(c.number(), c.ruleFiles()));
      }
      ClusterMap slim = rig.map(1);
      ClusterMap whole = slim;
      for (Change change : slim.changes()) {
        whole = whole.with(change.withFiles(filesByChange.getOrDefault(change.number(), Map.of())));
      }
      assertThat(slim.changes()).filteredOn(c -> !c.ruleFiles().isEmpty()).hasSizeLessThan(6);
      assertThat(describe(slim)).isEqualTo(describe(whole)).hasSizeGreaterThan(20);
    }
  }

  @Test
  void anEditKeepsItsDeclarationsAsTheyWereWrittenAndEachRuleIsHeldOnce() {
    String padding = "# a comment that stands for many more rules\n".repeat(2_000);
    String added = "event c(k: key, n: int) if n > -(5) # a note\n" + rule("r", "c", 1);
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      apply(rig, padding + EVENTS, false);
      int change = ((OperatorReply.Applied) apply(rig, padding + EVENTS + added, false)).change();
      RuleVersion first = new Programs().latest(rig.map(1)).rule(0);
      for (int edit = 0; edit < 6; edit++) {
        apply(rig, padding + EVENTS + "\n".repeat(edit + 1) + added, false);
      }

      Program program = new Programs().latest(rig.map(1));
      assertThat(rig.map(1).changes().get(change).ruleFiles()).isEmpty();
      assertThat(program.rules()).extracting(RuleVersion::key).containsExactly(first.key());
      assertThat(program.history().reversed().get(1).rules().rules().getFirst())
          .isSameAs(program.latest().rules().getFirst());
    }
  }

  @Test
  void aSettingThatIsNoNumberStopsNoNode() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.ask(1, OperatorRequest.SetValue.of(EventRetention.AGE_KEY, "7d"));
      rig.ask(1, OperatorRequest.SetValue.of(Retention.SIZE_KEY, "1g"));

      assertThat(apply(rig, EVENTS, false)).isInstanceOf(OperatorReply.Applied.class);
    }
  }

  private static List<Object> describe(ClusterMap map) {
    Program program = new Programs().latest(map);
    List<Object> facts = new ArrayList<>();
    program.types().forEach(type -> facts.add(type.schema()));
    for (RuleVersion rule : program.rules()) {
      facts.add(List.of(rule.key(), rule.fromNs(), rule.drainFromNs(), rule.untilNs()));
      rule.routes().forEach(r -> facts.add(List.of(r.type().index(), r.fromNs(), r.untilNs())));
      map.changes().forEach(change -> facts.add(program.info(rule.name(), change.effectiveNs())));
    }
    return facts;
  }
}
