package io.slicewatch.cluster.control;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Revision;
import io.slicewatch.cluster.map.RuleEdit;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an operator can ask. Send it to any node's agent, which finds the leader, tries again
 * through elections and sends exactly one {@link OperatorReply}: the one named here or {@link
 * OperatorReply.Refused}, within {@link #PATIENCE_SECONDS}. Every request is safe to repeat.
 */
public sealed interface OperatorRequest extends Message {
  /** How long an agent tries before it refuses with {@code retry} set. */
  int PATIENCE_SECONDS = 20;

  /** Answered at once with {@link OperatorReply.NodeView}, from what this node knows. */
  record GetView() implements OperatorRequest {}

  /**
   * Answered at once with {@link OperatorReply.NodeView}. The sender, a long-lived actor on the
   * same node, then gets a {@code MapUpdate} for the current map and for every newer one.
   */
  record Follow() implements OperatorRequest {}

  /** Answered with {@link ControllerStatus} within a second, also when there is no leader. */
  record GetStatus() implements OperatorRequest {}

  /**
   * Answered with {@link OperatorReply.Done} once the node runs on all that the leader has decided.
   */
  record CatchUp() implements OperatorRequest {}

  /**
   * Adds a member, or finds the one with this endpoint. Answered with {@link OperatorReply.Joined}.
   */
  record Join(String endpoint, String machine, int cores, long memoryBytes)
      implements OperatorRequest {}

  /**
   * Adds rule files, or replaces those with the same base names. Answered with {@link
   * OperatorReply.Applied} once they are in force.
   *
   * @param ruleFiles text by file name
   * @param remove the names of files to take out
   * @param prune takes out every file of the author's team that is not given
   * @param fresh declares that new and changed rules have no past
   */
  record ApplyRules(
      Map<String, String> ruleFiles,
      List<String> remove,
      boolean prune,
      boolean fresh,
      boolean dryRun,
      @Nullable Integer ifChange,
      Author author)
      implements OperatorRequest {
    /**
     * An operator's request with no {@code ifChange}, the number that the newest change must have.
     */
    public ApplyRules(
        Map<String, String> ruleFiles,
        List<String> remove,
        boolean prune,
        boolean fresh,
        boolean dryRun) {
      this(ruleFiles, remove, prune, fresh, dryRun, null, Author.OPERATOR);
    }

    /** A request that leaves the other files alone. */
    public ApplyRules(Map<String, String> ruleFiles, boolean fresh, boolean dryRun) {
      this(ruleFiles, List.of(), false, fresh, dryRun);
    }
  }

  /**
   * The part of {@link ApplyRules} that the leader does, once the files are known to compile.
   * Answered with {@link OperatorReply.InForce}, or with {@link OperatorReply.Overtaken}.
   *
   * @param ruleFiles all that the cluster is to have
   * @param edit the difference from the rules of change {@code after}, or null if it is large
   * @param edited the rules that are edited or gone, and are to be suspended no longer
   * @param after the change on whose files these are based
   */
  record ChangeRules(
      Map<String, String> ruleFiles,
      boolean fresh,
      @Nullable RuleEdit edit,
      List<String> edited,
      int after,
      Revision revision)
      implements OperatorRequest {}

  /**
   * Stops some rules, or with {@code resume} starts them again. Answered with {@link
   * OperatorReply.Done} once that is in force.
   */
  record SuspendRules(List<String> rules, boolean resume, Author author)
      implements OperatorRequest {
    public SuspendRules(List<String> rules, boolean resume) {
      this(rules, resume, Author.OPERATOR);
    }
  }

  /**
   * Starts to empty some nodes, which may be dead, or with {@code cancel} stops that. Answered with
   * {@link OperatorReply.Done}. Each leaves the map once it holds nothing.
   */
  record Drain(List<Integer> nodes, boolean cancel) implements OperatorRequest {
    public Drain(int node, boolean cancel) {
      this(List.of(node), cancel);
    }
  }

  /**
   * Says that the agent's own process is about to end. Answered with {@link OperatorReply.Done}
   * once other nodes have taken over its logs, however long that takes.
   */
  record HandOver() implements OperatorRequest {}

  /**
   * Declares that a restarted node's disk is not an old copy, so that the logs that wait for its
   * missing partner go on. Answered with {@link OperatorReply.Done}.
   *
   * @param restored declares instead that it is one, which makes a gap from where its logs end
   */
  record Vouch(int node, boolean restored) implements OperatorRequest {
    public Vouch(int node) {
      this(node, false);
    }
  }

  /**
   * Declares that some nodes are gone for good with their disks, and drains them. What only they
   * held becomes a gap. Answered with {@link OperatorReply.Done}.
   */
  record GiveUpDisks(List<Integer> nodes) implements OperatorRequest {}

  /**
   * Gives a new cluster the settings of one that is lost, whose events are a past that no rule here
   * has seen. Answered with {@link OperatorReply.Done}.
   *
   * @param backup names the backup's contents, so that a repeat can be told from another backup
   * @param ruleFiles those that are applied next
   */
  record Succeed(String backup, Settings earlier, Map<String, String> ruleFiles)
      implements OperatorRequest {}

  /**
   * Gives up on the voters that are missing, and restarts the controller from the newest state that
   * can be reached. Answered with {@link OperatorReply.Done}.
   *
   * @param gone the nodes that the operator knows to be gone. If any other voter is missing too, it
   *     may be running behind a partition, and the request is refused
   */
  record OverrideVoters(List<Integer> gone) implements OperatorRequest {}

  /**
   * Raises the cluster to the level of its nodes' release, after which no older release can run it.
   * Answered with {@link OperatorReply.Done} once that is in force.
   */
  record FinalizeUpgrade() implements OperatorRequest {}

  /**
   * Sets one of the settings' values, or removes it. Answered with {@link OperatorReply.Done}, or
   * with {@link OperatorReply.Overtaken} if it has a basis that no longer holds.
   *
   * @param basis stands for the settings and rules on which it was decided, or is 0 for any
   */
  record SetValue(String key, @Nullable String value, long basis) implements OperatorRequest {
    public static SetValue of(String key, @Nullable String value) {
      return new SetValue(key, value, 0);
    }

    /** The same, but only while the settings and the rules are still as in a map. */
    public SetValue basedOn(ClusterMap map) {
      HashStream64 hash = Hashing.komihash5_0().hashStream().putInt(map.changes().size());
      new TreeMap<>(map.settings().values())
          .forEach((name, text) -> hash.putString(name).putString(text));
      return new SetValue(key, value, hash.getAsLong() | 1);
    }
  }

  /**
   * Makes one move that the balancer has not asked for, to test moves. Answered with {@link
   * OperatorReply.Done}, or refused if no such move is possible now.
   *
   * @param choice decides which shard, lane, position and nodes
   */
  record Shuffle(Move move, long choice) implements OperatorRequest {
    /** The kinds of move. */
    public enum Move {
      SPLIT_SHARD,
      MERGE_SHARDS,
      MOVE_SHARD,
      MOVE_LOG,
      ADD_LANE
    }
  }
}
