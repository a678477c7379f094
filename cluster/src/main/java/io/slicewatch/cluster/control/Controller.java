package io.slicewatch.cluster.control;

import io.slicewatch.cluster.clock.SlewedClock;
import io.slicewatch.cluster.control.ControlMessage.Heartbeat;
import io.slicewatch.cluster.control.ControlMessage.Learned;
import io.slicewatch.cluster.control.ControlMessage.Redirect;
import io.slicewatch.cluster.control.ControlMessage.Stored;
import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.control.consensus.MissingQuorum;
import io.slicewatch.cluster.map.Ancestry;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the controller. Every node runs one, so that any can become a voter, and on the
 * node that wins the election it holds the {@link Leader}.
 */
public final class Controller implements Actor, Consensus.Listener {
  private final Context context;
  private final SlewedClock clock;
  private final Consensus consensus;
  private final @Nullable ClusterMap founding;
  private @Nullable ClusterMap known;
  private @Nullable Leader leader;

  /** Takes the first map of a new cluster only at its explicit first start. */
  public Controller(
      Context context, long bootId, SlewedClock clock, @Nullable ClusterMap founding) {
    this.context = context;
    this.clock = clock;
    this.founding = founding;
    this.consensus = new Consensus(context, bootId, this);
  }

  @Override
  public void start() {
    consensus.start(founding);
  }

  @Override
  public void stop() {
    consensus.stop();
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Learned(ClusterMap map) -> {
        remember(map);
        consensus.learn(map);
      }
      case OperatorRequest.GetStatus _ ->
          consensus.diagnose(missingQuorum -> context.send(from, status(missingQuorum)));
      case OperatorRequest.OverrideVoters(List<Integer> gone) ->
          consensus.override(
              gone, missingQuorum -> context.send(from, overridden(missingQuorum, gone)));
      case OperatorRequest.Vouch word -> {
        consensus.vouch(word.restored());
        Stream.of(from, Address.agent(context.self().node()))
            .distinct()
            .forEach(agent -> context.send(agent, new ControlMessage.Vouched(word)));
      }
      case Heartbeat _ when leader == null || !leader.isActive() -> context.send(from, redirect());
      default -> {
        consensus.receive(from, message);
        if (leader != null && leader.isActive()) {
          leader.receive(from, message);
        }
      }
    }
  }

  @Override
  public void stored(ClusterMap map, Ancestry ancestry) {
    remember(map);
    context.send(Address.agent(context.self().node()), new Stored(map, ancestry));
  }

  @Override
  public void loaded() {
    context.send(Address.agent(context.self().node()), new ControlMessage.Loaded());
  }

  @Override
  public void committed(ClusterMap map, MapDelta delta) {
    if (leader != null) {
      leader.committed(map, delta);
    }
  }

  @Override
  public void lead(ClusterMap map) {
    if (leader == null || !leader.canResume(map)) {
      leader = new Leader(context, consensus, clock, map);
    }
    leader.resume();
  }

  @Override
  public void resign() {
    if (leader != null) {
      leader.suspend();
    }
  }

  private void remember(ClusterMap map) {
    if (known == null || map.version() > known.version()) {
      known = map;
    }
  }

  private Redirect redirect() {
    Map<Integer, String> voters = new TreeMap<>();
    for (int node : consensus.voters()) {
      Member member = known == null ? null : known.member(node);
      if (member != null) {
        voters.put(node, member.endpoint());
      }
    }
    return new Redirect(consensus.leader(), voters);
  }

  private ControllerStatus status(MissingQuorum missingQuorum) {
    return ControllerStatus.leaderless(
        consensus.term(), List.of(ControllerWaits.of(missingQuorum)));
  }

  private static OperatorReply overridden(
      @Nullable MissingQuorum missingQuorum, List<Integer> gone) {
    if (missingQuorum == null) {
      return new OperatorReply.Refused("this node is still learning who the voters are", true);
    }
    if (missingQuorum.endsWithout(gone)) {
      return new OperatorReply.Done(
          "the controller starts again without " + ControllerWaits.nodes(missingQuorum.missing()));
    }
    String why =
        missingQuorum.needsOperator()
            ? "there is no answer from "
                + ControllerWaits.nodes(missingQuorum.missing())
                + ", and all must be named"
            : "the controller has enough voters";
    return new OperatorReply.Refused("nothing was overridden: " + why, false);
  }
}
