package io.slicewatch.cli;

import io.slicewatch.server.EmptyNode;
import io.slicewatch.server.NodeSettings;
import io.slicewatch.server.security.ClusterKey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets empty nodes with one command line make one cluster, and never a second.
 *
 * <p>Only the first of the list may found it, and only when each of the others says that it is
 * empty. So a first node whose disk is lost waits while the others are down, and then joins them.
 */
final class Bootstrap {
  /** What is at another node's address. */
  enum Peer {
    MEMBER,
    EMPTY,
    UNKNOWN
  }

  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(300);

  private Bootstrap() {}

  /** Waits until this empty node may found a cluster, or else until there is one to join. */
  static boolean shouldFound(List<String> nodes, NodeSettings settings, @Nullable ClusterKey key)
      throws IOException {
    String self = settings.endpoint();
    if (!nodes.contains(self)) {
      throw CommandFailure.badInput("--bootstrap must list this node, as " + self);
    }
    List<String> others = nodes.stream().filter(node -> !node.equals(self)).toList();
    ClusterClient client = ClusterClient.ofNode(nodes, key);
    try (var _ = new EmptyNode(settings, key)) {
      for (List<String> lastAwaited = List.of();
          ;
          LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos())) {
        List<String> awaited = new ArrayList<>();
        for (String other : others) {
          Peer peer = client.probe(other);
          if (peer == Peer.MEMBER) {
            return false;
          } else if (peer == Peer.UNKNOWN || other.equals(nodes.getFirst())) {
            awaited.add(other);
          }
        }
        if (awaited.isEmpty()) {
          return true;
        } else if (!awaited.equals(lastAwaited)) {
          System.err.println("this node is empty, and waits for " + String.join(", ", awaited));
          lastAwaited = awaited;
        }
      }
    }
  }
}
