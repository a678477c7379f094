package io.slicewatch.emitter.host;

import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a socket gets its local port from {@code connect}, or from {@code bind} first.
 *
 * <p>Linux gives {@code connect} the even ports, and tries every one of them before an odd one. So
 * once a host has about 14,000 connections to one node, each further call blocks for milliseconds,
 * and a failover stops the sender for seconds. {@code bind} starts with the odd ports, but keeps
 * its port from every other destination, so it is used only while connecting is slow.
 *
 * <p>That is not enough for several crowded nodes on this very machine. But each loopback address
 * has ports of its own, so a process with hundreds of sockets spreads them over such addresses.
 */
final class LocalPorts {
  /** A call takes about a tenth of this, unless it has to search. */
  private static final long SLOW_NS = 250_000;

  /** One slow call may only have been preempted. */
  private static final int SLOW_IN_A_ROW = 4;

  private static final int BINDS_BETWEEN_TRIALS = 128;

  private static final int MANY_SOCKETS = 500;
  private static final int LOOPBACK_ADDRESSES = 250;

  private static final class Shortage {
    int slowInARow;
    int bindsLeft;
  }

  private final Map<InetSocketAddress, Shortage> shortages = new HashMap<>();

  /** Returns where the next socket to a node should be bound first, if at all, and counts it. */
  @Nullable InetSocketAddress takeBind(InetSocketAddress node, int openSockets) {
    if (openSockets > MANY_SOCKETS
        && node.getAddress() instanceof Inet4Address
        && node.getAddress().isLoopbackAddress()) {
      int host = 1 + ThreadLocalRandom.current().nextInt(LOOPBACK_ADDRESSES);
      return new InetSocketAddress("127.64.0." + host, 0);
    }
    Shortage shortage = shortages.get(node);
    return shortage != null && shortage.bindsLeft-- > 0 ? new InetSocketAddress(0) : null;
  }

  /** Takes the time of a {@code connect} that chose its own port. */
  void searched(InetSocketAddress node, long tookNs) {
    if (tookNs < SLOW_NS) {
      shortages.remove(node);
    } else {
      Shortage shortage = shortages.computeIfAbsent(node, unused -> new Shortage());
      shortage.bindsLeft = ++shortage.slowInARow >= SLOW_IN_A_ROW ? BINDS_BETWEEN_TRIALS : 0;
    }
  }
}
