package io.slicewatch.server.net;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;

/**
 * Shares out the file descriptors that connections may use.
 *
 * <p>Clients cannot have the last of them, which logs and peers need. When clients' run short, the
 * oldest connection that is neither an emitter's nor a peer's is closed. So connections that say
 * nothing, however many, keep nobody else out. Sources cannot have all of the clients' either, so a
 * node that they have filled still answers {@code status}, a node that joins, and the directory.
 *
 * <p>Standby connections are invited only into what nothing else needs, and are closed as others
 * come. Those that come uninvited have lost their primary, so their lane's are closed last.
 */
final class ConnectionSlots {
  private static final long FULL_FOR_NS = Duration.ofSeconds(15).toNanos();

  private static final long ARRIVING_NS = Duration.ofSeconds(3).toNanos();

  private final AtomicInteger taken = new AtomicInteger();
  private final AtomicInteger sources = new AtomicInteger();
  private final Map<Integer, Integer> standbys = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastStandbyNs = new ConcurrentHashMap<>();
  private final SequencedSet<Channel> unreserved = new LinkedHashSet<>();
  private final long maxConnections;
  private final long maxClients;
  private final long crowded;
  private final long maxSources;
  private final long maxWithStandbys;
  private final long standbysGiveWay;
  private volatile long fullUntilNs = System.nanoTime();

  ConnectionSlots(long openFileLimit) {
    maxConnections = openFileLimit - Math.min(openFileLimit / 8, 1000);
    maxClients = openFileLimit - Math.min(openFileLimit / 4, 2000);
    // Closing takes a moment, so it starts a little early.
    crowded = maxClients - Math.min(openFileLimit / 8, 100);
    maxSources = crowded - Math.min(openFileLimit / 16, 400);
    maxWithStandbys = maxSources - openFileLimit / 20;
    standbysGiveWay = maxWithStandbys + openFileLimit / 200;
  }

  boolean isFull() {
    return taken.get() >= maxConnections;
  }

  /** Counts a new connection until it closes. */
  void take(Channel channel) {
    Channel oldest = null;
    synchronized (this) {
      if (taken.incrementAndGet() > crowded && !unreserved.isEmpty()) {
        oldest = unreserved.removeFirst();
      }
      unreserved.add(channel);
    }
    Sockets.when(
        channel.closeFuture(),
        _ -> {
          taken.decrementAndGet();
          reserve(channel);
        });
    if (oldest != null) {
      Sockets.abort(oldest);
    }
  }

  boolean hasRoomForClient() {
    return taken.get() <= maxClients;
  }

  /**
   * Counts a connection as one to a lane until it closes, unless there are too many of those.
   *
   * @param isPromoted whether the standby connections with a lane number have become that lane's
   */
  boolean takeForLane(Channel channel, IntPredicate isPromoted) {
    boolean room = sources.incrementAndGet() + standbysOf(isPromoted) <= maxSources;
    if (room) {
      Sockets.when(channel.closeFuture(), _ -> sources.decrementAndGet());
    } else {
      sources.decrementAndGet();
      fullUntilNs = System.nanoTime() + FULL_FOR_NS;
    }
    return room;
  }

  private int standbysOf(IntPredicate lanes) {
    return standbys.entrySet().stream()
        .mapToInt(lane -> lanes.test(lane.getKey()) ? lane.getValue() : 0)
        .sum();
  }

  /**
   * Counts a connection as a standby until it closes, if there would be room for it as a source.
   * Other standbys are closed for it on their lanes' threads, which may be busy, so it is refused
   * well before a source's working connection would be.
   */
  boolean takeForStandby(Channel channel, int laneNumber, IntPredicate isPromoted) {
    lastStandbyNs.put(laneNumber, System.nanoTime());
    boolean room =
        taken.get() <= crowded
            && sources.get() + standbysOf(isPromoted.or(lane -> lane == laneNumber)) < maxSources;
    if (room) {
      standbys.merge(laneNumber, 1, Integer::sum);
      Sockets.when(
          channel.closeFuture(),
          _ -> standbys.computeIfPresent(laneNumber, (_, count) -> count == 1 ? null : count - 1));
    }
    return room;
  }

  int standbyRoom() {
    return Math.clamp(maxWithStandbys - taken.get(), 0, Integer.MAX_VALUE);
  }

  int maxSources() {
    return Math.clamp(maxSources, 0, Integer.MAX_VALUE);
  }

  /** Whether a lane is among those that close a standby connection, when some must. */
  boolean givesWay(int laneNumber) {
    Long lastNs = lastStandbyNs.get(laneNumber);
    return lastNs != null
        && (System.nanoTime() - lastNs > ARRIVING_NS || taken.get() > (maxSources + crowded) / 2);
  }

  boolean needsStandbysClosed() {
    return taken.get() > standbysGiveWay;
  }

  /** Whether a connection to a lane has lately found no room. */
  boolean turnsSourcesAway() {
    return fullUntilNs - System.nanoTime() > 0;
  }

  /** This connection is never closed to make room. */
  synchronized void reserve(Channel channel) {
    unreserved.remove(channel);
  }

  int taken() {
    return taken.get();
  }
}
