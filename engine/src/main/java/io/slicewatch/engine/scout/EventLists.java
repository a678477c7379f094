package io.slicewatch.engine.scout;

import static io.slicewatch.engine.scout.KeyedEvents.CHUNK;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Threads events onto lists by their keys. Rules that want the same types by the same fields share
 * their lists.
 *
 * <p>Events are {@linkplain #queue queued} and then added a chunk at a time, so that their cache
 * misses overlap.
 */
final class EventLists implements AutoCloseable {
  /**
   * Lists of the events of some routes that bind the parameters of a mask.
   *
   * @param keyMask those of the parameters whose keys choose the list
   */
  record Lists(int mask, int keyMask, ListHeads heads, List<Strand> strands) {}

  /** How the events of one type get onto one set of lists. */
  static final class Strand {
    private final int[] fields;
    private final ListHeads heads;

    /** The queued events, as their places in the chunk, and the hashes of their lists. */
    private int[] places = {};

    private long[] hashes = {};
    private int size;

    private Strand(List<Integer> typeAndFields, ListHeads heads) {
      this.fields = typeAndFields.stream().skip(1).mapToInt(Integer::intValue).toArray();
      this.heads = heads;
    }
  }

  final Trail trail = new Trail();
  private final Program program;
  private final Map<List<List<Integer>>, List<Strand>> strandsByShape = new HashMap<>();
  private final List<ListHeads> allHeads = new ArrayList<>();

  /** By place in the chunk, the length of an event's fields. */
  final int[] lengths = new int[CHUNK];

  /** By place in the chunk: first how many lists take the event, and then its next free cell. */
  private final int[] cells = new int[CHUNK];

  private final List<Strand> queued = new ArrayList<>();

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  long touched;

  EventLists(Program program) {
    this.program = program;
  }

  /** Returns lists for some routes, with a strand for each of them in turn. */
  Lists lists(List<Route> routes, int mask) {
    // A rule's own key seldom comes twice, and rules per that key alone have the same lists.
    int own = routes.getFirst().rule().layout().ownParameter();
    int keyMask = own >= 0 && (mask >>> own & 1) != 0 ? 1 << own : mask;
    List<List<Integer>> each = routes.stream().map(route -> typeAndFields(route, keyMask)).toList();
    List<List<Integer>> shape =
        each.stream().distinct().sorted(Comparator.comparing(List::toString)).toList();
    List<Strand> strands = strandsByShape.computeIfAbsent(shape, this::newStrands);
    return new Lists(
        mask,
        keyMask,
        strands.getFirst().heads,
        each.stream().map(one -> strands.get(shape.indexOf(one))).toList());
  }

  private List<Strand> newStrands(List<List<Integer>> shape) {
    ListHeads heads = new ListHeads();
    allHeads.add(heads);
    return shape.stream().map(typeAndFields -> new Strand(typeAndFields, heads)).toList();
  }

  private static List<Integer> typeAndFields(Route route, int mask) {
    IntStream fields =
        IntStream.range(0, Integer.SIZE).filter(bit -> (mask >>> bit & 1) != 0).map(route::fieldOf);
    return IntStream.concat(IntStream.of(route.type().index()), fields).boxed().toList();
  }

  /** Asks for some events of the next {@link #addQueued} to be put on their lists. */
  void queue(Strand strand, Picks picks) {
    if (picks.size == 0) {
      return;
    } else if (strand.size == 0) {
      queued.add(strand);
    }
    int end = strand.size + picks.size;
    if (end > strand.places.length) {
      strand.places = Arrays.copyOf(strand.places, 2 * end);
      strand.hashes = Arrays.copyOf(strand.hashes, 2 * end);
    }
    for (int pick = 0; pick < picks.size; pick++) {
      strand.places[strand.size + pick] = picks.event(pick) - picks.from.first;
    }
    picks.hash(strand.fields, strand.hashes, strand.size);
    strand.size = end;
  }

  /** The fields whose hashes choose the list for a route's event. */
  static int[] fields(Route route, Lists lists) {
    return typeAndFields(route, lists.keyMask).stream().skip(1).mapToInt(f -> f).toArray();
  }

  /** Adds what was queued of a chunk. Lists that cannot have an event are abandoned. */
  void addQueued(EventBlock block, int first, int end) {
    Arrays.fill(cells, 0, end - first, 0);
    queued.forEach(this::countCells);
    long latestNs = Long.MIN_VALUE;
    for (int place = 0; place < end - first; place++) {
      latestNs = cells[place] > 0 ? Math.max(latestNs, block.timeNs(first + place)) : latestNs;
    }
    for (int place = 0; place < end - first; place++) {
      if (cells[place] > 0) {
        cells[place] =
            trail.fits(cells[place], lengths[place])
                ? trail.add(block, first + place, lengths[place], cells[place], latestNs)
                : ListHeads.ABANDONED;
      }
    }
    queued.forEach(this::link);
    queued.clear();
  }

  /** Drops the events whose lists are abandoned, which for a busy key are many. */
  private void countCells(Strand strand) {
    touched += strand.heads.touch(strand.hashes, strand.size);
    int kept = 0;
    for (int i = 0; i < strand.size; i++) {
      long hash = strand.hashes[i];
      int place = strand.places[i];
      int taken = strand.heads.isAbandoned((int) hash) ? 0 : 1;
      strand.hashes[kept] = hash;
      strand.places[kept] = place;
      cells[place] += taken;
      kept += taken;
    }
    strand.size = kept;
  }

  private void link(Strand strand) {
    int firstCell = trail.firstCell();
    for (int i = 0; i < strand.size; i++) {
      int cell = cells[strand.places[i]];
      int before = strand.heads.replace((int) strand.hashes[i], cell, firstCell);
      if (cell != ListHeads.ABANDONED) {
        cells[strand.places[i]] = trail.link(cell, before);
      }
    }
    strand.size = 0;
  }

  /** Gives up a binding's list, as not worth reading or adding to. */
  void abandon(Lists lists, Binding binding) {
    lists.heads.replace(hash(binding, lists.keyMask), ListHeads.ABANDONED, trail.firstCell());
  }

  /** The hash of the list for a binding's keys in a mask. */
  int hash(Binding binding, int mask) {
    byte[] keys = binding.keys();
    long hash = 0;
    for (int rest = binding.mask(), at = 0; (rest & mask) != 0; rest &= rest - 1) {
      int length = Keys.length(keys, at);
      if ((Integer.lowestOneBit(rest) & mask) != 0) {
        hash = Binding.combine(hash, program.hashKey(keys, at, length));
      }
      at += length;
    }
    return (int) hash;
  }

  long bytes() {
    return trail.bytes() + allHeads.stream().mapToLong(ListHeads::bytes).sum();
  }

  @Override
  public void close() {
    trail.close();
  }
}
