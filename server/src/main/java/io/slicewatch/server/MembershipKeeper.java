package io.slicewatch.server;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.server.api.TokenRoutes;
import io.slicewatch.server.delivery.Destination;
import io.slicewatch.server.disk.DataFolder;
import io.slicewatch.server.process.Fatal;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the folder's {@link Membership} current. It writes on a thread of its own, since a write
 * waits for as long as the disk is full, and the node must follow the next map meanwhile.
 */
final class MembershipKeeper {
  private static final int MAX_SEEDS = 16;

  private final DataFolder folder;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("membership").daemon().factory());
  private final AtomicReference<@Nullable Membership> unwritten = new AtomicReference<>();
  private Membership membership;

  MembershipKeeper(DataFolder folder, Membership membership) {
    this.folder = folder;
    this.membership = membership;
  }

  void follow(ClusterMap map) {
    Map<Integer, String> seeds = new TreeMap<>();
    for (Member member : map.members()) {
      if (seeds.size() < MAX_SEEDS || map.voters().contains(member.id())) {
        seeds.put(member.id(), member.endpoint());
      }
    }
    Set<String> revoked = new TreeSet<>(membership.revokedTokens());
    revoked.addAll(TokenRoutes.revokedIn(map.settings()));
    Map<String, String> told =
        map.voters().contains(membership.node())
            ? Destination.forTroubles(map.settings())
            : Map.of();
    Membership newer =
        new Membership(membership.clusterId(), membership.node(), seeds, revoked, told);
    if (!newer.equals(membership)) {
      membership = newer;
      if (unwritten.getAndSet(newer) == null) {
        writer.execute(this::write);
      }
    }
  }

  private void write() {
    Membership newest = unwritten.getAndSet(null);
    try {
      if (newest != null) {
        newest.write(folder);
      }
    } catch (IOException e) {
      Fatal.stop("its membership could not be written", e);
    }
  }
}
