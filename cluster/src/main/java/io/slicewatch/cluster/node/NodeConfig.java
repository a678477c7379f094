package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.Voters;
import io.slicewatch.cluster.control.balance.Sizing;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.VoterSeat;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node must know to start.
 *
 * @param self this node as it is now. The map follows if its machine, cores or memory have changed
 * @param seeds {@code host:port} of some members by ID, for use until the node has a map
 * @param contacts {@code host:port} of nodes whose IDs are not known, in case the seeds are stale
 * @param founding set only at the explicit first start of a cluster, alike on every founder. It
 *     must never be stored and given again: a wiped node would found a second cluster
 */
public record NodeConfig(
    long clusterId,
    Member self,
    Map<Integer, String> seeds,
    List<String> contacts,
    @Nullable Founding founding) {
  /** A node that has no contacts. */
  public NodeConfig(
      long clusterId, Member self, Map<Integer, String> seeds, @Nullable Founding founding) {
    this(clusterId, self, seeds, List.of(), founding);
  }

  /**
   * How a cluster begins. It may have a single member, and then accepts nothing until one joins.
   *
   * @param ruleFiles the first rules by file name, already known to compile; usually none
   * @param lanes how many lanes to start with, or 0 to go by the members' cores
   * @param shards how many ranges of positions to start with, or 0 to go by the members' cores
   * @param level see {@link Release}. The simulator starts at a lower one, to test an upgrade
   */
  public record Founding(
      Settings settings,
      List<Member> members,
      Map<String, String> ruleFiles,
      int lanes,
      int shards,
      int level) {

    /** A cluster at this release's highest level. */
    public Founding(
        Settings settings,
        List<Member> members,
        Map<String, String> ruleFiles,
        int lanes,
        int shards) {
      this(settings, members, ruleFiles, lanes, shards, Release.highestLevel());
    }

    /** The cluster's first map, or null for a node that is not among its first voters. */
    @Nullable ClusterMap firstMapFor(int node) {
      List<Member> sorted = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
      List<VoterSeat> seats = Voters.choose(sorted, List.of());
      if (seats.stream().noneMatch(seat -> seat.node() == node)) {
        return null;
      }
      Map<String, String> values = new TreeMap<>(settings.values());
      if (lanes > 0) {
        values.put(Sizing.LANES, Integer.toString(lanes));
      }
      if (shards > 0) {
        values.put(Sizing.SHARDS, Integer.toString(shards));
      }
      ClusterMap map = ClusterMap.empty(settings.withValues(values)).withSeats(seats);
      for (Member member : sorted) {
        map = map.with(member);
      }
      return Sizing.layOut(
          map.with(
              new Change(
                  0, ruleFiles, null, Set.of(), Map.of(), Map.of(), true, 0, Set.of(), true, true,
                  true, null, level)));
    }
  }
}
