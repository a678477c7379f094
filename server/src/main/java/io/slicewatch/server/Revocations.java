package io.slicewatch.server;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.TokenRoutes;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.net.Listeners;
import io.slicewatch.server.security.Guard;
import java.time.Duration;
import java.util.Set;

/** Keeps a secured node's list of revoked tokens as current as each request needs it to be. */
final class Revocations {
  private static final Duration CONTROLLER_PATIENCE = Duration.ofSeconds(3);

  /** An operator needs these to bring back a cluster that has no controller. */
  private static final Set<String> RECOVERY_PATHS =
      Set.of("/v1/status", "/metrics", "/v1/nodes/join", "/v1/nodes/vouch", "/v1/nodes/override");

  private final Guard guard;
  private final Listeners listeners;
  private final ClusterAccess cluster;
  private volatile boolean hasHeard;

  Revocations(Guard guard, Listeners listeners, ClusterAccess cluster) {
    this.guard = guard;
    this.listeners = listeners;
    this.cluster = cluster;
  }

  /** Takes a map that the controller has given to this process. */
  void follow(ClusterMap map) {
    if (guard.revoke(TokenRoutes.revokedIn(map.settings()))) {
      listeners.closeRevoked(guard);
    }
    hasHeard = map.member(cluster.node()) != null;
  }

  /**
   * Comes before a request's token is checked for the last time. A node may have been down or
   * paused when the token was revoked, so for an order it first asks the controller. A drained node
   * hears of no revocations, and so serves nobody.
   */
  void catchUp(HttpRoute route) {
    if (route.isOrder()) {
      Address agent = Address.agent(cluster.node());
      Message reply =
          ClusterAccess.await(
              cluster.ask(agent, new OperatorRequest.CatchUp(), CONTROLLER_PATIENCE));
      if (!(reply instanceof OperatorReply.Done) && !RECOVERY_PATHS.contains(route.path())) {
        throw HttpFailure.unavailable(
            "the controller does not answer, so this node cannot check the token");
      }
    } else if (hasHeard) {
      return;
    }
    OperatorReply.NodeView view = cluster.memberView();
    if (view.map() != null && view.services() != null) {
      follow(view.map());
    } else if (!RECOVERY_PATHS.contains(route.path())) {
      throw HttpFailure.unavailable("this node is not ready: " + view.notReady());
    }
  }
}
