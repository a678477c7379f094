package io.slicewatch.server.net;

import io.netty.channel.Channel;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each of a port's TLS handshakes began. A request that a client could send only after its
 * handshake may have waited through any stall of the node since then. Any thread may use this, and
 * times are {@link System#nanoTime}'s.
 */
public final class HandshakeStarts {
  /** A client that says nothing for this long after its handshake had nothing to send before. */
  static final long FOLLOWS_NS = 200_000_000;

  private final Map<Channel, Long> beganNs = new ConcurrentHashMap<>();
  private final KernelWaits kernel = new KernelWaits();

  /** Its first bytes have just been read, and may have waited to be accepted. */
  void began(Channel channel) {
    beganNs.put(channel, System.nanoTime() - kernel.waitedNs(channel).orElse(0));
    Sockets.when(channel.closeFuture(), _ -> forget(channel));
  }

  /** The connection is idle, or another protocol's. */
  void forget(Channel channel) {
    beganNs.remove(channel);
  }

  /** When the handshake began that a connection's first request followed at once, if one did. */
  public OptionalLong take(Channel channel) {
    Long ns = beganNs.remove(channel);
    return ns == null ? OptionalLong.empty() : OptionalLong.of(ns);
  }
}
