package io.slicewatch.server.net;

import io.slicewatch.cluster.lane.LaneReach;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.node.WarmLinks;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.verdicts.VerdictMessage;

/**
 * The kinds of traffic between two nodes. Each has its own connection and queue, so that none waits
 * behind another. The kind follows from the two actors, which keeps their messages in order. Only a
 * few alerts at a time go another way, so that they pass a storm.
 */
enum TrafficKind {
  /** Heartbeats, votes and maps. */
  CONTROL(16 << 20),
  /**
   * The copies of a log, on which acknowledgements wait, those alerts, and what frontiers wait for.
   */
  LOG(64 << 20),
  /** Routed events, checkpoints and verdicts. */
  BULK(64 << 20);

  final int maxQueuedBytes;

  TrafficKind(int maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  static TrafficKind of(Envelope envelope) {
    Address from = envelope.from();
    Address to = envelope.to();
    if (envelope.message() instanceof WarmLinks.Greeting greeting) {
      return switch (greeting.purpose()) {
        case CONTROL -> CONTROL;
        case LOG -> LOG;
        case BULK -> BULK;
      };
    } else if (isControl(from) || isControl(to)) {
      return CONTROL;
    } else if (envelope.message() instanceof VerdictMessage.Publish publish && publish.isSmall()) {
      return LOG;
    } else if (envelope.message() instanceof PostDesk.Ask
        || envelope.message() instanceof PostDesk.Report
        || envelope.message() instanceof PostDesk.Logged
        || envelope.message() instanceof LaneReach.Probe) {
      return LOG;
    }
    return from.kind() == Address.Kind.LOG && to.kind() == Address.Kind.LOG ? LOG : BULK;
  }

  private static boolean isControl(Address address) {
    return address.kind() == Address.Kind.AGENT || address.kind() == Address.Kind.CONTROLLER;
  }
}
