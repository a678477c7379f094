package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a keeper when a disk is known to be gone. A {@link KeptCensus} takes minutes so that a node
 * can restart meanwhile, but an operator who replaces machines would by then have replaced the
 * next. All nodes see the same maps, so all then make their rounds short together.
 */
final class LostDiskWatch {
  private static final int SECONDS_A_SHORT_ROUND = 2;

  /** Old reports expire, and what is alone is found and asked for, with a few rounds to spare. */
  private static final int SECONDS_OF_A_CENSUS = 20 * SECONDS_A_SHORT_ROUND;

  private static final int MOST_SECONDS = 360;

  private long second;
  private long lostSecond;
  private long hurriesUntilSecond;

  /** A node on a new disk is told only of the map that has it, and may soon lead a lane. */
  void started(@Nullable Member self, boolean hasFiles) {
    if (!hasFiles && self != null && !self.replacedFolders().isEmpty()) {
      hurriesUntilSecond = SECONDS_OF_A_CENSUS;
    }
  }

  void mapChanged(ClusterMap before, ClusterMap now) {
    if (before.members().stream().anyMatch(member -> hasLostItsDisk(member, now))) {
      lostSecond = second;
      hurriesUntilSecond = second + SECONDS_OF_A_CENSUS;
    } else if (hurries() && !primaries(before).equals(primaries(now))) {
      // A lane's new primary starts its census anew.
      hurriesUntilSecond = Math.min(second + SECONDS_OF_A_CENSUS, lostSecond + MOST_SECONDS);
    }
  }

  /** One that leaves while it is up has handed its events on. */
  private static boolean hasLostItsDisk(Member member, ClusterMap now) {
    Member successor = now.member(member.id());
    return successor == null ? !member.up() : successor.hasOtherFolderThan(member);
  }

  private static List<Integer> primaries(ClusterMap map) {
    return map.lanes().stream().map(lane -> lane.primary().node()).toList();
  }

  /** Moves on by a second, and tells whether a short round ends. */
  boolean tick() {
    second++;
    return hurries() && second % SECONDS_A_SHORT_ROUND == 0;
  }

  /** Whether files may be alone that have not been found yet. */
  boolean hurries() {
    return second < hurriesUntilSecond;
  }
}
