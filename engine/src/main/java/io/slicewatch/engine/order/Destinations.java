package io.slicewatch.engine.order;

import io.slicewatch.engine.order.KeyHasher.KeyField;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the events of one type go. Routes that compute the same positions are kept once, and each
 * key is hashed once, so a thousand rules per hold cost a router what one does.
 */
final class Destinations {
  /** One route that stands for several, from the earliest start to the latest end among them. */
  record Destination(Route route, long fromNs, long untilNs) {
    static Destination of(Route route) {
      return route.fromNs() == AppliedRules.PENDING
          ? new Destination(route, Long.MIN_VALUE, Long.MAX_VALUE)
          : new Destination(route, route.fromNs(), route.untilNs());
    }

    Destination union(Destination other) {
      return new Destination(
          route, Math.min(fromNs, other.fromNs), Math.max(untilNs, other.untilNs));
    }
  }

  /** What a route makes of arbitrary hashes, which tells its arithmetic from any other's. */
  private record Signature(Route.Kind kind, String fields, long first, long last) {}

  /**
   * The destinations that share a leading key, or with place 0 those that lead nowhere.
   *
   * @param place see {@link KeyHasher}
   * @param openFromNs from this time on, some destination takes every event
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Lead(int place, long openFromNs, Destination[] destinations, @Nullable Lead next) {}

  final @Nullable KeyField firstField;
  final @Nullable Lead firstLead;

  Destinations(RoutedType type, KeyHasher hasher) {
    long[] anyHashes = new SplittableRandom(0).longs(type.fieldTypes().length).toArray();
    Map<Signature, Destination> distinct = new LinkedHashMap<>();
    BitSet hashed = new BitSet();
    for (Route route : type.routes()) {
      long first = route.firstPosition(anyHashes, -1L);
      String fields = Arrays.toString(route.leadingFields());
      distinct.merge(
          new Signature(route.kind(), fields, first, route.lastPosition(first)),
          Destination.of(route),
          Destination::union);
      Arrays.stream(route.leadingFields()).forEach(hashed::set);
    }
    Map<Integer, List<Destination>> byPlace = new TreeMap<>();
    for (Destination each : distinct.values()) {
      byPlace.computeIfAbsent(KeyHasher.leadingPlace(each.route), _ -> new ArrayList<>()).add(each);
    }
    Lead lead = null;
    for (Map.Entry<Integer, List<Destination>> each : byPlace.entrySet()) {
      long openFromNs =
          each.getValue().stream()
              .filter(destination -> destination.untilNs == Long.MAX_VALUE)
              .mapToLong(Destination::fromNs)
              .min()
              .orElse(Long.MAX_VALUE);
      lead = new Lead(each.getKey(), openFromNs, each.getValue().toArray(Destination[]::new), lead);
    }
    this.firstField = hasher.prepare(type.fieldTypes(), hashed);
    this.firstLead = lead;
  }
}
