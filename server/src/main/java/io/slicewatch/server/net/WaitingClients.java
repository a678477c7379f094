package io.slicewatch.server.net;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The clients that wait for their turn at a TLS handshake. Nothing tells yet which of them are
 * sources. So while any has waited long, lanes count no silence and hold their rules for newcomers.
 * Any thread may use this.
 */
final class WaitingClients {
  /** Shorter waits are usual on a node with many HTTPS clients, and make no source look silent. */
  private static final long LONG_NS = Duration.ofSeconds(1).toNanos();

  /** A queue of this length keeps a node busy until it can next say that it has room. */
  private static final int MANY = 64;

  private final SequencedMap<Channel, Long> sinceNs = new LinkedHashMap<>();

  synchronized void add(Channel client, long nowNs) {
    sinceNs.put(client, nowNs);
  }

  synchronized void remove(Channel client) {
    sinceNs.remove(client);
  }

  synchronized boolean areMany() {
    forgetClosed();
    return sinceNs.size() >= MANY;
  }

  synchronized boolean anyWaitsLong(long nowNs) {
    forgetClosed();
    Map.Entry<Channel, Long> oldest = sinceNs.firstEntry();
    return oldest != null && nowNs - oldest.getValue() > LONG_NS;
  }

  private void forgetClosed() {
    // A channel that closes on its way between two threads tells none of its handlers.
    while (!sinceNs.isEmpty() && !sinceNs.sequencedKeySet().getFirst().isActive()) {
      sinceNs.pollFirstEntry();
    }
  }
}
