package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.runtime.ClientListener.Client;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.wire.Reply;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Tells a lane's emitters where its backup is, and counts those that keep an idle connection there,
 * ready for a failover. All soon learn the address, which they call if the primary fails. An
 * invitation to connect at once costs the backup a handshake and an open file, so those go out a
 * few at a time, while it has room.
 */
final class StandbyRoll {
  private static final long NS_BETWEEN_INVITATIONS = 2_000_000;

  /**
   * For each core of the backup. A handshake that waits for a second holds every rule, and in a
   * large cluster some backup's machine is always slow. Its lanes are small, so they still end
   * soon.
   */
  private static final long NS_BETWEEN_INVITATIONS_AMONG_MANY = 60_000_000;

  /** Invitations that were due longer ago than this are not made up for. */
  private static final long LONGEST_SAVED_NS = 120_000_000;

  private static final int MOST_NOTICES_AT_ONCE = 300;

  /** A tick uses one such part of the backup's room, which is stale and shared with other lanes. */
  private static final int PARTS_OF_ROOM = 16;

  /** After a failover, sources and shards are first left to catch up. */
  private static final long FIRST_INVITATION_NS = 3_000_000_000L;

  /** Beyond twice the time that invitations take. The backup may be full, or out of their reach. */
  private static final long PATIENCE_NS = 4_000_000_000L;

  private final Context context;
  private final int lane;
  private final Log log;
  private final Set<Client> willing = new LinkedHashSet<>();
  private final Set<Client> parked = new LinkedHashSet<>();
  private final SequencedSet<Client> untold = new LinkedHashSet<>();
  private final SequencedSet<Client> uninvited = new LinkedHashSet<>();
  private boolean isMoveDue;
  private String backup = "";
  private long epoch = Segment.FOUNDING;
  private long changedNs;
  private long invitedNs;
  private long betweenNs = NS_BETWEEN_INVITATIONS;

  StandbyRoll(Context context, ClusterMap map, int lane, Log log) {
    this.log = log;
    this.context = context;
    this.lane = lane;
    this.changedNs = context.monotonicNs();
    this.invitedNs = changedNs;
    follow(map);
  }

  void follow(ClusterMap map) {
    Segment open = map.log(lane).open();
    Member member = map.member(open.holders().getLast());
    if (open.epoch() != epoch && member != null && member.id() != context.self().node()) {
      epoch = open.epoch();
      changedNs = context.monotonicNs();
      if (!backup.equals(member.endpoint())) {
        parked.clear();
      }
      backup = member.endpoint();
      long amongManyNs = NS_BETWEEN_INVITATIONS_AMONG_MANY / member.cores();
      betweenNs = Math.max(NS_BETWEEN_INVITATIONS, map.isLarge() ? amongManyNs : 0);
      isMoveDue = false;
      untold.addAll(willing);
      untold.removeAll(parked);
      uninvited.addAll(untold);
    }
  }

  /** Takes where a connection says that its standby is. */
  void heard(Client client, String address) {
    if (willing.add(client)) {
      untold.add(client);
    }
    if (!address.isEmpty() && address.equals(backup)) {
      parked.add(client);
      uninvited.remove(client);
    } else {
      parked.remove(client);
      uninvited.add(client);
    }
  }

  void closed(Client client) {
    willing.remove(client);
    parked.remove(client);
    untold.remove(client);
    uninvited.remove(client);
  }

  /** The backup is about to take over, and must find room for every source anyway. */
  void prepareMove() {
    changedNs = isMoveDue ? changedNs : context.monotonicNs();
    isMoveDue = true;
  }

  void tick() {
    if (backup.isEmpty()) {
      return;
    }
    tell(untold, MOST_NOTICES_AT_ONCE, false);
    long nowNs = context.monotonicNs();
    if (isMoveDue || nowNs - changedNs >= FIRST_INVITATION_NS) {
      long turns = Math.min(nowNs - invitedNs, LONGEST_SAVED_NS) / betweenNs;
      invitedNs = nowNs - (nowNs - invitedNs) % betweenNs;
      boolean ignoresRoom = isMoveDue && !isComplete();
      tell(
          uninvited,
          ignoresRoom ? turns : Math.min(turns, Math.ceilDiv(log.standbyRoom(), PARTS_OF_ROOM)),
          true);
    }
  }

  private void tell(SequencedSet<Client> queue, long most, boolean hasRoom) {
    if (!queue.isEmpty()) {
      byte[] notice = new Reply.StandByAt(backup, hasRoom).encode();
      for (int told = 0; told < most && !queue.isEmpty(); told++) {
        queue.removeFirst().send(notice);
      }
    }
  }

  boolean isEmpty() {
    return willing.isEmpty();
  }

  int parked() {
    return parked.size();
  }

  /** Whether nearly all connections stand by at the backup, or have had the time to. */
  boolean isComplete() {
    return 100L * parked.size() >= 99L * willing.size()
        || context.monotonicNs() - changedNs > PATIENCE_NS + 2 * betweenNs * willing.size();
  }
}
