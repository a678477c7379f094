package io.slicewatch.server.net;

import io.slicewatch.cluster.runtime.Address;

/**
 * The kinds of traffic between two nodes. Each has its own connection and queue, so that none waits
 * behind another. The kind follows from the two actors alone, which keeps their messages in order.
 */
enum Traffic {
  /** Heartbeats, votes and maps. */
  CONTROL(16 << 20),
  /** The copies of a log, on which acknowledgements wait. */
  LOG(64 << 20),
  /** Routed events, checkpoints and verdicts. */
  BULK(64 << 20);

  final int maxQueuedBytes;

  Traffic(int maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  static Traffic between(Address from, Address to) {
    if (isControl(from) || isControl(to)) {
      return CONTROL;
    }
    return from.kind() == Address.Kind.LOG && to.kind() == Address.Kind.LOG ? LOG : BULK;
  }

  private static boolean isControl(Address address) {
    return address.kind() == Address.Kind.AGENT || address.kind() == Address.Kind.CONTROLLER;
  }
}
