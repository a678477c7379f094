package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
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
 * Links a block's events that have the same keys, and notices the chains in which two events'
 * bounds overlap. This is all that races cost an event that is in none.
 *
 * <p>An event has one <em>link</em> for each set of its keys that it can share with another event
 * of some rule. Chains go by the keys' values alone, so a thousand rules on one key cost what one
 * does. A chain may hold keys that only hash alike.
 */
final class KeyChains {
  static final int NONE = -1;

  /** Through a route, some fields are the parameters in a mask. */
  record Use(Route route, int mask) {}

  /** Some key fields of one event type, in the order of the parameters that they bind. */
  static final class KeySet {
    final List<Use> uses = new ArrayList<>();
    final long id;
    private final int[] fields;

    /** The fields that place its routes' events, where -1 is a route that goes everywhere. */
    private int[] leads = {};

    private KeySet(int type, int index, int[] fields) {
      this.id = (long) type << Integer.SIZE | index;
      this.fields = fields;
    }
  }

  /** How to link one type's events. The flags say which fields to hash, up to the last. */
  private record Plan(FieldType[] types, boolean[] hashed, KeySet[] keySets) {}

  private static final byte REPEATED = 1;
  private static final byte CROWDED = 2;
  private static final int LEAST_SLOTS = 64;

  private final Program program;
  private final long firstTop;
  private final long topSpan;
  private final @Nullable Plan[] plans;
  private long[] hashByField = {};
  private EventBlock block = new EventBlock(0);

  /** Each is a chain's hash above one more than its last link, or 0. */
  private long[] slots = new long[LEAST_SLOTS];

  private int slotMask;
  private int links;
  private int[] hashes = {};
  private int[] events = {};
  private int[] previous = {};
  private short[] keySets = {};
  private byte[] marks = {};

  /** For a link, the latest that its event or any earlier one of the chain can have happened. */
  private long[] latestNs = {};

  private int[] repeated = new int[16];
  private int repeatedCount;

  KeyChains(Program program, PositionRange range) {
    this.program = program;
    this.firstTop = range.first() >>> Integer.SIZE;
    this.topSpan = (range.last() >>> Integer.SIZE) - firstTop;
    this.plans = new Plan[program.types().size()];
  }

  /** Links the events of a block that touch the range. Late ones are gaps, and are left out. */
  void link(EventBlock events) {
    block = events;
    for (int expected = Math.max(links, events.size()); !link(expected); ) {
      expected *= 2;
    }
  }

  private boolean link(int expectedLinks) {
    int capacity = Math.max(LEAST_SLOTS, 4 * Integer.highestOneBit(expectedLinks));
    resize(capacity);
    EventBlock from = block;
    for (int event = 0; event < from.size(); event++) {
      int flags = from.flags(event);
      if ((flags & EventBlock.LATE) != 0) {
        continue;
      }
      Plan plan = plan(from.type(event));
      hashKeys(plan, from.bytes(event), from.offset(event), flags != 0);
      for (int i = 0; i < plan.keySets.length; i++) {
        if (!isInRange(plan.keySets[i])) {
          continue;
        } else if (links == hashes.length) {
          return false;
        }
        long hash = 0;
        for (int field : plan.keySets[i].fields) {
          hash = Binding.combine(hash, hashByField[field]);
        }
        add((int) hash, event, i);
      }
    }
    return true;
  }

  private void resize(int capacity) {
    if (slots.length == capacity && hashes.length > 0) {
      Arrays.fill(slots, 0);
    } else {
      int most = capacity / 8 * 5;
      slots = new long[capacity];
      hashes = new int[most];
      events = new int[most];
      previous = new int[most];
      keySets = new short[most];
      marks = new byte[most];
      latestNs = new long[most];
    }
    slotMask = capacity - 1;
    links = 0;
    repeatedCount = 0;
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

  private boolean isInRange(KeySet keySet) {
    for (int lead : keySet.leads) {
      if (lead < 0
          || Long.compareUnsigned((hashByField[lead] >>> Integer.SIZE) - firstTop, topSpan) <= 0) {
        return true;
      }
    }
    return false;
  }

  private void add(int hash, int event, int keySet) {
    int slot = slotOf(hash);
    int last = (int) slots[slot] - 1;
    int link = links++;
    slots[slot] = (long) hash << Integer.SIZE | (link + 1);
    hashes[link] = hash;
    events[link] = event;
    previous[link] = last;
    keySets[link] = (short) keySet;
    if (last == NONE) {
      marks[link] = 0;
      latestNs[link] = block.latestNs(event);
      return;
    }
    if (marks[last] == 0) {
      repeated =
          repeatedCount < repeated.length ? repeated : Arrays.copyOf(repeated, 2 * repeatedCount);
      repeated[repeatedCount++] = slot;
    }
    boolean overlaps = block.earliestNs(event) < latestNs[last];
    marks[link] = (byte) (marks[last] | REPEATED | (overlaps ? CROWDED : 0));
    latestNs[link] = Math.max(latestNs[last], block.latestNs(event));
  }

  private int slotOf(int hash) {
    int slot = hash & slotMask;
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  EventBlock block() {
    return block;
  }

  /** Goes on with a copy of the block, so that the original may be reused. */
  void detach() {
    block = block.copyFrom(0);
  }

  /** The last link of the chain with the hash that {@link Binding#hash} gives, or {@link #NONE}. */
  int last(int hash) {
    return (int) slots[slotOf(hash)] - 1;
  }

  int linkCount() {
    return links;
  }

  int repeatedCount() {
    return repeatedCount;
  }

  /** The last link of one of the chains that have several. */
  int repeated(int index) {
    return (int) slots[repeated[index]] - 1;
  }

  /** Whether the bounds of any two events overlap, in a chain that ends with a link. */
  boolean isCrowded(int last) {
    return (marks[last] & CROWDED) != 0;
  }

  int previous(int link) {
    return previous[link];
  }

  int event(int link) {
    return events[link];
  }

  int hash(int link) {
    return hashes[link];
  }

  KeySet keySet(int link) {
    return plan(block.type(events[link])).keySets[keySets[link]];
  }

  private Plan plan(int type) {
    Plan plan = plans[type];
    return plan != null ? plan : addPlan(program.type(type));
  }

  private Plan addPlan(EventType type) {
    Map<List<Integer>, KeySet> byFields = new LinkedHashMap<>();
    boolean[] hashed = new boolean[type.fieldTypes().length];
    int end = 0;
    for (Route route : type.routes()) {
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
                _ -> new KeySet(type.index(), byFields.size(), fields));
        keySet.uses.add(new Use(route, mask));
        keySet.leads =
            IntStream.concat(Arrays.stream(keySet.leads), IntStream.of(lead)).distinct().toArray();
        for (int field : fields) {
          hashed[field] = true;
          end = Math.max(end, field + 1);
        }
      }
    }
    hashByField = new long[Math.max(hashByField.length, hashed.length)];
    Plan plan =
        new Plan(
            type.fieldTypes(),
            Arrays.copyOf(hashed, end),
            byFields.values().toArray(KeySet[]::new));
    plans[type.index()] = plan;
    return plan;
  }

  /** The parameters that a route has in common with each of its rule's, itself included. */
  private static int[] sharedMasks(Route route) {
    return route.rule().routes().stream()
        .mapToInt(other -> other.mask() & route.mask())
        .distinct()
        .toArray();
  }
}
