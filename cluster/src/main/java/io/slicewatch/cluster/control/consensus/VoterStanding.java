package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.map.Ancestry;
import io.slicewatch.cluster.map.VoterSeat;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How much a node knows of the controller's state, for comparing with others.
 *
 * @param generation that of its ledger, or -1 on an empty disk
 * @param version that of the newest map that it could give, committed or not
 * @param committedVersion that of the newest map that it knows to be committed
 * @param seats the voters of its generation
 * @param nextSeats the voters in its newest map. They differ if its log ends the generation
 * @param standby that of its generation
 * @param ancestry what a map must descend from for it to take that map
 * @param promised it takes part in no generation below this
 * @param running whether it takes part in its generation
 * @param stalled whether its disk has not synced for seconds, so that it counts towards no commit
 * @param vouched whether an operator has declared that its disk is not an old copy, or is to count
 *     although it may be one
 * @param restored whether it was the latter
 */
public record VoterStanding(
    VoterSeat process,
    long generation,
    int lastTerm,
    long lastIndex,
    long version,
    long committedVersion,
    List<VoterSeat> seats,
    List<VoterSeat> nextSeats,
    @Nullable VoterSeat standby,
    Ancestry ancestry,
    long promised,
    boolean running,
    boolean hearsLeader,
    boolean stalled,
    boolean vouched,
    boolean restored) {

  private static final Comparator<VoterStanding> BY_LOG =
      Comparator.comparingLong(VoterStanding::generation)
          .thenComparingInt(VoterStanding::lastTerm)
          .thenComparingLong(VoterStanding::lastIndex)
          .thenComparingLong(VoterStanding::version)
          .thenComparingInt(standing -> -standing.node());

  int node() {
    return process.node();
  }

  /** The nodes that could hold something newer. */
  List<Integer> voters() {
    return Stream.concat(seats.stream(), nextSeats.stream())
        .map(VoterSeat::node)
        .distinct()
        .toList();
  }

  /** The nodes that can help to start the next generation. */
  List<Integer> electors() {
    return Stream.concat(voters().stream(), seatsAndStandby().stream().map(VoterSeat::node))
        .distinct()
        .toList();
  }

  List<VoterSeat> seatsAndStandby() {
    return standby == null ? seats : Stream.concat(seats.stream(), Stream.of(standby)).toList();
  }

  /** Whether the standby was on this node, which may have restarted since. */
  boolean isStandby(int node) {
    return standby != null && standby.node() == node;
  }

  /** Whether its disk keeps two voters from committing, where their standby might help. */
  boolean holdsUpTwoSeats() {
    return stalled && running && standby != null;
  }

  /** The one with the newest log by Raft's order, unless another has seen a later commit. */
  static VoterStanding newest(Collection<VoterStanding> all) {
    VoterStanding byLog = all.stream().max(BY_LOG).orElseThrow();
    return all.stream()
        .filter(other -> other.generation == byLog.generation)
        .filter(other -> other.committedVersion > byLog.version)
        .max(Comparator.comparingLong(VoterStanding::committedVersion).thenComparing(BY_LOG))
        .orElse(byLog);
  }

  /** Whether this is a later process on the node of a seat, which is then certainly empty. */
  boolean replaces(VoterSeat seat) {
    return seat.node() == node() && !seat.equals(process);
  }

  /** Whether this node certainly remembers all that it acknowledged in one of these seats. */
  boolean trustedIn(List<VoterSeat> among) {
    return vouched || among.contains(process);
  }
}
