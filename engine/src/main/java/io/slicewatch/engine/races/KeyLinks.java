package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of a block's keys. An event has one <em>link</em> for each set of its keys that it can
 * share with another event of some rule. A link's hash goes by the keys' values alone, as {@link
 * Binding#hash} does, so a thousand rules on one key cost what one does.
 */
final class KeyLinks {
  /** Through a route, some fields are the parameters in a mask. */
  record Use(Route route, int mask) {}

  /** Some key fields of one event type, in the order of the parameters that they bind. */
  static final class KeySet {
    final List<Use> uses = new ArrayList<>();

    /** Its index among all that have been met. */
    final int id;

    private final int[] fields;

    /** The fields that place its routes' events, where -1 is a route that goes everywhere. */
    private int[] leads = {};

    private KeySet(int id, int[] fields) {
      this.id = id;
      this.fields = fields;
    }
  }

  /** How to link one type's events. The flags say which fields to hash, up to the last. */
  private record Plan(FieldType[] types, boolean[] hashed, KeySet[] keySets) {}

  /** By link, in the trace's order. */
  int[] hashes = new int[64];

  int[] events = new int[64];
  int[] keySetIds = new int[64];
  int count;

  private final EngineCore engine;
  private final Program program;
  private final long firstTop;
  private final long topSpan;
  private final @Nullable Plan[] plans;
  private final List<KeySet> keySets = new ArrayList<>();
  private long[] hashByField = {};

  KeyLinks(EngineCore engine) {
    this.engine = engine;
    this.program = engine.program();
    this.firstTop = engine.range().first() >>> Integer.SIZE;
    this.topSpan = (engine.range().last() >>> Integer.SIZE) - firstTop;
    this.plans = new Plan[program.types().size()];
  }

  /** Links the events of a block that touch the range. Those out of place are left out. */
  void link(EventBlock block) {
    count = 0;
    for (int event = 0; event < block.size(); event++) {
      if (!block.isOutOfPlace(event)) {
        Plan plan = plan(block.type(event));
        hashKeys(plan, block.bytes(event), block.offset(event), block.flags(event) != 0);
        add(plan.keySets, event);
      }
    }
  }

  private void hashKeys(Plan plan, byte[] bytes, int offset, boolean keysOnly) {
    int at = offset;
    for (int field = 0; field < plan.hashed.length; field++) {
      if (!keysOnly || plan.types[field] == FieldType.KEY) {
        int length = Values.length(plan.types[field], bytes, at);
        hashByField[field] = plan.hashed[field] ? program.hashKey(bytes, at, length) : 0;
        at += length;
      }
    }
  }

  /** Whether a key is in the range cannot be predicted, so that decides only if a link is kept. */
  private void add(KeySet[] ofType, int event) {
    if (count + ofType.length > hashes.length) {
      int capacity = 2 * (count + ofType.length);
      hashes = Arrays.copyOf(hashes, capacity);
      events = Arrays.copyOf(events, capacity);
      keySetIds = Arrays.copyOf(keySetIds, capacity);
    }
    for (KeySet keySet : ofType) {
      long hash = 0;
      for (int field : keySet.fields) {
        hash = Binding.combine(hash, hashByField[field]);
      }
      int isKept = 0;
      for (int lead : keySet.leads) {
        long top = lead < 0 ? 0 : (hashByField[lead] >>> Integer.SIZE) - firstTop;
        isKept |= (int) (~(top | (topSpan - top)) >>> (Long.SIZE - 1));
      }
      hashes[count] = (int) hash;
      events[count] = event;
      keySetIds[count] = keySet.id;
      count += isKept;
    }
  }

  KeySet keySet(int id) {
    return keySets.get(id);
  }

  private Plan plan(int type) {
    Plan plan = plans[type];
    return plan != null ? plan : addPlan(program.type(type));
  }

  private Plan addPlan(RoutedType type) {
    Map<List<Integer>, KeySet> byFields = new LinkedHashMap<>();
    boolean[] hashed = new boolean[type.fieldTypes().length];
    int end = 0;
    for (Route route : type.stepRoutes()) {
      int lead = route.leadingFields().length == 0 ? -1 : route.leadingFields()[0];
      for (int mask : sharedMasks(route)) {
        int[] fields =
            IntStream.range(0, route.rule().parameterCount())
                .filter(parameter -> (mask >>> parameter & 1) != 0)
                .map(route::fieldOf)
                .toArray();
        KeySet keySet =
            byFields.computeIfAbsent(
                Arrays.stream(fields).boxed().toList(),
                _ -> new KeySet(keySets.size() + byFields.size(), fields));
        keySet.uses.add(new Use(route, mask));
        keySet.leads =
            IntStream.concat(Arrays.stream(keySet.leads), IntStream.of(lead)).distinct().toArray();
        for (int field : fields) {
          hashed[field] = true;
          end = Math.max(end, field + 1);
        }
      }
    }
    keySets.addAll(byFields.values());
    hashByField = new long[Math.max(hashByField.length, hashed.length)];
    KeySet[] ofType = byFields.values().toArray(KeySet[]::new);
    Plan plan = new Plan(type.fieldTypes(), Arrays.copyOf(hashed, end), ofType);
    plans[type.index()] = plan;
    return plan;
  }

  /** The parameters that a route has in common with each of its rule's, until that stops. */
  private int[] sharedMasks(Route route) {
    return route.rule().routes().stream()
        .filter(_ -> engine.cutNs(route.rule().index()) < route.rule().untilNs())
        .mapToInt(other -> other.mask() & route.mask())
        .distinct()
        .toArray();
  }
}
