package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Tells every lane that takes posts which types are being posted, and with what delays, since the
 * next sender of those may have any lane. A lane is told until it sends the news back, committed.
 */
final class PostAnnouncer {
  private static final long RENEW_EVERY_NS = 10_000_000_000L;
  private static final long RESEND_NS = 300_000_000;

  private final Context context;
  private final NodeServices services;
  private final Supplier<ClusterMap> map;
  private final Set<String> announced = new HashSet<>();
  private final Map<String, Long> announcedDelaysNs = new HashMap<>();
  private final Map<Integer, Unconfirmed> byLane = new TreeMap<>();
  private long renewedNs;
  private boolean isResending;

  private record Unconfirmed(Set<String> types, Map<String, Long> delayNsByType) {}

  PostAnnouncer(Context context, NodeServices services, Supplier<ClusterMap> map) {
    this.context = context;
    this.services = services;
    this.map = map;
  }

  void announce(Post post) {
    if (services.clock().nowNs() - renewedNs > RENEW_EVERY_NS) {
      renewedNs = services.clock().nowNs();
      announced.clear();
      announcedDelaysNs.clear();
    }
    Set<String> types = withPartnersIfNew(post.schemas());
    Map<String, Long> longer = new TreeMap<>(post.delayNsByType());
    longer
        .entrySet()
        .removeIf(each -> each.getValue() <= announcedDelaysNs.getOrDefault(each.getKey(), -1L));
    if (types.isEmpty() && longer.isEmpty()) {
      return;
    }
    announcedDelaysNs.putAll(longer);
    tellAll(new Unconfirmed(types, longer));
  }

  /** Call this when more lanes take posts. */
  void tellNewLanes() {
    tellAll(new Unconfirmed(withPartners(announced), announcedDelaysNs));
  }

  private void tellAll(Unconfirmed news) {
    for (LogChain lane : HomeLanes.all(map.get())) {
      send(lane, news);
      keep(lane.id(), news);
    }
  }

  /** Adds the types that share a rule, so that a capture is awaited once a hold has been posted. */
  private Set<String> withPartnersIfNew(List<EventSchema> schemas) {
    Set<String> fresh = new HashSet<>();
    schemas.stream().map(EventSchema::name).filter(announced::add).forEach(fresh::add);
    return withPartners(fresh);
  }

  private Set<String> withPartners(Set<String> fresh) {
    Set<String> types = new TreeSet<>();
    if (!fresh.isEmpty()) {
      for (Rule rule : services.programs().latest(map.get()).latest().rules()) {
        if (!Collections.disjoint(rule.eventNames(), fresh)) {
          types.addAll(rule.eventNames());
        }
      }
    }
    return types;
  }

  /** Whether some lane has yet to commit the delay of one of these types. */
  boolean awaitsDelayOf(Set<String> types) {
    return byLane.values().stream()
        .anyMatch(news -> !Collections.disjoint(news.delayNsByType.keySet(), types));
  }

  void committed(int lane, Set<String> types, Map<String, Long> delayNsByType) {
    Unconfirmed news = byLane.get(lane);
    if (news != null) {
      news.types.removeAll(types);
      delayNsByType.forEach(news.delayNsByType::remove);
      if (news.types.isEmpty() && news.delayNsByType.isEmpty()) {
        byLane.remove(lane);
      }
    }
  }

  private void keep(int lane, Unconfirmed news) {
    Unconfirmed all =
        byLane.computeIfAbsent(lane, _ -> new Unconfirmed(new TreeSet<>(), new TreeMap<>()));
    all.types.addAll(news.types);
    Set<String> declared = services.programs().latest(map.get()).latest().events().keySet();
    news.delayNsByType.forEach((type, delayNs) -> {
      if (declared.contains(type) || all.delayNsByType.size() < Protocol.MAX_EVENT_TYPES) {
        all.delayNsByType.merge(type, delayNs, Math::max);
      }
    });
    resendSoon();
  }

  private void resendSoon() {
    if (!isResending && !byLane.isEmpty()) {
      isResending = true;
      context.schedule(
          RESEND_NS,
          () -> {
            isResending = false;
            byLane.forEach((lane, news) -> send(map.get().log(lane), news));
            resendSoon();
          });
    }
  }

  private void send(LogChain lane, Unconfirmed news) {
    if (!news.types.isEmpty()) {
      context.send(lane.primary(), new Post.Expect(new TreeSet<>(news.types)));
    }
    if (!news.delayNsByType.isEmpty()) {
      context.send(lane.primary(), new Post.ExpectDelays(new TreeMap<>(news.delayNsByType)));
    }
  }
}
