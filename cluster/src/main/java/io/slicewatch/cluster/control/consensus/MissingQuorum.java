package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.map.VoterSeat;
import java.util.List;
import java.util.Map;

/**
 * Why the controller has no leader, as one node sees it.
 *
 * @param missing the voters that do not answer
 * @param restarted the voters that answer, but whose disks may be old
 * @param needsOperator whether it stays so until a missing voter returns or an operator acts
 * @param vouchingHelps whether the voters that answer are a majority
 */
public record MissingQuorum(
    List<Integer> missing, List<Integer> restarted, boolean needsOperator, boolean vouchingHelps) {

  /** Whether giving up on these nodes is needed, and enough. */
  public boolean endsWithout(List<Integer> gone) {
    return needsOperator && gone.containsAll(missing);
  }

  static MissingQuorum of(Map<Integer, VoterStanding> all) {
    VoterStanding newest = VoterStanding.newest(all.values());
    List<VoterSeat> seats = newest.seats();
    List<Integer> missing =
        newest.voters().stream().filter(n -> !all.containsKey(n)).sorted().toList();
    List<Integer> restarted =
        all.values().stream()
            .filter(other -> newest.voters().contains(other.node()) && !other.trustedIn(seats))
            .map(VoterStanding::node)
            .toList();
    return new MissingQuorum(
        missing,
        restarted,
        !missing.isEmpty() && !QuorumRecovery.canElect(newest, all),
        !restarted.isEmpty() && missing.size() * 2 < seats.size());
  }
}
