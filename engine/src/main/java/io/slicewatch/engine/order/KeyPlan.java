package io.slicewatch.engine.order;

import io.slicewatch.engine.order.KeyHasher.KeyField;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.FieldType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which fields of one event type a {@link BatchMatcher} hashes, and what each entrance makes of
 * them. Keys are named by their {@linkplain KeyHasher places}.
 */
final class KeyPlan {
  /** An entrance, and the places of its keys. */
  static final class Way {
    final Entrance entrance;

    /** Those of the wide members, if it reaches any. */
    final int[] keys;

    /** The family's key among those, or 0 if they are the family's keys. */
    final int own;

    final int[][] parents;

    /** Whether the keys follow each other in the event. */
    final boolean areAdjacent;

    /** The key whose hash gives the top half of the position, or 0 if none does. */
    final int leading;

    Way(Entrance entrance) {
      Route route = entrance.anyRoute();
      RuleFamily family = entrance.family;
      boolean hasParents = entrance.isWhole() && (family.wide == 0 || entrance.isWide());
      int[] all = places(route, route.mask());
      this.entrance = entrance;
      this.keys = all;
      this.own =
          entrance.isWhole() && entrance.isWide() ? route.fieldOf(family.ownParameter()) + 1 : 0;
      this.parents =
          Arrays.stream(hasParents ? family.parentMasks() : new int[0])
              .mapToObj(mask -> places(route, mask))
              .toArray(int[][]::new);
      this.areAdjacent =
          all.length > 0 && IntStream.range(0, all.length).allMatch(i -> all[i] == all[0] + i);
      this.leading = KeyHasher.leadingPlace(route);
    }

    private static int[] places(Route route, int mask) {
      return IntStream.range(0, Integer.SIZE)
          .filter(parameter -> (mask >>> parameter & 1) != 0)
          .map(parameter -> route.fieldOf(parameter) + 1)
          .toArray();
    }
  }

  final @Nullable KeyField firstField;

  /** Those with one leading key are together, so that they can share a selection of events. */
  final Way[] ways;

  KeyPlan(FieldType[] types, Entrance[] entrances, KeyHasher hasher) {
    this.ways =
        Arrays.stream(entrances)
            .map(Way::new)
            .sorted(Comparator.comparingInt(way -> way.leading))
            .toArray(Way[]::new);
    BitSet bound = new BitSet();
    for (Way way : ways) {
      Arrays.stream(way.keys).forEach(place -> bound.set(place - 1));
    }
    this.firstField = hasher.prepare(types, bound);
  }
}
