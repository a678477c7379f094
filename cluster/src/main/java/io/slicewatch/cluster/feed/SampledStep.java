package io.slicewatch.cluster.feed;

import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.List;

/**
 * One rule's work on a sampled event.
 *
 * @param first the lowest position that it goes to
 * @param keyOffset where the event has the rule's leading key, or -1 under {@code per all}
 */
public record SampledStep(Route route, long first, int keyOffset) {
  /** An event's steps, but for those that go to every shard, which no cut can share out. */
  public static List<SampledStep> of(
      Program program,
      RoutedType type,
      long timeNs,
      long eventHash,
      byte[] bytes,
      int offset,
      boolean keysOnly) {
    int[] offsets = new int[type.fieldTypes().length];
    type.locateFields(bytes, offset, keysOnly, offsets);
    long[] hashes = new long[offsets.length];
    List<SampledStep> steps = new ArrayList<>();
    for (Route route : type.routes()) {
      if (route.kind() != Route.Kind.EVERYWHERE && route.appliesAt(timeNs)) {
        for (int field : route.leadingFields()) {
          int at = offsets[field];
          hashes[field] = program.hashKey(bytes, at, Keys.length(bytes, at));
        }
        int keyOffset = route.leadingFields().length == 0 ? -1 : offsets[route.leadingFields()[0]];
        steps.add(new SampledStep(route, route.firstPosition(hashes, eventHash), keyOffset));
      }
    }
    return steps;
  }
}
