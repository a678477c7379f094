package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.control.consensus.RecoveryMessage.Begun;
import io.slicewatch.cluster.control.consensus.RecoveryMessage.Probe;
import io.slicewatch.cluster.control.consensus.RecoveryMessage.Seal;
import io.slicewatch.cluster.control.consensus.RecoveryMessage.Sealed;
import io.slicewatch.cluster.log.ServedSegment;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Lineage;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.map.VoterSeat;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts a generation when no quorum of the last one is running: at the founding, after an outage,
 * and when one of two voters restarts.
 *
 * <p>Voters with no leader probe each other, and the one with the newest log goes on. It seals the
 * others, takes the newest state among their answers, and begins a generation with exactly the
 * processes that answered. This is Paxos's first phase with a stricter quorum. Every committed
 * entry is on a majority of disks, but any disk may be old, so it needs an answer from
 * <em>every</em> voter, or from a majority that have not restarted or that an operator vouches for.
 *
 * <p>A disk that is vouched for as restored may lack what a missing voter knows. Going on from it
 * is therefore an override.
 *
 * <p>Each of two voters has every committed entry, so one that has not restarted lacks only proof
 * that the other will not go on without it. The standby gives that, as it did while it was a voter.
 */
final class QuorumRecovery {
  private static final long FRESH_NS = Duration.ofMillis(1_500).toNanos();
  private static final long ATTEMPT_NS = Duration.ofSeconds(3).toNanos();

  /** An override skips this many generations, so that missing voters that come back are behind. */
  private static final int OVERRIDE_LEAP = 1_000;

  private static final int VOTERS_AFTER_OVERRIDE = 3;

  private record Heard(VoterStanding standing, long atNs) {}

  /** Only an override has a fork. */
  private record Attempt(
      long generation,
      Lineage.@Nullable Fork fork,
      long startedNs,
      List<Integer> asked,
      Map<Integer, Sealed> answers) {}

  private final Context context;
  private final Supplier<VoterStanding> self;
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private final Map<VoterSeat, List<ServedSegment>> served = new LinkedHashMap<>();
  private @Nullable Attempt attempt;

  QuorumRecovery(Context context, Supplier<VoterStanding> self) {
    this.context = context;
    this.self = self;
  }

  void probe(Collection<Integer> nodes) {
    Probe probe = new Probe(self.get());
    nodes.stream().filter(node -> node != context.self().node()).forEach(n -> send(n, probe));
  }

  void heard(VoterStanding standing) {
    heard.put(standing.node(), new Heard(standing, context.monotonicNs()));
  }

  /** Asks all members what an override must take account of. */
  void prepareOverride(Collection<Integer> members) {
    probe(members);
    members.forEach(node -> send(node, new RecoveryMessage.AskServed()));
  }

  void takeServed(RecoveryMessage.Served answer) {
    served.put(answer.standing().process(), answer.segments());
  }

  /** Whether each node that answers has searched its disk, unless that disk is stalled. */
  boolean knowsServedSegments() {
    return standings().values().stream()
        .allMatch(each -> each.stalled() || served.containsKey(each.process()));
  }

  /** Standings from before a generation began say nothing about it. */
  void forget() {
    heard.clear();
    served.clear();
    attempt = null;
  }

  /** This node's standing, and those that it has heard lately. */
  Map<Integer, VoterStanding> standings() {
    heard.values().removeIf(old -> context.monotonicNs() - old.atNs > FRESH_NS);
    Map<Integer, VoterStanding> all = new TreeMap<>();
    heard.forEach((node, fresh) -> all.put(node, fresh.standing));
    all.put(context.self().node(), self.get());
    return all;
  }

  /**
   * Begins an attempt if one is needed, would be safe, and is this node's to make.
   *
   * @param giveUp is asked instead to override some voters, if only that can go on without them
   */
  void consider(Consumer<List<Integer>> giveUp) {
    if (attempt != null && context.monotonicNs() - attempt.startedNs < ATTEMPT_NS) {
      return;
    }
    Map<Integer, VoterStanding> all = standings();
    VoterStanding own = self.get();
    all.keySet().retainAll(own.electors());
    // A standby that helps takes a seat, and two seats commit nothing unless both can write.
    all.values().removeIf(other -> other.stalled() && !own.voters().contains(other.node()));
    List<VoterStanding> voters =
        all.values().stream().filter(other -> own.voters().contains(other.node())).toList();
    if (own.voters().contains(own.node())) {
      VoterStanding newest = VoterStanding.newest(voters);
      boolean needed = !canElect(newest, all) || needsUnseatedNode(newest, all);
      if (newest.node() == own.node() && needed && enough(newest, all)) {
        MissingQuorum missingQuorum = MissingQuorum.of(all);
        if (missingQuorum.needsOperator() && voters.stream().anyMatch(VoterStanding::restored)) {
          giveUp.accept(missingQuorum.missing());
        } else {
          seal(List.copyOf(all.keySet()), highestGeneration(all.values()) + 1, null);
        }
      }
    }
  }

  /** Begins a generation with whoever answered the latest probe. */
  void override() {
    Map<Integer, VoterStanding> all = standings();
    VoterStanding newest = VoterStanding.newest(all.values());
    List<Integer> voters = newest.voters();
    long present = voters.stream().filter(all::containsKey).count();
    List<Integer> asked =
        all.keySet().stream()
            .sorted(
                Comparator.comparingInt(n -> n == newest.node() ? 0 : voters.contains(n) ? 1 : 2))
            .limit(Math.max(VOTERS_AFTER_OVERRIDE, present + 1))
            .toList();
    long consulted = all.values().stream().mapToLong(VoterStanding::version).max().orElseThrow();
    var fork = new Lineage.Fork(context.random().nextLong(), consulted, context.wallNs());
    seal(asked, highestGeneration(all.values()) + OVERRIDE_LEAP, fork);
  }

