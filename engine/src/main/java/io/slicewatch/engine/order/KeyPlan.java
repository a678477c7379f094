package io.slicewatch.engine.order;

import io.slicewatch.engine.order.KeyHasher.KeyField;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.FieldType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which fields of one event type a {@link BatchMatcher} hashes, and what each entrance makes of
 * them. Keys are named by their {@linkplain KeyHasher places}.
 */
final class KeyPlan {
  /** The places of some keys. Up to two are also spelled out, with place 0 for each that is not. */
  @SuppressWarnings("ArrayRecordComponent")
  record KeyPlaces(int[] all, boolean areFew, int former, int last) {
    /** Entrances that are alike share one, so that thousands of them stay in the cache. */
    static KeyPlaces of(Route route, int mask, Map<List<Integer>, KeyPlaces> known) {
      int[] all =
          IntStream.range(0, Integer.SIZE)
              .filter(parameter -> (mask >>> parameter & 1) != 0)
              .map(parameter -> route.fieldOf(parameter) + 1)
              .toArray();
      int count = all.length;
      return known.computeIfAbsent(
          Arrays.stream(all).boxed().toList(),
          _ ->
              new KeyPlaces(
                  all, count <= 2, count < 2 ? 0 : all[count - 2], count < 1 ? 0 : all[count - 1]));
    }
  }

  /** An entrance, with all that a match needs of it laid out flat. */
  static final class Way {
    final Entrance entrance;
    final int id;
    final int slot;
    final long salt;
    final long openFromNs;

    /** Those of the wide members, if it reaches any. */
    final KeyPlaces keys;

    /** The place of the family's key among those, or 0 if they are the family's keys. */
    final int own;

    final KeyPlaces firstParent;

    /** The place of the first key if the others follow it in the event, and otherwise 0. */
    final int start;

    /** The place of the key whose hash gives the top half of the position, or 0 if none does. */
    final int leading;

    final @Nullable Way next;

    /** The next with another leading key, so that one test of a key turns several away. */
    final @Nullable Way nextLeading;

    Way(Entrance entrance, @Nullable Way next, Map<List<Integer>, KeyPlaces> known) {
      Route route = entrance.anyRoute();
      RuleFamily family = entrance.family;
      int[] parents = family.parentMasks();
      boolean hasParents =
          entrance.isWhole() && parents.length > 0 && (family.wide == 0 || entrance.isWide());
      this.entrance = entrance;
      this.id = entrance.id;
      this.slot = entrance.slot;
      this.openFromNs = entrance.openFromNs();
      this.salt = family.salt;
      this.keys = KeyPlaces.of(route, route.mask(), known);
      this.own =
          entrance.isWhole() && entrance.isWide() ? route.fieldOf(family.ownParameter()) + 1 : 0;
      this.firstParent = KeyPlaces.of(route, hasParents ? parents[0] : 0, known);
      int[] all = keys.all;
      boolean areAdjacent = IntStream.range(0, all.length).allMatch(i -> all[i] == all[0] + i);
      this.start = areAdjacent && all.length > 0 ? all[0] : 0;
      this.leading = KeyHasher.leadingPlace(route);
      this.next = next;
      this.nextLeading = next != null && next.leading == leading ? next.nextLeading : next;
    }
  }

  final @Nullable KeyField firstField;
  final @Nullable Way firstWay;
  final int ways;

  KeyPlan(
      FieldType[] types,
      Entrance[] entrances,
      KeyHasher hasher,
      Map<List<Integer>, KeyPlaces> known) {
    Entrance[] sorted = entrances.clone();
    Arrays.sort(sorted, Comparator.comparingInt(each -> KeyHasher.leadingPlace(each.anyRoute())));
    BitSet bound = new BitSet();
    Way way = null;
    for (int i = sorted.length - 1; i >= 0; i--) {
      way = new Way(sorted[i], way, known);
      Arrays.stream(way.keys.all).forEach(place -> bound.set(place - 1));
    }
    this.firstField = hasher.prepare(types, bound);
    this.firstWay = way;
    this.ways = sorted.length;
  }
}
