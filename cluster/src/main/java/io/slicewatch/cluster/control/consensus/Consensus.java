package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.control.consensus.RecoveryMessage.Begun;
import io.slicewatch.cluster.control.consensus.RecoveryMessage.Probe;
import io.slicewatch.cluster.control.consensus.RecoveryMessage.Probed;
import io.slicewatch.cluster.control.consensus.RecoveryMessage.Seal;
import io.slicewatch.cluster.control.consensus.RecoveryMessage.Sealed;
import io.slicewatch.cluster.log.ServedSegment;
import io.slicewatch.cluster.map.Ancestry;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Lineage;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.VoterSeat;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in agreeing on the cluster map. Every node has one; on most it only remembers the
 * map and answers probes.
 *
 * <p>Raft loses committed entries when a voter comes back with an old disk, so here a voter never
 * comes back. The controller's life is a series of <em>generations</em>. Each is a Raft group with
 * a fixed set of processes and an empty log, and its last entry names the processes of the next. A
 * restarted node is a stranger to the running group: it cannot vote, stand or count towards a
 * commit until the others have committed a map that seats it, and it starts from that map. The same
 * step replaces a lost voter and cuts the log short. When too few processes are left to take it,
 * {@link QuorumRecovery} does.
 */
public final class Consensus {
  public static final int NOBODY = -1;

  /** Where on a node's disk the controller's files are. */
  public static final String FOLDER = "controller";

