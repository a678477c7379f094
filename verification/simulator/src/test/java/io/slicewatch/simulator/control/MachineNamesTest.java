package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Machines whose names change when they reboot. */
class MachineNamesTest {
  private static final String REBOOTED = Member.KERNEL_PREFIX + "2";

  @Test
  void aNodeThatStaysAwayAfterARebootIsNotTakenForASecondMachine() {
    try (ControlRig rig = ControlRig.started(1, 6, 1)) {
      List<Integer> all = rig.running();
      int away =
          all.stream().filter(node -> !rig.map(0).voters().contains(node)).findAny().orElseThrow();
      all.forEach(node -> rig.host(node).losePower());

      all.stream().filter(node -> node != away).forEach(node -> rig.bootOn(node, REBOOTED));
      rig.run(15);

      assertThat(rig.map(rig.running().getFirst()).members())
          .extracting(Member::machine)
          .hasSize(6)
          .containsOnly(REBOOTED);
    }
  }

  @Test
  void thatHoldsAlsoIfOnlyTheVotersComeBack() {
    try (ControlRig rig = ControlRig.started(1, 4, 1)) {
      List<Integer> voters = rig.map(0).voters();
      rig.running().forEach(node -> rig.host(node).losePower());
      voters.forEach(node -> rig.bootOn(node, REBOOTED));
      rig.run(15);

      assertThat(rig.map(0).members()).extracting(Member::machine).containsOnly(REBOOTED);
    }
  }

  @Test
  void aNodeThatMovesToAnotherMachineLeavesItsOldNeighboursWhereTheyAre() {
    try (ControlRig rig = ControlRig.started(1, 4, 1)) {
      rig.host(3).losePower();

      rig.bootOn(3, REBOOTED);
      rig.run(15);

      assertThat(rig.map(0).members())
          .extracting(Member::machine)
          .containsExactly("m0", "m0", "m0", REBOOTED);
    }
  }
}
