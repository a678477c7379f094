package io.slicewatch.cluster.control;

import io.slicewatch.cluster.clock.SlewedClock;
import io.slicewatch.cluster.control.ControlMessage.Heartbeat;
import io.slicewatch.cluster.control.ControlMessage.Learned;
import io.slicewatch.cluster.control.ControlMessage.Redirect;
import io.slicewatch.cluster.control.ControlMessage.Stored;
import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.control.consensus.Impasse;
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
      case Request.GetStatus _ ->
          consensus.diagnose(impasse -> context.send(from, status(impasse)));
      case Request.OverrideVoters(List<Integer> gone) ->
          consensus.override(gone, impasse -> context.send(from, overridden(impasse, gone)));
      case Request.Vouch word -> {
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

  private ControllerStatus status(Impasse impasse) {
    return ControllerStatus.leaderless(consensus.term(), List.of(Waits.of(impasse)));
  }

  private static Reply overridden(@Nullable Impasse impasse, List<Integer> gone) {
    if (impasse == null) {
      return new Reply.Refused("this node is still learning who the voters are", true);
    }
    if (impasse.endsWithout(gone)) {
      return new Reply.Done(
          "the controller starts again without " + Waits.nodes(impasse.missing()));
    }
    String why =
        impasse.needsOperator()
            ? "there is no answer from "
                + Waits.nodes(impasse.missing())
                + ", and all must be named"
            : "the controller has enough voters";
    return new Reply.Refused("nothing was overridden: " + why, false);
  }
}
