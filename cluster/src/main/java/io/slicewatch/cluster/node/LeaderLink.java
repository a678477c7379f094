package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.ControlMessage.Heartbeat;
import io.slicewatch.cluster.control.ControlMessage.Leadership;
import io.slicewatch.cluster.control.ControlMessage.Redirect;
import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Command;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the controller's leader, and sends it heartbeats and commands.
 *
 * <p>A new leader announces itself to every node, and the latest commands then go to it at once: a
 * log that lost its partner together with the old leader is waiting for one of them.
 */
final class LeaderLink {
  private static final long COMMANDS_KEPT_NS = Duration.ofSeconds(3).toNanos();
  private static final int MOST_COMMANDS_KEPT = 256;
  private static final int MISSES_BEFORE_SEARCH = 2;
  private static final int HURRIED_BEATS_A_PERIOD = 40;

  private final Context context;
  private final PeerAddresses peers;
  private final Supplier<Heartbeat> heartbeats;
  private final LinkedHashMap<Command, Long> commands = new LinkedHashMap<>();
  private @Nullable Leadership leadership;
  private Context.@Nullable Timer timer;
  private long dueNs;
  private int misses;
  private int searches;
  private int calls;
  private int hint = Consensus.NOBODY;

  LeaderLink(Context context, PeerAddresses peers, Supplier<Heartbeat> heartbeats) {
    this.context = context;
    this.peers = peers;
    this.heartbeats = heartbeats;
  }

  /** The last leader heard of, which may be gone. */
  @Nullable Leadership leadership() {
    return leadership;
  }

  boolean hasLeader() {
    return leadership != null && misses <= MISSES_BEFORE_SEARCH;
  }

  /** Takes a sign of a leader, and tells whether that leader is news. */
  boolean heardOf(Leadership heard) {
    if (heard.equals(leadership)
        || (leadership != null && hasLeader() && !heard.isAfter(leadership))) {
      return false;
    }
    leadership = heard;
    misses = 0;
    commands.values().removeIf(sentNs -> context.monotonicNs() - sentNs > COMMANDS_KEPT_NS);
    commands.keySet().forEach(command -> context.send(Consensus.address(heard.node()), command));
    hurry();
    return true;
  }

  /** The leader has answered a heartbeat. */
  void answered() {
    misses = 0;
    beatIn(periodNs());
  }

  void redirected(int from, Redirect redirect) {
    peers.addVoters(redirect.voters());
    if (leadership != null && leadership.node() == from) {
      misses = MISSES_BEFORE_SEARCH + 1;
    }
    if (redirect.leader() != Consensus.NOBODY && redirect.leader() != from) {
      hint = redirect.leader();
      hurry();
    }
  }

  void send(Command command) {
    commands.putLast(command, context.monotonicNs());
    if (commands.size() > MOST_COMMANDS_KEPT) {
      commands.pollFirstEntry();
    }
    sendOnce(command);
  }

  /** Sends what will be out of date by the time that there is another leader. */
  void sendOnce(Message message) {
    if (leadership != null) {
      context.send(Consensus.address(leadership.node()), message);
    }
  }

  /** Sends the next heartbeat soon. The larger the cluster, the less soon. */
  void hurry() {
    long soonNs = peers.count() > 100 ? periodNs() / 3 : periodNs() / HURRIED_BEATS_A_PERIOD;
    if (timer == null || dueNs - context.monotonicNs() > soonNs) {
      beatIn(context.random().nextLong(soonNs));
    }
  }

  private void beatIn(long delayNs) {
    if (timer != null) {
      timer.cancel();
    }
    dueNs = context.monotonicNs() + delayNs;
    timer = context.schedule(delayNs, this::beat);
  }

  private void beat() {
    misses = Math.min(misses + 1, MISSES_BEFORE_SEARCH + 1);
    int target = leadership != null && hasLeader() ? leadership.node() : nextCandidate();
    Heartbeat heartbeat = heartbeats.get();
    context.send(Consensus.address(target), heartbeat);
    List<Integer> contacts = peers.contacts();
    boolean mayBeLost = leadership == null || peers.voters().equals(List.of(context.self().node()));
    if (mayBeLost && !contacts.isEmpty()) {
      context.send(
          Consensus.address(contacts.get(Math.floorMod(calls++, contacts.size()))), heartbeat);
    }
    beatIn(periodNs() / 2);
  }

  /** The voters in turn, and after each round any node, in case they have all been replaced. */
  private int nextCandidate() {
    int hinted = hint;
    hint = Consensus.NOBODY;
    if (hinted != Consensus.NOBODY) {
      return hinted;
    }
    List<Integer> voters = peers.voters();
    int turn = Math.floorMod(searches++, voters.size() + 1);
    return turn < voters.size() ? voters.get(turn) : peers.any(context.random());
  }

  private long periodNs() {
    return ClusterMap.heartbeatPeriodNs(peers.count());
  }
}
