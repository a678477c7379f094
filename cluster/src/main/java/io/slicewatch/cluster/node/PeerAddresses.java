package io.slicewatch.cluster.node;

import static java.util.stream.Collectors.toMap;

import io.slicewatch.cluster.map.Ancestry;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Context;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Where the other nodes are, from the best that is known: a map, the disk, a hint or the seeds. */
final class PeerAddresses {
  private static final int DEPARTED_KEPT = 64;

  private final Context context;

  /** Under the IDs from -1 down, which stand for whichever node is there. */
  private final NavigableMap<Integer, String> contacts = new TreeMap<>();

  private final TreeMap<Integer, String> endpoints = new TreeMap<>();

  /**
   * If this node starts at a new address, others may have too, and its seeds are newer than its
   * map. These are the map's addresses, which are passed over until the map has others.
   */
  private final Map<Integer, String> vacated = new TreeMap<>();

  private List<Integer> voters = List.of();
  private Ancestry ancestry = Ancestry.NONE;
  private @Nullable ClusterMap newest;

  PeerAddresses(Context context, NodeConfig config) {
    this.context = context;
    endpoints.putAll(config.seeds());
    config.contacts().stream()
        .filter(contact -> !contact.equals(config.self().endpoint()))
        .forEach(contact -> contacts.put(-1 - contacts.size(), contact));
    endpoints.put(config.self().id(), config.self().endpoint());
    if (config.founding() != null) {
      config.founding().members().forEach(member -> endpoints.put(member.id(), member.endpoint()));
    }
    publish();
  }

  /** The newest map seen, which may not be committed. */
  @Nullable ClusterMap newest() {
    return newest;
  }

  Ancestry ancestry() {
    return ancestry;
  }

  List<Integer> contacts() {
    return List.copyOf(contacts.keySet());
  }

  List<Integer> voters() {
    return voters;
  }

  int count() {
    return newest == null ? endpoints.size() : newest.members().size();
  }

  int any(RandomGenerator random) {
    return List.copyOf(endpoints.keySet()).get(random.nextInt(endpoints.size()));
  }

  /** A few nodes that have left are kept, so that they can still be told so. */
  void learn(ClusterMap map, Ancestry certain) {
    if (certain.hasMoreForksThan(ancestry)
        || (!ancestry.hasMoreForksThan(certain) && certain.version() > ancestry.version())) {
      ancestry = certain;
      context.setBranch(certain.lineage().branch());
    }
    ClusterMap before = newest;
    if (before != null && map.version() <= before.version()) {
      return;
    }
    newest = map;

    voters = map.voters();
    if (before != null && before.members().equals(map.members())) {
      return;
    }
    context.presumeFolders(map.members().stream().collect(toMap(Member::id, Member::folderId)));
    Member self = map.member(context.self().node());
    if (before == null && self != null && !self.endpoint().equals(endpoints.get(self.id()))) {
      map.members().stream()
          .filter(member -> endpoints.containsKey(member.id()))
          .forEach(member -> vacated.put(member.id(), member.endpoint()));
    }
    boolean changed = false;
    for (Member member : map.members()) {
      if (!member.endpoint().equals(vacated.get(member.id()))) {
        vacated.remove(member.id());
        changed |= !member.endpoint().equals(endpoints.put(member.id(), member.endpoint()));
      }
    }
    if (endpoints.size() > map.members().size()) {
      changed |= forgetDeparted(map);
    }
    if (changed) {
      publish();
    }
  }

  void addVoters(Map<Integer, String> hinted) {
    if (hinted.isEmpty()) {
      return;
    }
    voters = List.copyOf(new TreeMap<>(hinted).keySet());
    if (!endpoints.keySet().containsAll(hinted.keySet())) {
      hinted.forEach(endpoints::putIfAbsent);
      publish();
    }
  }

  private boolean forgetDeparted(ClusterMap map) {
    Set<String> taken = new HashSet<>();
    map.members().forEach(member -> taken.add(member.endpoint()));
    boolean crowded = endpoints.size() > map.members().size() + DEPARTED_KEPT;
    return endpoints
        .entrySet()
        .removeIf(peer ->
            peer.getKey() < map.control().nextNode()
                && map.member(peer.getKey()) == null
                && (crowded || taken.contains(peer.getValue())));
  }

  private void publish() {
    Map<Integer, String> all = new TreeMap<>(endpoints);
    all.putAll(contacts);
    context.setPeers(Collections.unmodifiableMap(all));
  }
}
