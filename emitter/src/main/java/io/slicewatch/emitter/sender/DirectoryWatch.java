package io.slicewatch.emitter.sender;

import io.slicewatch.wire.ClockReading;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Knows where a cluster's lanes are, and polls its nodes for as long as a connection suspects that
 * its lane has moved.
 *
 * <p>It keeps asking a node that answers, but only for a second at first, because that node may be
 * the one that is cut off. It does not wait for a host that is silent: the next poll asks another
 * as well. A node that has taken the connection gets longer, and twice as long for each other that
 * has. They may all be busy with the handshakes of thousands of processes that ask just as this one
 * does.
 */
final class DirectoryWatch {
  private static final long POLL_NS = 125_000_000;
  private static final long SLOW_POLL_NS = 400_000_000;
  private static final int EAGER_POLLS = 40;
  private static final long DOUBT_LASTS_NS = 2 * Protocol.PERIOD_NS;
  private static final long GIVE_UP_NS = 5_000_000_000L;
  private static final long GIVE_UP_ON_BUSY_NODE_NS = 15_000_000_000L;
  private static final long PATIENCE_WITH_BUSY_NODE_NS = 400_000_000;
  private static final long OLDER_IS_BELIEVED_NS = 3_000_000_000L;
  private static final long SILENT_AFTER_NS = 2_000_000_000L;
  private static final long TURN_NS = 500_000_000;
  private static final long LONGEST_REST_NS = 8_000_000_000L;
  private static final int ASKS_OF_ONE_NODE = 8;
  private static final int MOST_OPEN_QUERIES = 8;

  private final Sender sender;
  private final Platform platform;
  private final List<String> seeds;
  private final List<Query> queries = new ArrayList<>();

  /** For each lane that a source needs and the directory lacks, the nodes that lack it too. */
  private final Map<Integer, Set<String>> missedLanes = new HashMap<>();

  private List<String> addresses;
  private int nextAddress;
  private Reply.@Nullable Directory directory;
  private @Nullable Long olderSinceNs;
  private String suspect = "";

  /** Until then, nodes are asked one after another without waiting for those that are silent. */
  private long eagerUntilNs;

  /**
   * Whether a host has taken a connection since the last answer, so that its process is stalled.
   */
  private boolean hasMetStall;

  private boolean isOneOfMany;

  /** While no node answers, one of many sources starts no query before this. */
  private long restsUntilNs;

  private long doubtedNs;
  private int polls;

  /** The start of these polls, or else their last answer. */
  private long quietSinceNs;

  private volatile String problem = "the cluster has not answered yet";

  DirectoryWatch(Sender sender, Platform platform, List<String> seeds) {
    this.sender = sender;
    this.platform = platform;
    this.seeds = seeds;
    this.addresses = seeds;
    this.eagerUntilNs = platform.monotonicNs();
    this.restsUntilNs = eagerUntilNs;
    this.nextAddress = (int) sender.randomBelow(1 << 16);
  }

  Reply.@Nullable Directory current() {
    return directory;
  }

  /** Returns the seeds and every node heard of. */
  List<String> addresses() {
    return addresses;
  }

  String problem() {
    return problem;
  }

  /** Returns a lane's primary, or an empty string if none is known. */
  String primaryOf(int lane) {
    if (directory != null) {
      for (Reply.LaneAddress known : directory.lanes()) {
        if (known.id() == lane) {
          return known.primary();
        }
      }
    }
    return "";
  }

  boolean lists(int lane) {
    return directory != null && directory.lanes().stream().anyMatch(known -> known.id() == lane);
  }

  /** Polls for a lane that has no primary, or that the cluster may not have at all. */
  void lookFor(int lane) {
    if (!lists(lane)) {
      missedLanes.putIfAbsent(lane, new HashSet<>());
    }
    refresh("");
  }

  /** Returns whether the cluster is in touch with a lane's primary. */
  boolean isServed(int lane) {
    return directory != null
        && directory.lanes().stream().anyMatch(known -> known.id() == lane && known.takesNew());
  }

  /** Polls for a short while, avoiding a node that seems to have failed. */
  void refresh(String failedAddress) {
    refresh(failedAddress, false);
  }

  /** See {@link #refreshSlowly} for {@code oneOfMany}. */
  void refresh(String failedAddress, boolean oneOfMany) {
    eagerUntilNs = platform.monotonicNs() + DOUBT_LASTS_NS;
    refreshSlowly(failedAddress, oneOfMany);
  }