  private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);
  private static final long PROBE_PERIOD_NS = Duration.ofMillis(200).toNanos();
  private static final long ELECTION_PATIENCE_NS = Duration.ofMillis(400).toNanos();

  /**
   * A lone voter may be on a copy from before its cluster grew, whose leader calls every second.
   */
  private static final long LONE_VOTER_LISTENS_NS = Duration.ofSeconds(4).toNanos();

  private static final int LEAP_FROM_ONE_VOTER = 100;
  private static final int ENTRIES_PER_GENERATION = 1_000;

  /** What the owner hears. */
  public interface Listener {
    /** The ledger starts from a new map, which may not be committed. It tells where nodes are. */
    void stored(ClusterMap map, Ancestry ancestry);

    /** The disk has been read, and any map on it has been told. */
    void loaded();

    /** What this node proposed as leader is committed. */
    void committed(ClusterMap map, MapDelta delta);

    /** This node leads from now on, and this is the newest map that is or will be committed. */
    void lead(ClusterMap map);

    void resign();
  }

  private final Context context;
  private final VoterSeat self;
  private final Listener listener;
  private final MapLedger ledger;
  private final LearnedMaps learned;
  private final QuorumRecovery recovery;
  private final IsolationWatch isolation;
  private final long startedNs;
  private @Nullable RaftGroup group;
  private @Nullable ClusterMap committed;
  private Context.@Nullable Timer probeTimer;
  private long promised;
  private long promisedByOthers;
  private long probedNs;
  private boolean loaded;
  private boolean leading;
  private boolean vouched;
  private boolean restored;
  private boolean givingUp;

  public Consensus(Context context, long bootId, Listener listener) {
    this.context = context;
    this.self = new VoterSeat(context.self().node(), bootId);
    this.listener = listener;
    this.ledger = new MapLedger(context, FOLDER);
    this.learned = new LearnedMaps(context, FOLDER + "/learned");
    this.recovery = new QuorumRecovery(context, this::standing);
    this.isolation = new IsolationWatch(context);
    this.startedNs = context.monotonicNs();
    this.probedNs = startedNs;
  }

  public static Address address(int node) {
    return new Address(node, Address.Kind.CONTROLLER, 0);
  }

  /** The cluster that wrote one of the controller's files, or null if the file does not say. */
  public static @Nullable Long clusterOf(byte[] file) {
    ClusterMap base = MapLedger.baseIn(file);
    return base == null ? null : base.settings().clusterId();
  }

  /**
   * Reads the disk.
   *
   * @param founding the first map of a new cluster, which is used only if the disk is empty
   */
  public void start(@Nullable ClusterMap founding) {
    ledger.load(() -> learned.load(map -> start(founding, map)));
  }

  private void start(@Nullable ClusterMap founding, @Nullable ClusterMap lastLearned) {
    loaded = true;
    if (lastLearned != null) {
      Release.requireSupportFor(lastLearned);
      learn(lastLearned);
    }
    ClusterMap newest = newest();
    if (newest != null) {
      Release.requireSupportFor(newest);
      listener.stored(newest, ancestry());
    } else if (founding != null) {
      adopt(founding);
    }
    listener.loaded();
    probeWhileLeaderless(0);
  }

  public void stop() {
    ledger.close();
    learned.close();
  }

  /** The leader that this node follows as a voter, or {@link #NOBODY}. */
  public int leader() {
    return group == null ? NOBODY : group.leader();
  }

  public long generation() {
    return ledger.generation();
  }

  public int term() {
    return group == null ? 0 : group.term();
  }

  /** The voters as far as this node knows. */
  public List<Integer> voters() {
    return standing().voters();
  }

  /** Whether the leader should end the generation even if the seats stay the same. */
  public boolean generationIsSpent() {
    return ledger.lastIndex() >= ENTRIES_PER_GENERATION
        || ledger.isLong()
        || promisedByOthers > ledger.generation();
  }

  /** The version of a map that ends this generation. */
  public long firstVersionOfNextGeneration() {
    // A lone voter needs nobody to start generations, so one on an old disk must stay far behind.
    int step = standing().seats().size() == 1 ? LEAP_FROM_ONE_VOTER : 1;
    long next = Math.max(ledger.generation(), promisedByOthers) + step;
    return next * ClusterMap.VERSIONS_PER_GENERATION;
  }

  /**
   * Marks the first decision that a lone voter is asked for. It might be on a copy of its disk, and
   * so might another later: that one, however often it restarts, is behind until it is asked too.
   */
  public Lineage.Fork newLoneFork() {
    long generation = ledger.generation() + LEAP_FROM_ONE_VOTER / 2;
    return new Lineage.Fork(
        context.random().nextLong(),
        generation * ClusterMap.VERSIONS_PER_GENERATION,
        context.wallNs());
  }

  /** The wall clock when this voter was last out of touch with the others for seconds, or 0. */
  public long lapsedNs() {
    return voters().size() == 1 ? 0 : isolation.latestWallNs();
  }

  /**
   * Whether the leader should decide nothing yet. If it was given up while it slept, it can follow
   * the override only as long as it has committed nothing more.
   */
  public boolean mayBeOverridden(ClusterMap map) {
    return voters().size() > 1
        && isolation.awaitsAnyOf(
            map.members().stream().filter(Member::up).map(Member::id).toList());
  }

  /** The leader has had a heartbeat. */
  public void heardFrom(int node) {
    isolation.heardFrom(node);
  }

  /** The leader proposes one delta at a time, and then hears that it is committed, or resigns. */
  public void propose(MapDelta delta) {
    Objects.requireNonNull(group).propose(delta);
  }

  /** Takes a committed map that this node has come by, once the disk has been read. */
  public void learn(ClusterMap map) {
    if (!agreesWith(map.ancestry())) {
      return;
    }
    if (committed == null || map.version() > committed.version()) {
      committed = map;
    }
    if (map.generation() > ledger.generation()) {
      adopt(map);
    }
    learned.keep(committed);
  }

  /**
   * Takes an operator's word that this node's disk is not an old copy, or else is a restored one.
   */
  public void vouch(boolean asRestored) {
    vouched = group == null;
    restored = vouched && asRestored;
  }

  /** Finds out why there is no leader. */
  public void diagnose(Consumer<MissingQuorum> done) {
    recovery.probe(voters());
    context.schedule(
        2 * PROBE_PERIOD_NS, () -> done.accept(MissingQuorum.of(recovery.standings())));
  }

  /**
   * Gives up on the missing voters, if the controller waits for them and all are among those gone.
   * Tells what was found, or null if this node's knowledge of the voters was not steady meanwhile.
   */
  public void override(List<Integer> gone, Consumer<@Nullable MissingQuorum> done) {
    long generation = ledger.generation();
    ClusterMap known = newest();
    List<Integer> everyone =
        known == null ? List.of() : known.members().stream().map(Member::id).toList();
    for (int round = 0; round < 5; round++) {
      context.schedule(round * 2L * PROBE_PERIOD_NS, () -> recovery.prepareOverride(everyone));
    }
    context.schedule(
        10 * PROBE_PERIOD_NS,
        () -> {
          boolean steady =
              generation >= 0
                  && generation == ledger.generation()
                  && recovery.knowsServedSegments();
          MissingQuorum missingQuorum = steady ? MissingQuorum.of(recovery.standings()) : null;
          if (missingQuorum != null && missingQuorum.endsWithout(gone)) {
            LOG.warn("an operator gave up on the controller's voters {}", missingQuorum.missing());
            recovery.override();
          }
          done.accept(missingQuorum);
        });
  }

  public void receive(Address from, Message message) {
    if (!loaded) {
      return;
    }

    switch (message) {
      case RaftWire raft -> receiveRaft(from, raft);
      case Probe(VoterStanding theirs) -> {
        context.send(from, new Probed(standing()));
        compare(from, theirs);
      }
      case Probed(VoterStanding theirs) -> compare(from, theirs);
      case Seal(long generation) -> seal(from, generation);
      case Sealed sealed -> recovery.sealed(sealed);
      case Begun(PackedMap map) -> begun(map);
      case RecoveryMessage.AskServed _ ->
          ServedSegment.find(context.disk(), committed, found -> tellServed(from, found));
      case RecoveryMessage.Served answer when agreesWith(answer.standing().ancestry()) -> {
        recovery.heard(answer.standing());
        recovery.takeServed(answer);
      }
      default -> {}
    }
  }

  private void tellServed(Address asker, List<ServedSegment> found) {
    found.stream().map(ServedSegment::storedMap).filter(Objects::nonNull).forEach(this::learn);
    context.send(asker, new RecoveryMessage.Served(standing(), found));
  }

  private void begun(PackedMap packed) {
    if (packed.version() / ClusterMap.VERSIONS_PER_GENERATION > ledger.generation()) {
      ClusterMap map = packed.unpack();
      if (agreesWith(map.ancestry())) {
        adopt(map);
      }
    }
  }

  private boolean agreesWith(Ancestry other) {
    return ancestry().agreesWith(other);
  }

  /** What was never committed was never acted on, so a fork need not have taken account of it. */
  private Ancestry ancestry() {
    ClusterMap base = ledger.base();
    Ancestry started = base == null ? Ancestry.NONE : base.ancestry();
    return committed == null || started.hasMoreForksThan(committed.ancestry())
        ? started
        : committed.ancestry();
  }

  private void receiveRaft(Address from, RaftWire message) {
    long theirs = message.header().generation();
    if (theirs < ledger.generation()) {
      announce(from);
    } else if (theirs > ledger.generation()) {
      context.send(from, new Probed(standing()));
    } else if (group != null) {
      if (message instanceof RaftWire.Append || message instanceof RaftWire.Appended) {
        isolation.heard();
        // A leader sends no heartbeat to its followers, and may be dead when one of them leads.
        isolation.heardFrom(from.node());
      }
      group.receive(from.node(), message);
      if (ledger.isStalled() && standing().holdsUpTwoSeats()) {
        probeAsVoter();
      }
    }
  }

  private void compare(Address from, VoterStanding theirs) {
    if (!agreesWith(theirs.ancestry())) {
      return;
    }
    recovery.heard(theirs);
    if (theirs.generation() < ledger.generation()) {
      announce(from);
    }
    // A voter that was sealed by an attempt that failed can only rejoin a later generation.
    promisedByOthers = Math.max(promisedByOthers, theirs.promised());
    VoterStanding own = standing();
    boolean seatIsIdle =
        own.seats().stream().anyMatch(theirs::replaces)
            || own.holdsUpTwoSeats()
            || theirs.holdsUpTwoSeats();
    if (seatIsIdle) {
      probeAsVoter();
    }
    if (seatIsIdle || (probeTimer != null && group == null)) {
      considerRecovery();
    }
  }

  /** Even with a leader, whether a new seat can be committed depends on the others' disks. */
  private void probeAsVoter() {
    if (group != null && context.monotonicNs() - probedNs >= PROBE_PERIOD_NS) {
      probedNs = context.monotonicNs();
      recovery.probe(standing().electors());
    }
  }

  private void considerRecovery() {
    boolean restartedAlone = voters().size() == 1 && ledger.generation() > 0;
    if (!restartedAlone || context.monotonicNs() - startedNs >= LONE_VOTER_LISTENS_NS) {
      recovery.consider(this::giveUp);
    }
  }

  private void giveUp(List<Integer> missing) {
    if (!givingUp) {
      givingUp = true;
      override(missing, _ -> givingUp = false);
    }
  }

  private void announce(Address to) {
    context.send(to, new Begun(PackedMap.of(Objects.requireNonNull(ledger.base()))));
  }

  private void seal(Address from, long generation) {
    long reached = standing().version() / ClusterMap.VERSIONS_PER_GENERATION;
    if (generation <= promised || generation <= reached) {
      return;
    }
    promised = generation;
    leaveGroup();
    ClusterMap newest = newest();
    PackedMap packed = newest == null ? null : PackedMap.of(newest);
    context.send(from, new Sealed(generation, standing(), packed));
    probeWhileLeaderless(ELECTION_PATIENCE_NS);
  }

  /** The newest map that this node could give, committed or not. */
  private @Nullable ClusterMap newest() {
    ClusterMap tip = ledger.base() == null ? null : ledger.tip();
    return committed != null && (tip == null || committed.version() > tip.version())
        ? committed
        : tip;
  }

  /** Moves on to the generation of a map, and takes this process's seat in it if it has one. */
  private void adopt(ClusterMap map) {
    Release.requireSupportFor(map);
    if (group == null) {
      isolation.forget();
    }
    leaveGroup();
    recovery.forget();
    ledger.rebase(map);
    listener.stored(map, ancestry());
    if (map.generation() >= promised && map.control().seats().contains(self)) {
      LOG.info("controller generation {} has voters {}", map.generation(), map.voters());
      vouched = false;
      restored = false;
      group = new RaftGroup(context, ledger, self, new GroupListener());
      group.start();
    }
    probeWhileLeaderless(ELECTION_PATIENCE_NS);
  }

  private void leaveGroup() {
    if (group != null) {
      group.stop();
      group = null;
    }
    resign();
  }

  private void resign() {
    if (leading) {
      leading = false;
      listener.resign();
    }
  }

  private void probeWhileLeaderless(long delayNs) {
    if (probeTimer != null) {
      probeTimer.cancel();
    }
    probeTimer = context.schedule(delayNs, this::probeIfLeaderless);
  }

  private void probeIfLeaderless() {
    probeTimer = null;
    List<Integer> voters = voters();
    if (leader() == NOBODY && voters.contains(self.node())) {
      probeTimer = context.schedule(PROBE_PERIOD_NS, this::probeIfLeaderless);
      recovery.probe(standing().electors());
      considerRecovery();
    }
  }

  private VoterStanding standing() {
    ClusterMap base = ledger.base();
    MapDelta last = ledger.lastDelta();
    List<VoterSeat> seats = base == null ? List.of() : base.control().seats();
    long committedVersion = committed == null ? -1 : committed.version();
    long version = Math.max(base == null ? -1 : base.version(), committedVersion);
    return new VoterStanding(
        self,
        ledger.generation(),
        ledger.lastTerm(),
        ledger.lastIndex(),
        last == null ? version : Math.max(version, last.toVersion()),
        committedVersion,
        seats,
        last == null ? seats : last.control().seats(),
        base == null ? null : base.control().standby(),
        ancestry(),
        promised,
        group != null,
        leader() != NOBODY,
        ledger.isStalled(),
        vouched,
        restored);
  }

  private final class GroupListener implements RaftGroup.Listener {
    @Override
    public void applied(ClusterMap map, @Nullable MapDelta delta) {
      if (committed == null || map.version() > committed.version()) {
        committed = map;
      }
      if (leading && delta != null) {
        listener.committed(map, delta);
      }
      if (map.generation() > ledger.generation()) {
        if (leader() == self.node()) {
          Begun begun = new Begun(PackedMap.of(map));
          voters().forEach(node -> context.send(address(node), begun));
        }
        adopt(map);
      } else if (!leading && leader() == self.node() && Objects.requireNonNull(group).settled()) {
        leading = true;
        listener.lead(map);
      }
    }

    @Override
    public void leaderChanged() {
      if (leader() != self.node()) {
        resign();
      }
      if (leader() == NOBODY && probeTimer == null) {
        probeWhileLeaderless(ELECTION_PATIENCE_NS);
      }
    }
  }
}
