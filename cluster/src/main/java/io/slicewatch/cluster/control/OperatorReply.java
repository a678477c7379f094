package io.slicewatch.cluster.control;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link OperatorRequest}. */
public interface OperatorReply extends Message {
  /** The request has taken effect, as {@code message} says. */
  record Done(String message) implements OperatorReply {}

  /**
   * The request has not been carried out.
   *
   * @param retry false if the request itself is wrong; true if the cluster could not finish in
   *     time, in which case it may yet take effect
   */
  record Refused(String message, boolean retry) implements OperatorReply {}

  /**
   * What a node knows. This reply never leaves the node.
   *
   * @param map null until the node has one
   * @param services the node's clock and programs, null until it runs its share of the map
   * @param notReady why this node thinks that events cannot be accepted, or null if they can: it
   *     has cluster time and a map with lanes
   */
  record NodeView(
      @Nullable ClusterMap map, @Nullable NodeServices services, @Nullable String notReady)
      implements OperatorReply {
    public static final String DRAINED = "this node has been drained, and is no longer a member";
  }

  /** What a joining node needs for its {@code NodeConfig}. */
  record Joined(long clusterId, int node, Map<Integer, String> seeds) implements OperatorReply {
    private static final int SEEDS_BESIDE_VOTERS = 16;

    /** The member that has this endpoint, or null if there is none. */
    public static @Nullable Joined at(String endpoint, ClusterMap map) {
      List<Integer> voters = map.voters();
      Map<Integer, String> seeds = new TreeMap<>();
      Member found = null;
      for (Member member : map.members()) {
        found = member.endpoint().equals(endpoint) ? member : found;
        if (seeds.size() < SEEDS_BESIDE_VOTERS || voters.contains(member.id())) {
          seeds.put(member.id(), member.endpoint());
        }
      }
      return found == null ? null : new Joined(map.settings().clusterId(), found.id(), seeds);
    }
  }

  /**
   * The rules are in force, or on a dry run would be.
   *
   * @param effectiveNs when they took effect; 0 on a dry run
   * @param removedFiles the names of the files that the cluster no longer has
   * @param sourceNotes a sentence for each change that running sources may not be ready for
   * @param warnings the compiler's, for the files that were given
   */
  record Applied(
      int change,
      long effectiveNs,
      List<RuleOutcome> rules,
      List<String> removedFiles,
      List<String> sourceNotes,
      List<String> warnings)
      implements OperatorReply {}

  /** Nothing was done, because the rules have changed since those that a change was based on. */
  record Overtaken() implements OperatorReply {}

  /**
   * A change of rules is in force.
   *
   * @param typesBefore the event types that have a past for new and changed rules
   */
  record InForce(int change, long effectiveNs, Set<String> typesBefore) implements OperatorReply {}

  /**
   * What a change does to one rule.
   *
   * @param pastIsGap whether the rule starts in doubt, because events of its types may have come
   *     before it
   */
  record RuleOutcome(String rule, Kind kind, boolean pastIsGap) {
    /**
     * Live instances follow an adjusted rule at once, and finish under the old text of a changed
     * one.
     */
    public enum Kind {
      ADDED,
      UNCHANGED,
      ADJUSTED,
      CHANGED,
      REMOVED
    }
  }
}
