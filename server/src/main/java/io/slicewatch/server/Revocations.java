package io.slicewatch.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.TokenRoutes;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.net.Listeners;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.server.security.Guard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a secured node's list of revoked tokens as current as each request needs it to be.
 *
 * <p>An order waits for the controller. Events and alerts must flow without one, so for those a
 * node keeps asking other nodes what they know. Their answers give it a lease, and {@code revoke}
 * returns only when every node has been told or has lost its lease.
 */
final class Revocations {
  private static final Duration CONTROLLER_PATIENCE = Duration.ofSeconds(3);
  private static final Duration LEASE_PATIENCE = Duration.ofSeconds(4);
  private static final long LEASE_CHECK_NS = 5_000_000;

  /** If most voters have not answered by now, any node's answer must do. */
  private static final long VOTERS_PATIENCE_MS = 500;

  /**
   * Nodes that are asked if most voters do not answer. Asked always, they would link every pair of
   * nodes.
   */
  private static final int OTHERS_ASKED = 3;

  private static final int ENOUGH_TO_SPARE_ONE = 5;

  /** These say what is wrong with a node that hears nobody. */
  private static final Set<String> MONITORING_PATHS = Set.of("/v1/status", "/metrics");

  /** An operator needs these to bring back a cluster that has no controller. */
  private static final Set<String> RECOVERY_PATHS =
      Set.of("/v1/nodes/join", "/v1/nodes/vouch", "/v1/nodes/override");

  private final Guard guard;
  private final Listeners listeners;
  private final ClusterAccess cluster;
  private final AtomicLong leaseEndNs = new AtomicLong(System.nanoTime());
  private final Semaphore wanted = new Semaphore(0);

  /** The last map, unless there has been none or it lacks this node. */
  private volatile @Nullable ClusterMap heard;

  private volatile IntSupplier leader = () -> -1;

  Revocations(Guard guard, Listeners listeners, ClusterAccess cluster) {
    this.guard = guard;
    this.listeners = listeners;
    this.cluster = cluster;
  }

  void start() {
    Thread.ofVirtual().name("revocations").start(this::keepAsking);
  }

  /** Takes a map that the controller has given to this process. */
  void follow(ClusterMap map) {
    learn(TokenRoutes.revokedIn(map.settings()));
    heard = map.member(cluster.node()) == null ? null : map;
  }

  /** The leader of a large cluster has packets enough, and the other voters are a majority. */
  void spareInLargeClusters(IntSupplier theLeader) {
    leader = theLeader;
  }

  private void learn(Collection<String> ids) {
    if (guard.revoke(Set.copyOf(ids))) {
      listeners.closeRevoked(guard);
    }
  }

  ProcessStatus.Revoked answer(ProcessStatus.AskRevoked ask) {
    learn(ask.news());
    Set<String> known = guard.revoked();
    return new ProcessStatus.Revoked(known.size() > ask.known() ? List.copyOf(known) : List.of());
  }

  private void keepAsking() {
    try {
      while (true) {
        ClusterMap map = heard;
        if (map != null && needsLease(map)) {
          ask(map);
        }
        long pauseNs = ClusterMap.heartbeatPeriodNs(map == null ? 0 : map.members().size());
        // However many requests wait, the others are not asked much more often than this.
        NANOSECONDS.sleep(pauseNs / 10);
        var _ = wanted.tryAcquire(pauseNs - pauseNs / 10, NANOSECONDS);
        wanted.drainPermits();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A lone voter has decided all that there is. */
  private boolean needsLease(ClusterMap map) {
    return !map.voters().equals(List.of(cluster.node()));
  }

  private void ask(ClusterMap map) {
    Duration lease = TokenRoutes.leaseIn(map);
    long endNs = System.nanoTime() + lease.toNanos();
    Runnable renew = () -> leaseEndNs.accumulateAndGet(endNs, (a, b) -> a - b > 0 ? a : b);
    List<Integer> voters = map.voters();
    AtomicInteger votersDue =
        new AtomicInteger(voters.size() / 2 + (voters.contains(cluster.node()) ? 0 : 1));
    CompletableFuture<@Nullable Void> patience =
        new CompletableFuture<@Nullable Void>()
            .completeOnTimeout(null, VOTERS_PATIENCE_MS, MILLISECONDS);
    Message question = new ProcessStatus.AskRevoked(guard.revoked().size(), List.of());
    IntConsumer askNode =
        node -> {
          var _ =
              cluster
                  .ask(ProcessStatus.address(node), question, lease)
                  .thenAccept(reply -> {
                    learn(((ProcessStatus.Revoked) reply).ids());
                    if (voters.contains(node) && votersDue.decrementAndGet() == 0) {
                      renew.run();
                    }
                    var _ = patience.thenRun(renew);
                  });
        };
    int spared = map.isLarge() && voters.size() >= ENOUGH_TO_SPARE_ONE ? leader.getAsInt() : -1;
    voters.stream()
        .filter(node -> node != cluster.node() && node != spared)
        .forEach(askNode::accept);
    var _ =
        patience.thenRun(() -> {
          if (votersDue.get() > 0) {
            someOthers(map).forEach(askNode::accept);
          }
        });
  }

  private List<Integer> someOthers(ClusterMap map) {
    List<Integer> others = new ArrayList<>(map.members().stream().map(Member::id).toList());
    others.removeAll(map.voters());
    others.remove(Integer.valueOf(cluster.node()));
    Collections.shuffle(others);
    return others.subList(0, Math.min(OTHERS_ASKED, others.size()));
  }

  /**
   * Comes before a request's token is checked for the last time. A node may have been down, paused
   * or cut off when the token was revoked. A drained node hears of no revocations, and so serves
   * nobody.
   */
  void catchUp(HttpRoute route, @Nullable AccessToken token) {
    boolean isMonitoring = MONITORING_PATHS.contains(route.path());
    boolean isRecovery = RECOVERY_PATHS.contains(route.path());
    boolean isUnchecked = route.isOrder() && !cluster.catchesUp(CONTROLLER_PATIENCE);
    if (isUnchecked && !isRecovery) {
      throw HttpFailure.unavailable(
          "the controller does not answer, so this node cannot check the token");
    }
    if (route.isOrder() || heard == null) {
      OperatorReply.NodeView view = cluster.memberView();
      if (view.map() != null && view.services() != null) {
        follow(view.map());
      } else if (!isMonitoring && !isRecovery) {
        throw HttpFailure.unavailable("this node is not ready: " + view.notReady());
      }
      if (isUnchecked && (token == null || !token.id().equals(AccessToken.KEYS_ID))) {
        throw HttpFailure.unavailable(
            "the controller does not answer, so this node cannot check the token. Give the nodes' own file, with --credentials node.credentials");
      }
    }
    if (!route.isOrder() && !isMonitoring) {
      awaitLease();
    }
  }

  private void awaitLease() {
    long giveUpNs = System.nanoTime() + LEASE_PATIENCE.toNanos();
    for (ClusterMap map;
        (map = heard) != null && needsLease(map) && System.nanoTime() - leaseEndNs.get() > 0; ) {
      if (System.nanoTime() - giveUpNs > 0) {
        throw HttpFailure.elsewhere("this node hears no other, so it cannot check the token");
      }
      wanted.release();
      LockSupport.parkNanos(LEASE_CHECK_NS);
    }
  }
}
