package io.slicewatch.cluster.control.consensus;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.map.VoterSeat;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This process's part in one generation: a MicroRaft node whose members never change. */
final class RaftGroup implements StateMachine, Transport {
  /** Heartbeats every 125 to 156 ms, and an election after 750 ms without one. */
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(6)
          .setLeaderElectionTimeoutMillis(200L * RaftScheduler.SPEED)
          .setRaftNodeReportPublishPeriodSecs(3_600)
          .setAppendEntriesRequestBatchSize(32)
          .build();

  /**
   * How long the first seat has the election to itself, so that a new generation keeps its leader.
   */
  private static final long HEAD_START_NS = Duration.ofMillis(600).toNanos();

  /** What the group tells its owner. It is never called from inside MicroRaft. */
  interface Listener {
    /** An entry is committed. The delta is null for one that opens a term. */
    void applied(ClusterMap map, @Nullable MapDelta delta);

    void leaderChanged();
  }

  private record Endpoint(VoterSeat seat) implements RaftEndpoint {
    @Override
    public Object getId() {
      return seat.node();
    }
  }

  private record Acknowledgement(VoterSeat leader, RaftWire.Appended appended) {}

  private final Context context;
  private final MapLedger ledger;
  private final Listener listener;
  private final VoterSeat self;
  private final List<VoterSeat> seats;
  private final long generation;
  private final long startedNs;
  private final RaftScheduler scheduler;
  private final RaftNode raft;
  private ClusterMap map;
  private long appliedIndex;
  private @Nullable Acknowledgement unsynced;

  /** Starts from the ledger's base, which may be any map of the generation. */
  RaftGroup(Context context, MapLedger ledger, VoterSeat self, Listener listener) {
    this.context = context;
    this.ledger = ledger;
    this.listener = listener;
    this.self = self;
    this.map = ledger.tip();
    this.seats = map.control().seats();
    this.generation = map.generation();
    this.startedNs = context.monotonicNs();
    this.scheduler = new RaftScheduler(context, ledger);
    scheduler.fitTo(map.members().size());
    this.raft =
        RaftNode.newBuilder()
            .setGroupId(generation)
            .setLocalEndpoint(new Endpoint(self))
            .setInitialGroupMembers(seats.stream().<RaftEndpoint>map(Endpoint::new).toList())
            .setConfig(CONFIG)
            .setExecutor(scheduler)
            .setClock(scheduler)
            .setRandom(new Random(context.random().nextLong()))
            .setStore(new LedgerStore(ledger))
            .setTransport(this)
            .setStateMachine(this)
            .setRaftNodeReportListener(_ -> scheduler.execute(listener::leaderChanged))
            .build();
  }

  void start() {
    Runnable start =
        () -> {
          var _ = raft.start();
        };
    if (seats.size() == 1) {
      // A lone voter commits its first entry without asking for a flush.
      ledger.whenSynced(start);
    } else {
      start.run();
    }
  }

  void stop() {
    scheduler.stop();
    unsynced = null;
  }

  int term() {
    return raft.getTerm().getTerm();
  }

  /** The leader's node, or {@link Consensus#NOBODY}. */
  int leader() {
    return raft.getTerm().getLeaderEndpoint() instanceof Endpoint(VoterSeat seat)
        ? seat.node()
        : Consensus.NOBODY;
  }

  /** Whether everything in the log has been applied. */
  boolean settled() {
    return appliedIndex > 0 && appliedIndex == ledger.lastIndex();
  }

  /** If this fails, the node has stopped leading, and the listener hears of that. */
  void propose(MapDelta delta) {
    var _ = raft.replicate(delta);
  }

  void receive(int node, RaftWire message) {
    VoterSeat sender = new VoterSeat(node, message.header().fromBoot());
    if (message.header().toBoot() == self.bootId() && seats.contains(sender)) {
      raft.handle(withOwnTerm(message).toRaft(new Endpoint(sender)));
    }
  }

  /**
   * MicroRaft takes no term from a refused trial, so a voter with the longest log and a low term
   * would be refused for ever. Its trial is judged by its log, and the real vote tells it the term.
   */
  private RaftWire withOwnTerm(RaftWire message) {
    if (message instanceof RaftWire.Candidacy(var from, boolean trial, int lastTerm, long last)
        && trial
        && from.term() < term()) {
      var header = new RaftWire.Header(generation, from.fromBoot(), from.toBoot(), term() + 1);
      return new RaftWire.Candidacy(header, true, lastTerm, last);
    }
    return message;
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    VoterSeat to = ((Endpoint) target).seat;
    var header = new RaftWire.Header(generation, self.bootId(), to.bootId(), message.getTerm());
    RaftWire wire = RaftWire.of(header, message);
    if (wire instanceof RaftWire.Appended appended
        && appended.lastIndex() > ledger.durableIndex()) {
      acknowledgeOnceSynced(to, appended);
    } else if (!(wire instanceof RaftWire.Candidacy) || mayStand()) {
      send(to, wire);
    }
  }

  private void send(VoterSeat to, RaftWire message) {
    context.send(Consensus.address(to.node()), message);
  }

  private boolean mayStand() {
    return self.equals(seats.getFirst()) || context.monotonicNs() - startedNs > HEAD_START_NS;
  }

  /**
   * If the leader asks again before the sync is done, it is told how much is durable. Silence would
   * make it resign, and slow disks would then elect leaders for ever.
   */
  private void acknowledgeOnceSynced(VoterSeat leader, RaftWire.Appended appended) {
    if (unsynced != null) {
      send(
          leader, new RaftWire.Appended(appended.header(), ledger.durableIndex(), appended.flow()));
    }
    boolean waits = unsynced != null;
    unsynced = new Acknowledgement(leader, appended);
    if (!waits) {
      ledger.whenSynced(this::acknowledge);
    }
  }

  private void acknowledge() {
    Acknowledgement due = unsynced;
    unsynced = null;
    if (due != null && due.appended.header().term() == term()) {
      send(due.leader, due.appended);
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    MapDelta delta = operation instanceof MapDelta given ? given : null;
    scheduler.execute(() -> {
      appliedIndex = index;
      map = delta == null ? map : delta.applyTo(map);
      scheduler.fitTo(map.members().size());
      listener.applied(map, delta);
    });
    return index;
  }

  @Override
  public Object getNewTermOperation() {
    return RaftWire.NEW_TERM;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    throw new IllegalStateException("a generation ends long before its first snapshot");
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    throw new IllegalStateException("no voter sends snapshots");
  }
}
