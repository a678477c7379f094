package io.slicewatch.cluster.control;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.VoterSeat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the controller's voters: five where there are five machines, and otherwise three. It is
 * also three if only that keeps most of them out of one zone.
 */
public final class Voters {
  private static final int MANY = 5;
  private static final int FEW = 3;

  private Voters() {}

  /**
   * Spreads the seats over as many zones and machines as possible, and within that keeps the
   * present voters.
   *
   * @param present the present voters, with the one that should stay first at their head
   */
  public static List<VoterSeat> choose(List<Member> eligible, List<Integer> present) {
    long machines = eligible.stream().map(Member::machine).distinct().count();
    List<Member> chosen = spread(eligible, present, machines >= MANY ? MANY : FEW);
    List<Member> fewer = spread(eligible, present, FEW);
    return (zoneOfMost(chosen).isPresent() && zoneOfMost(fewer).isEmpty() ? fewer : chosen)
        .stream().map(node -> new VoterSeat(node.id(), node.bootId())).toList();
  }

  /** The zone whose loss would leave no majority of these voters, if there is one. */
  public static Optional<String> zoneOfMost(List<Member> voters) {
    return voters.stream()
        .filter(node -> 2 * voters.stream().filter(node::sharesZoneWith).count() >= voters.size())
        .map(Member::zone)
        .findFirst();
  }

  private static List<Member> spread(List<Member> eligible, List<Integer> present, int seats) {
    int wanted = Math.min(seats, eligible.size());
    List<Member> chosen = new ArrayList<>();
    Comparator<Member> best =
        Comparator.<Member>comparingLong(
                node -> chosen.stream().filter(node::sharesZoneWith).count())
            .thenComparingLong(
                node -> chosen.stream().filter(c -> c.machine().equals(node.machine())).count())
            .thenComparingInt(
                node -> present.contains(node.id()) ? present.indexOf(node.id()) : present.size());
    while (chosen.size() < wanted) {
      chosen.add(eligible.stream().filter(n -> !chosen.contains(n)).min(best).orElseThrow());
    }
    return chosen;
  }

  /** Whether most of the seats would still vote if this node stopped. */
  public static boolean canDoWithout(ClusterMap map, int node) {
    List<VoterSeat> seats = map.control().seats();
    return 2 * seats.stream().filter(seat -> seat.node() != node && isTaken(map, seat)).count()
        > seats.size();
  }

  /** A node that has restarted votes only once its new process has been given the seat. */
  private static boolean isTaken(ClusterMap map, VoterSeat seat) {
    Member member = map.member(seat.node());
    return member != null && member.up() && member.bootId() == seat.bootId();
  }
}
