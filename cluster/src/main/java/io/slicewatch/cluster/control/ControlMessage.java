package io.slicewatch.cluster.control;

import io.slicewatch.cluster.clock.ClockVote;
import io.slicewatch.cluster.clock.SkewHistory.PastSkew;
import io.slicewatch.cluster.clock.TimerError;
import io.slicewatch.cluster.map.Ancestry;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.runtime.MessageCodec;
import io.slicewatch.cluster.services.DiskRoom;
import io.slicewatch.cluster.shard.CopyCheckpointed;
import io.slicewatch.cluster.shard.ShardLoad;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What agents and controllers say to each other. */
public sealed interface ControlMessage extends Message {
  /**
   * Who leads.
   *
   * @param token names this stretch of leading, so that a request that was long on its way, and may
   *     have been carried out since, means nothing to a later leader
   */
  record Leadership(int node, long generation, int term, long token) {
    public boolean isAfter(Leadership other) {
      return generation != other.generation ? generation > other.generation : term > other.term;
    }
  }

  /**
   * A node is alive, with what its actors have reported since the last one.
   *
   * @param ancestry that of the newest map that it has, on disk or not
   * @param sentNs on the sender's monotonic clock
   * @param echo null if the node has had no pulse yet
   * @param witnessSetNs when the witness of the vote in {@code clock} was last set
   * @param skews the wall clocks' past skews that the node knows of. Null from 0.3.0 and earlier
   * @param timerError what the node adds to its bounds. Null from 0.3.0 and earlier
   */
  record Heartbeat(
      Member node,
      long mapVersion,
      Ancestry ancestry,
      long sentNs,
      ClockVote clock,
      @Nullable Echo echo,
      Health health,
      List<CopyCheckpointed> checkpoints,
      List<ShardLoad> shards,
      List<LaneLoad> lanes,
      long witnessSetNs,
      @Nullable List<PastSkew> skews,
      @Nullable TimerError timerError)
      implements ControlMessage {}

  /**
   * Whether a node that runs can also do its work.
   *
   * @param roomBytes what its logs may still write
   * @param diskIsStuck whether a small write has taken many seconds, as on a full or hung disk
   * @param lacksRoom whether its disk has had no room for a checkpoint or a spill for as long
   * @param unreachable members that it needs, and that do not answer it
   * @param foundRunning members that are down in the map, but answer it
   * @param foundSlow members that keep answering it late, while others do not
   * @param foundLossy those of them that were late on several occasions, and not for want of a core
   * @param isSlow whether most members that it has asked keep answering it late
   * @param isStopping whether its process has been told to end
   * @param holdsKeptEvents whether it has any that a drain must hand on first
   * @param diskIsSlow whether its last small write took so long that a log would leave it
   * @param passingBytes see {@link DiskRoom}. Release 0.4.0 leaves it out
   * @param isSaturated whether its cores have no idle time. Release 0.4.0 leaves it out too
   * @param forStatesBytes see {@link DiskRoom#forStatesBytes}. It is null from release 0.4.0
   * @param lacksKeptCopies whether kept events that it has may be on no other node
   */
  record Health(
      long roomBytes,
      boolean diskIsStuck,
      boolean lacksRoom,
      List<Integer> unreachable,
      List<Integer> foundRunning,
      List<Integer> foundSlow,
      List<Integer> foundLossy,
      boolean isSlow,
      boolean isStopping,
      boolean holdsKeptEvents,
      boolean diskIsSlow,
      long passingBytes,
      boolean isSaturated,
      @Nullable Long forStatesBytes,
      boolean lacksKeptCopies) {
    DiskRoom room() {
      return new DiskRoom(roomBytes, passingBytes);
    }
  }

  /** Between agents, to time a link. The receiver of one that doubts it times its own links too. */
  record Ping(long round, boolean doubts) implements ControlMessage {}

  /**
   * The answer to {@link Ping}.
   *
   * @param wasHeldUp whether the sender has just had to wait for a core
   */
  record Pong(long round, boolean wasHeldUp) implements ControlMessage {}

  /**
   * A controller has taken an operator's word for its disk. It tells the asker and its own agent.
   */
  record Vouched(OperatorRequest.Vouch word) implements ControlMessage {}

  /**
   * Lets the leader tell how long a heartbeat was on its way.
   *
   * @param leaderNs when that leader sent its last pulse, on its own monotonic clock
   * @param receivedNs when the pulse arrived, and {@code sentNs} when this left, on the node's
   */
  record Echo(long token, long leaderNs, long receivedNs, long sentNs) {}

  /**
   * The leader's answer to a heartbeat, with what the node lacks of the map.
   *
   * @param bootId the heartbeat's, since its time means nothing to a later process
   * @param leaderNs the leader's monotonic clock
   * @param clusterNs 0 if the leader does not know the time yet
   * @param skews as in a heartbeat, of all the nodes that the leader has heard
   */
  record Pulse(
      Leadership leadership,
      Ancestry ancestry,
      long bootId,
      long sentNs,
      long leaderNs,
      long clusterNs,
      boolean disksAreLow,
      List<MapDelta> deltas,
      @Nullable PackedMap whole,
      @Nullable List<PastSkew> skews)
      implements ControlMessage {}

  /** The leader's answer to a process whose node ID has passed to a new folder, at this address. */
  record Replaced(long bootId, String endpoint) implements ControlMessage {}

  /** Anyone else's answer to a heartbeat: where the voters are, and perhaps which of them leads. */
  record Redirect(int leader, Map<Integer, String> voters) implements ControlMessage {}

  /**
   * The map has a new version, the controller has a new leader, or that leader misses the receiver.
   *
   * @param wallNs the leader's wall clock, by which its ancestry is dated
   * @param relayTo the nodes to which the receiver passes this on
   */
  record Push(
      Leadership leadership,
      Ancestry ancestry,
      long wallNs,
      @Nullable MapDelta delta,
      List<Integer> relayTo)
      implements ControlMessage {}

  /** A request that an agent passes to the leader, perhaps more than once. */
  record Forward(long id, long token, Parcel request) implements ControlMessage {}

  /**
   * The reply to a {@link Forward}.
   *
   * @param version the map that shows the request's effect, or -1 if it had none
   */
  record Answer(long id, long version, Parcel reply) implements ControlMessage {}

  /** A message inside another. */
  record Parcel(byte[] bytes) {
    public static Parcel of(Message message) {
      return new Parcel(MessageCodec.encode(message));
    }

    /** Null if this release does not know the type. */
    public @Nullable Message open() {
      return MessageCodec.decode(bytes);
    }
  }

  /** From a controller to its own agent: a map from its disk, good only for finding other nodes. */
  record Stored(ClusterMap map, Ancestry ancestry) implements ControlMessage {}

  /** From a controller to its own agent: any map that was on its disk has been sent. */
  record Loaded() implements ControlMessage {}

  /** From an agent to its own controller: the newest committed map that it has. */
  record Learned(ClusterMap map) implements ControlMessage {}
}
