package io.slicewatch.simulator.control;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.consensus.RaftWire;
import io.slicewatch.simulator.world.Network;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three voters that have never restarted must elect a leader, whatever came before. */
class StuckElectionTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void anOldLeaderWithTheLongerLogAndAVoterWithTheHigherTermAgree(long seed) {
    try (ControlRig rig = ControlRig.started(seed, 3, 3)) {
      rig.run(5);
      int old = rig.status(0).leader();
      long term = rig.status(0).term();
      // The leader is cut off with an entry that only it has. The others' votes are too slow for
      // their elections, so their term rises.
      Network network = rig.world.network();
      network.setFilter((from, to, message) ->
          from.node() == old
              || to.node() == old
              || (message instanceof RaftWire.Vote vote && !vote.trial()));
      rig.send(old, OperatorRequest.SetValue.of("key", "value"), _ -> {});
      // A candidate dies just as it is voted for, and the network is perfect from then on.
      network.addObserver((_, to, message) -> {
        if (message instanceof RaftWire.Vote(var header, boolean trial, boolean granted)
            && granted
            && !trial
            && header.term() > term + 1
            && rig.running().size() == 3) {
          rig.host(to.node()).losePower();
        }
      });
      rig.await("a second election", 10, () -> rig.running().size() == 2);
      rig.run(1);
      network.setFilter((_, _, _) -> false);

      rig.await("a leader, and logs that have failed over", 300, rig::allReady);
    }
  }
}