  void sealed(Sealed answer) {
    Attempt current = attempt;
    if (current == null || answer.generation() != current.generation) {
      return;
    }
    current.answers.put(answer.standing().node(), answer);
    if (current.answers.keySet().containsAll(current.asked)) {
      attempt = null;
      Map<Integer, VoterStanding> all = new TreeMap<>();
      current.answers.forEach((node, sealed) -> all.put(node, sealed.standing()));
      VoterStanding newest = VoterStanding.newest(all.values());
      if (current.fork != null || enough(newest, all)) {
        begin(current, newest, all.values());
      }
    }
  }

  private void seal(List<Integer> nodes, long generation, Lineage.@Nullable Fork fork) {
    attempt = new Attempt(generation, fork, context.monotonicNs(), nodes, new TreeMap<>());
    nodes.forEach(node -> send(node, new Seal(generation)));
  }

  private void begin(Attempt done, VoterStanding newest, Collection<VoterStanding> all) {
    PackedMap packed = Objects.requireNonNull(done.answers.get(newest.node())).newest();
    ClusterMap map = Objects.requireNonNull(packed).unpack();
    if (done.fork != null) {
      map = ServedSegment.restore(map, served.values().stream().flatMap(List::stream).toList());
    }
    List<Integer> voters = map.voters();
    List<VoterSeat> seats =
        all.stream()
            .map(VoterStanding::process)
            .filter(seat ->
                done.fork != null || voters.contains(seat.node()) || newest.isStandby(seat.node()))
            .sorted(Comparator.comparing(seat -> seat.node() != context.self().node()))
            .toList();
    for (VoterSeat seat : seats) {
      Member member = map.member(seat.node());
      if (member != null) {
        map = map.with(member.withBoot(seat.bootId()).withState(true, member.draining()));
      }
    }
    Lineage lineage = map.control().lineage();
    map =
        done.fork == null
            ? map.withSeats(seats).with(lineage.resumedAt(context.wallNs()))
            : map.withSeats(seats).withoutStandby().with(lineage.with(done.fork));
    map = map.withVersion(done.generation * ClusterMap.VERSIONS_PER_GENERATION);
    Begun begun = new Begun(PackedMap.of(map));
    done.asked.forEach(node -> send(node, begun));
  }

  /** Whether the voters that still run are enough to have, or to elect, a leader. */
  static boolean canElect(VoterStanding newest, Map<Integer, VoterStanding> all) {
    long emptySeats =
        newest.seats().stream()
            .filter(seat -> all.values().stream().anyMatch(other -> other.replaces(seat)))
            .count();
    // Those that are left must commit a map that seats a restarted voter.
    if ((emptySeats > 0 ? emptySeats + stalledSeats(newest, all) : 0) * 2
        >= newest.seats().size()) {
      return false;
    }
    List<VoterStanding> running =
        all.values().stream()
            .filter(other -> other.running() && other.generation() == newest.generation())
            .toList();
    return running.stream().anyMatch(VoterStanding::hearsLeader)
        || running.size() > newest.seats().size() / 2;
  }

  /**
   * Whether stalled disks leave the seats without a majority, and a new generation would seat a
   * node that can write. With no such node it would only interrupt voters on slow disks.
   */
  private static boolean needsUnseatedNode(VoterStanding newest, Map<Integer, VoterStanding> all) {
    return stalledSeats(newest, all) * 2 >= newest.seats().size()
        && all.values().stream()
            .filter(other -> !other.stalled() && newest.electors().contains(other.node()))
            .anyMatch(other -> newest.seats().stream().noneMatch(s -> s.node() == other.node()));
  }

  private static long stalledSeats(VoterStanding newest, Map<Integer, VoterStanding> all) {
    return all.values().stream()
        .filter(other -> other.stalled() && newest.seats().contains(other.process()))
        .count();
  }

  private static boolean enough(VoterStanding newest, Map<Integer, VoterStanding> all) {
    List<VoterSeat> seats = newest.seats();

    return (enough(seats, all) || hasTrustedMajority(newest.seatsAndStandby(), all))
        && (newest.nextSeats().equals(seats) || enough(newest.nextSeats(), all));
  }

  private static boolean enough(List<VoterSeat> seats, Map<Integer, VoterStanding> all) {
    return seats.stream().allMatch(seat -> all.containsKey(seat.node()))
        || hasTrustedMajority(seats, all);
  }

  private static boolean hasTrustedMajority(
      List<VoterSeat> seats, Map<Integer, VoterStanding> all) {
    long trusted =
        seats.stream()
            .map(seat -> all.get(seat.node()))
            .filter(standing -> standing != null && standing.trustedIn(seats))
            .count();
    return trusted > seats.size() / 2;
  }

  private static long highestGeneration(Collection<VoterStanding> all) {
    return all.stream()
        .mapToLong(s -> Math.max(s.promised(), s.version() / ClusterMap.VERSIONS_PER_GENERATION))
        .max()
        .orElseThrow();
  }

  private void send(int node, Message message) {
    context.send(Consensus.address(node), message);
  }
}
