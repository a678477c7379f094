package io.slicewatch.faultcheck.local;

import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The faults of a local run. The docs say that a cluster gets over each, and all but {@link
 * #LOST_IN_OUTAGE} without an operator.
 */
public enum FaultKind {
  /** SIGKILL, and a restart some seconds later. */
  KILL(Ends.SOME, ProcessFaults::kill),
  /** SIGKILL, and again while the node is catching up. */
  KILL_TWICE(Ends.SOME, ProcessFaults::killTwice),
  /** SIGKILL, and a restart only after the node's copies have been rebuilt elsewhere. */
  LONG_KILL(Ends.SOME, ProcessFaults::killForLong),
  /** SIGKILL of two nodes, one in the middle of the other's failover. */
  KILL_TWO(Ends.SOME, ProcessFaults::killTwo),
  /** SIGKILL of every node at once, at times for longer than the source wait. */
  KILL_ALL(Ends.ANY, ProcessFaults::killAll),
  PAUSE(Ends.NONE, ProcessFaults::pause),
  /** Pauses of about the time that a failover takes, on one node after another. */
  STUTTER(Ends.NONE, ProcessFaults::stutter),
  /** A node runs for 30 ms in each half second. */
  CRAWL(Ends.NONE, ProcessFaults::crawl),
  /** A pause of every node but one. */
  ALONE(Ends.NONE, ProcessFaults::leaveAlone),
  /** A restart on a copy of the folder from some seconds before. */
  OLD_DISK(Ends.DISK, ProcessFaults::oldDisk),
  EMPTY_DISK(Ends.DISK, ProcessFaults::emptyDisk),
  /** A restart with a bit flipped in each of several files. */
  FLIP_BITS(Ends.DISK, ProcessFaults::flipBits),
  ADD(Ends.NONE, ProcessFaults::add),
  DRAIN(Ends.SOME, ProcessFaults::drain),

  /** Each node restarts, as soon as status lists no waits for the one before. */
  ROLLING_RESTART(Ends.ANY, CompoundFaults::restartInTurn),
  /** Two nodes at a time are killed and started, with no wait for recovery. */
  CRASHES_IN_TURN(Ends.ANY, CompoundFaults::crashInTurn),
  /** While a lost node's copies are rebuilt, one node is paused and then another. */
  PAUSES_IN_REBUILD(Ends.DISK, CompoundFaults::pauseInRebuild),
  /** While a node drains, another is killed, and then the draining one. */
  KILLS_IN_DRAIN(Ends.ANY, CompoundFaults::killInDrain),
  OUTAGE_IN_DRAIN(Ends.ANY, CompoundFaults::killAllInDrain),
  /** Every node is killed, and one comes back on an old disk. */
  OUTAGE_AND_OLD_DISK(Ends.ANY_AND_DISK, CompoundFaults::killAllWithOldDisk),
  /** A node is down until it is stale. Then the others are killed, and it starts first. */
  STALE_NODE_FIRST(Ends.ANY, CompoundFaults::startStaleNodeFirst),
  /** One node never comes back from an outage, and an operator vouches as status asks. */
  LOST_IN_OUTAGE(Ends.ANY_AND_DISK, CompoundFaults::loseOneInOutage),
  /** Kills, pauses, and such cuts of links and power as the run can make, overlap freely. */
  CHAOS(Ends.ANY, CompoundFaults::chaos),

  /** A node can reach nothing, and nothing can reach it. */
  ISOLATE(Means.PARTITIONS, Ends.NONE, LinkFaults::isolate),
  /** A node is cut off from the other nodes, while clients still reach it. */
  SPLIT(Means.PARTITIONS, Ends.NONE, LinkFaults::split),
  /** A node's packets to the other nodes are lost, or theirs to it. */
  ONE_WAY(Means.PARTITIONS, Ends.NONE, LinkFaults::cutOneWay),
  /** Two nodes cannot reach each other. */
  CUT_LINK(Means.PARTITIONS, Ends.NONE, LinkFaults::cutLink),
  /** Each of at least four nodes reaches only its two neighbours. */
  RING(Means.PARTITIONS, Ends.NONE, LinkFaults::ring),
  /** No client reaches a node, though the other nodes do. */
  UNREACHABLE(Means.PARTITIONS, Ends.NONE, LinkFaults::hideFromClients),
  /** The clients are cut off together with one node. */
  CLIENTS_WITH_MINORITY(Means.PARTITIONS, Ends.NONE, LinkFaults::strandClients),
  /** All nodes lose 5% of each other's packets, and then one loses 30%. */
  PACKET_LOSS(Means.PARTITIONS, Ends.NONE, LinkFaults::losePackets),
  /** A node gets no packet of over 1,200 bytes from the others. */
  LARGE_PACKETS(Means.PARTITIONS, Ends.NONE, LinkFaults::loseLargePackets),
  /** Packets to a node queue for a link of 2 Mbit/s. */
  SLOW_LINK(Means.PARTITIONS, Ends.NONE, LinkFaults::throttle),

  /** Every node's wall clock jumps by an hour, and one node restarts. */
  WALL_JUMP(Means.SHIM, Ends.SOME, MachineFaults::jumpWallClocks),
  /** Some or all wall clocks are set while every node is down. */
  WALL_JUMP_IN_OUTAGE(Means.SHIM, Ends.ANY, MachineFaults::jumpWallClocksInOutage),
  /** Every machine restarts, and its wall clock is then a few milliseconds off. */
  REBOOT_ALL(Means.SHIM, Ends.ANY, MachineFaults::rebootAll),
  /** A node stops together with its monotonic clock. */
  SUSPEND(Means.SHIM, Ends.NONE, MachineFaults::suspend),
  /** The same, while every other node restarts. */
  SUSPEND_ALONE(Means.SHIM, Ends.ANY, MachineFaults::suspendAlone),
  /** One node's monotonic clock drifts by 400 parts in a million, and the others' the other way. */
  DRIFT(Means.SHIM, Ends.NONE, MachineFaults::drift),
  /** Syncs take 0.6 s on one node, and then on all. */
  SLOW_SYNCS(Means.SHIM, Ends.NONE, MachineFaults::slowSyncs),
  HUNG_SYNC(Means.SHIM, Ends.NONE, MachineFaults::hangSyncs),
  /** A node's syncs fail, so that it must stop. */
  FAILED_SYNC(Means.SHIM, Ends.SOME, MachineFaults::failSyncs),

  /** One disk has 100 MiB left, and then every disk. */
  FULL_DISKS(Means.DISKS, Ends.NONE, MachineFaults::fillDisks),
  /** Some or all nodes lose what they had not synced, and some again while they recover. */
  POWER_CUT(Means.DISKS, Ends.ANY, MachineFaults::cutPower),
  /** Every node loses power and one its disk, so that only what the others had synced is left. */
  POWER_CUT_AND_EMPTY_DISK(Means.DISKS, Ends.ANY_AND_DISK, MachineFaults::cutPowerAndEmptyDisk);

  /** What a run may need, beyond processes and signals. */
  public enum Means {
    PARTITIONS,
    SHIM,
    DISKS
  }

  /** Which processes a fault ends, and whether the chosen node's disk loses data. */
  private enum Ends {
    NONE,
    /** Only those that it is given. */
    SOME,
    DISK,
    ANY,
    ANY_AND_DISK
  }

  /** Does a fault, and undoes it. */
  @FunctionalInterface
  interface Action {
    void run(ActiveFault strike) throws IOException, InterruptedException;
  }

  @SuppressWarnings("ImmutableEnumChecker") // It refers to a static method.
  final Action action;

  private final @Nullable Means means;
  private final Ends ends;

  FaultKind(Ends ends, Action action) {
    this(null, ends, action);
  }

  FaultKind(@Nullable Means means, Ends ends, Action action) {
    this.means = means;
    this.ends = ends;
    this.action = action;
  }

  public boolean isPossibleWith(Set<Means> given) {
    return means == null || given.contains(means);
  }

  /** Whether it may end any node's process, so that none can be spared. */
  public boolean sparesNobody() {
    return ends == Ends.ANY || ends == Ends.ANY_AND_DISK;
  }

  boolean endsProcess() {
    return ends != Ends.NONE;
  }

  boolean harmsDisk() {
    return ends == Ends.DISK || ends == Ends.ANY_AND_DISK;
  }
}
