package io.slicewatch.cluster.lane;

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
 * Tells a lane's connections where its backup is, and counts those that stand by there. Each
 * answers with a handshake at the backup, so they are told a few at a time.
 */
final class StandbyRoll {
  private static final long NS_BETWEEN_NOTICES = 2_000_000;
  private static final int MOST_NOTICES_AT_ONCE = 60;

  /** A new primary's sources, and its backup, are first left to catch up. */
  private static final long FIRST_NOTICE_NS = 1_500_000_000;

  /** Beyond twice the time that the notices take. The backup may be full, or out of their reach. */
  private static final long PATIENCE_NS = 4_000_000_000L;

  private final Context context;
  private final int lane;
  private final Set<Client> willing = new LinkedHashSet<>();
  private final Set<Client> parked = new LinkedHashSet<>();
  private final SequencedSet<Client> untold = new LinkedHashSet<>();
  private String backup = "";
  private long epoch = Segment.FOUNDING;
  private long changedNs;
  private long toldNs;

  StandbyRoll(Context context, ClusterMap map, int lane) {
    this.context = context;
    this.lane = lane;
    this.changedNs = context.monotonicNs();
    this.toldNs = changedNs + FIRST_NOTICE_NS;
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
      untold.addAll(willing);
    }
  }

  /** Takes where a connection says that its standby is. */
  void heard(Client client, String address) {
    if (willing.add(client)) {
      untold.add(client);
    }
    if (!address.isEmpty() && address.equals(backup)) {
      parked.add(client);
    } else {
      parked.remove(client);
    }
  }

  void closed(Client client) {
    willing.remove(client);
    parked.remove(client);
    untold.remove(client);
  }

  void tick() {
    long nowNs = context.monotonicNs();
    long turns = Math.min((nowNs - toldNs) / NS_BETWEEN_NOTICES, MOST_NOTICES_AT_ONCE);
    if (turns > 0 && !untold.isEmpty() && !backup.isEmpty()) {
      toldNs = nowNs;
      byte[] notice = new Reply.StandByAt(backup).encode();
      for (; turns > 0 && !untold.isEmpty(); turns--) {
        untold.removeFirst().send(notice);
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
        || context.monotonicNs() - changedNs
            > PATIENCE_NS + 2 * NS_BETWEEN_NOTICES * willing.size();
  }
}