  /**
   * The same, for a lane whose two nodes are both silent. Once a node is found stalled, it asks one
   * at a time: the whole cluster may be, and would come back to several connections from every
   * source. Hosts that are down are still sought eagerly, since they need emitters for the time.
   *
   * @param oneOfMany whether the lane has so many sources that a few of them will find such a host
   */
  void refreshSlowly(String failedAddress, boolean oneOfMany) {
    isOneOfMany = oneOfMany;
    suspect = failedAddress;
    doubtedNs = platform.monotonicNs();
    if (polls == 0) {
      quietSinceNs = doubtedNs;
      hasMetStall = false;
      poll();
    }
  }

  /** Returns whether nodes are being asked, and none has answered for a while. */
  boolean isSilent() {
    return polls > 0 && platform.monotonicNs() - quietSinceNs > SILENT_AFTER_NS;
  }

  /** Forgets the questions under way, and the timer. */
  void startOver() {
    List.copyOf(queries).forEach(Query::close);
    polls = 0;
  }

  private void poll() {
    long nowNs = platform.monotonicNs();
    boolean wanted = nowNs - doubtedNs < DOUBT_LASTS_NS;
    hasMetStall |= queries.stream().anyMatch(query -> query.isTaken() && !query.answered);
    boolean takesTurns = isOneOfMany && isSilent();
    boolean isSlow = takesTurns || (hasMetStall && doubtedNs - eagerUntilNs >= 0);
    if (queries.stream().anyMatch(query -> query.socket.isComputing())) {
      sender.progressed();
    }
    for (Query query : List.copyOf(queries)) {
      boolean spent =
          query.answered
              && (!wanted
                  || !missedLanes.isEmpty()
                  || query.asks >= Math.max(ASKS_OF_ONE_NODE, Math.min(polls, EAGER_POLLS) / 2));
      long limitNs = wanted && !isSlow && query.isTaken() ? GIVE_UP_ON_BUSY_NODE_NS : GIVE_UP_NS;
      if (takesTurns) {
        limitNs = query.isTaken() ? GIVE_UP_ON_BUSY_NODE_NS : TURN_NS;
      }
      if (spent || (!wanted && isSlow) || nowNs - query.askedNs > limitNs) {
        query.close();
      }
    }
    if (!wanted && queries.isEmpty()) {
      missedLanes.clear();
      polls = 0;
      return;
    }
    platform.schedule(++polls < EAGER_POLLS ? POLL_NS : SLOW_POLL_NS, this::poll);
    if (polls == EAGER_POLLS && directory == null) {
      sender.warn("cannot reach the cluster (" + problem + "); events wait in the spool");
    }
    Optional<Query> answered = queries.stream().filter(q -> q.answered).findFirst();
    if (wanted && answered.isPresent()) {
      answered.get().ask();
    } else if (takesTurns && !queries.isEmpty()) {
      restsUntilNs = nowNs + sender.randomBelow(LONGEST_REST_NS);
    } else if (wanted && (!isSlow || queries.isEmpty())) {
      if (!takesTurns || nowNs - restsUntilNs >= 0) {
        askNext();
      }
    }
  }

  private void askNext() {
    List<Query> taken = queries.stream().filter(Query::isTaken).toList();
    if (!taken.isEmpty()
        && platform.monotonicNs() - taken.get(taken.size() - 1).askedNs
            < PATIENCE_WITH_BUSY_NODE_NS << (taken.size() - 1)) {
      return;
    }
    for (int tried = 0; tried < addresses.size(); tried++) {
      nextAddress = (nextAddress + 1) % addresses.size();
      String address = addresses.get(nextAddress);
      boolean avoided = address.equals(suspect) && addresses.size() > 1;
      if (!avoided && startQuery(address)) {
        return;
      }
    }
  }

  /** Returns false if that node is being asked already. */
  private boolean startQuery(String address) {
    if (queries.stream().anyMatch(query -> query.address.equals(address))) {
      return false;
    }
    if (queries.size() == MOST_OPEN_QUERIES) {
      queries.get(0).close();
    }
    Query query = new Query(address);
    queries.add(query);
    query.ask();
    return true;
  }

