package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Lets a voter tell lanes when it last heard from most voters, so that each lane of a large cluster
 * need ask only one. See {@link MajorityContact}.
 */
public final class VoterContact {
  private static final long KNOCK_NS = Duration.ofMillis(90).toNanos();

  /** From a lane to a voter's agent. A voter that has heard no majority does not answer. */
  public record Ask() implements Message {}

  /** Most voters, with the sender, had answered it this long ago. */
  public record Heard(long agoNs) implements Message {}

  private final Context context;
  private final Map<Integer, Long> heardNsByVoter = new HashMap<>();
  private long knockedNs;

  public VoterContact(Context context) {
    this.context = context;
    this.knockedNs = context.monotonicNs() - KNOCK_NS;
  }

  /** Takes the answer to a knock. */
  public void heard(int node) {
    heardNsByVoter.put(node, context.monotonicNs());
  }

  /** The leader has enough to do, and is knocked at only if the others are too few. */
  public void answer(Address lane, ClusterMap map, int leader) {
    int self = context.self().node();
    long nowNs = context.monotonicNs();
    heard(self);
    heardNsByVoter.keySet().retainAll(map.voters());
    Optional<Long> agoNs =
        heardNsByVoter.values().stream()
            .map(heardNs -> nowNs - heardNs)
            .sorted()
            .skip(map.voters().size() / 2)
            .findFirst();
    agoNs.ifPresent(ns -> context.send(lane, new Heard(ns)));
    if (nowNs - knockedNs >= KNOCK_NS) {
      boolean sparesLeader = agoNs.filter(ns -> ns <= nowNs - knockedNs).isPresent();
      knockedNs = nowNs;
      map.voters().stream()
          .filter(node -> node != self && !(sparesLeader && node == leader))
          .forEach(node -> context.send(Address.agent(node), new LogMessage.Knock()));
    }
  }
}
