package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A map from bindings that can also find those that an event matches. */
final class BindingMap<V> {
  private static final int ENTRY_BYTES = 80;
  private static final int EXTENSION_BYTES = 160;

  private final int[] eventMasks;
  private final int widestMask;
  private final int[] countByMask;
  private final Map<Binding, V> values = new HashMap<>();
  private final Map<Binding, Set<Binding>> extensions = new HashMap<>();

  BindingMap(int[] eventMasks) {
    this.eventMasks = eventMasks;
    this.countByMask = new int[eventMasks.length];
    this.widestMask = Arrays.stream(eventMasks).max().orElse(0);
  }

  @Nullable V get(Binding binding) {
    return values.get(binding);
  }

  /** Returns the value that was there before. */
  @Nullable V put(Binding binding, V value) {
    V old = values.put(binding, value);
    count(binding, old == null ? 1 : 0);
    for (int mask : eventMasks) {
      if (old == null && isPart(mask, binding)) {
        extensions.computeIfAbsent(binding.project(mask), _ -> HashSet.newHashSet(1)).add(binding);
      }
    }
    return old;
  }

  @Nullable V remove(Binding binding) {
    V old = values.remove(binding);
    count(binding, old == null ? 0 : -1);
    for (int mask : eventMasks) {
      if (old != null && isPart(mask, binding)) {
        extensions.computeIfPresent(
            binding.project(mask), (_, all) -> all.remove(binding) && all.isEmpty() ? null : all);
      }
    }
    return old;
  }

  private void count(Binding binding, int more) {
    for (int i = 0; i < eventMasks.length; i++) {
      countByMask[i] += eventMasks[i] == binding.mask() ? more : 0;
    }
  }

  /** Whether some part of a binding is here. Most masks have nothing, and then cost no look-up. */
  boolean hasPart(Binding binding, int mask) {
    for (int i = 0; i < eventMasks.length; i++) {
      if (eventMasks[i] == mask && countByMask[i] > 0) {
        return isPart(mask, binding) && values.containsKey(binding.project(mask));
      }
    }
    return false;
  }

  /** Returns about how much of the heap this takes for a binding, without the value. */
  int overheadBytes(Binding binding) {
    int bytes = ENTRY_BYTES + binding.keys().length;
    for (int mask : eventMasks) {
      bytes += isPart(mask, binding) ? EXTENSION_BYTES : 0;
    }
    return bytes;
  }

  private static boolean isPart(int mask, Binding binding) {
    return mask != binding.mask() && RuleShape.inside(mask, binding.mask());
  }

  boolean hasContaining(Binding event) {
    return values.containsKey(event)
        || (event.mask() != widestMask && extensions.containsKey(event));
  }

  /** Returns the bindings that contain an event's binding, each after those inside it. */
  List<Binding> containing(Binding event) {
    List<Binding> found = new ArrayList<>(extensions.getOrDefault(event, Set.of()));
    if (values.containsKey(event)) {
      found.add(event);
    }
    Collections.sort(found);
    return found;
  }

  /** Returns all bindings, each after those inside it. */
  List<Binding> bindings() {
    return values.keySet().stream().sorted().toList();
  }

  Collection<V> values() {
    return values.values();
  }

  int size() {
    return values.size();
  }
}