  /** Takes a directory from any connection. Only a seed can say that the cluster is a new one. */
  void learn(String from, Reply.Directory heard) {
    boolean same = directory != null && directory.clusterId().equals(heard.clusterId());
    if (!same && !seeds.contains(from)) {
      startQuery(seeds.get((int) sender.randomBelow(seeds.size())));
      return;
    }
    if (!same && directory != null) {
      sender.clusterTime().forget();
    }
    if (!isLoose(heard.clock())) {
      sender.observe(heard.clock());
    }
    Reply.Directory before = directory;
    if (directory == null || !same || supersedes(heard, directory)) {
      directory = heard;
      olderSinceNs = null;
      Set<String> known = new LinkedHashSet<>(seeds);
      known.addAll(heard.nodes());
      if (known.size() != addresses.size()) {
        nextAddress = (int) sender.randomBelow(known.size());
      }
      addresses = List.copyOf(known);
      problem = "the cluster is not ready for new sources";
    }
    countMissedLanes(from, heard);
    sender.directoryChanged(!same);
    if (before != null
        && heard.version() > before.version()
        && !heard.lanes().equals(before.lanes())) {
      sender.lanesMoved();
    }
  }

  /**
   * Whether a reading waited on its way, as in a busy node's queue of connections. It would widen
   * the bounds of a whole backlog, since the lane's exact answers to earlier questions are of no
   * use once it has been taken.
   */
  private boolean isLoose(ClockReading reading) {
    return sender.clusterTime().isMeasured()
        && sender.clusterTime().cameSlowly(reading)
        && platform.monotonicNs() - reading.stampNs() > ClockHistory.SHORTEST_STOP_NS;
  }

  /**
   * Lanes are never removed, so only a restore loses one. One node may just be cut off with an old
   * map, and a source that left a live lane would send its events twice. So most must lack it.
   */
  private void countMissedLanes(String from, Reply.Directory heard) {
    heard.lanes().forEach(lane -> missedLanes.remove(lane.id()));
    if (seeds.contains(from) && !heard.nodes().contains(from)) {
      return; // It may be another name for a node that has been counted.
    }
    Map.copyOf(missedLanes)
        .forEach((lane, nodes) -> {
          nodes.add(from);
          if (2 * nodes.size() > heard.nodes().size()) {
            missedLanes.remove(lane);
            sender.leaveLostLane(heard, lane);
          }
        });
  }

  /**
   * An older directory comes from a node that is behind, unless nothing else has come for some
   * seconds: then the cluster has been restored from a backup. If that is wrong, the newer one is
   * taken again as soon as it is heard.
   */
  private boolean supersedes(Reply.Directory heard, Reply.Directory known) {
    if (heard.version() >= known.version()) {
      return true;
    }
    long nowNs = platform.monotonicNs();
    olderSinceNs = olderSinceNs == null ? nowNs : olderSinceNs;
    return nowNs - olderSinceNs > OLDER_IS_BELIEVED_NS;
  }

  /** One connection to one node's directory. */
  private final class Query implements Platform.Listener {
    private final String address;
    private final Platform.Connection socket;
    private long askedNs;
    private int asks;
    private boolean answered;

    Query(String address) {
      this.address = address;
      this.socket = platform.connect(address, Protocol.DIRECTORY, this);
    }

    void ask() {
      askedNs = platform.monotonicNs();
      asks++;
      answered = false;
      socket.send(new Request.AskDirectory(askedNs).encode());
    }

    boolean isTaken() {
      return socket.isEstablished() || socket.isComputing();
    }

    void close() {
      socket.close();
      queries.remove(this);
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
      try {
        Reply reply = Reply.decode(bytes, offset, length);
        if (reply instanceof Reply.AskTime ask) {
          socket.send(sender.tellTime(ask).encode());
        } else if (reply instanceof Reply.Directory heard) {
          answered = true;
          hasMetStall = false;
          quietSinceNs = platform.monotonicNs();
          learn(address, heard);
          if (!sender.clusterTime().isMeasured()
              && heard.clock().sentNs() > 0
              && heard.clusterId().equals(sender.clusterId())) {
            ask();
          }
        }
      } catch (WireException e) {
        closed(String.valueOf(e.getMessage()));
      }
    }

    @Override
    public void closed(String reason) {
      problem = address + ": " + reason;
      hasMetStall = false;
      close();
    }
  }
}
