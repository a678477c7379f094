package io.slicewatch.engine.scout;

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
 * <p>Events are {@linkplain #queue queued} and then added a few hundred at a time, so that their
 * cache misses overlap.
 */
final class EventLists implements AutoCloseable {
  private static final long MIX = 0x9E37_79B9_7F4A_7C15L;

  /** Lists of some routes' events, by their keys for the parameters of a mask. */
  record Lists(int mask, ListHeads heads, List<Strand> strands) {}

  /** How the events of one type get onto one set of lists. */
  static final class Strand {
    private final int[] fields;
    private final ListHeads heads;

    /** The last event that was queued here, since several rules may ask for the same. */
    private long lastQueued = -1;

    private int lastLink;

    private Strand(List<Integer> typeAndFields, ListHeads heads) {
      this.fields = typeAndFields.stream().skip(1).mapToInt(Integer::intValue).toArray();
      this.heads = heads;
    }
  }

  final Trail trail = new Trail();
  private final Program program;
  private final Map<List<List<Integer>>, List<Strand>> strandsByShape = new HashMap<>();
  private final List<ListHeads> allHeads = new ArrayList<>();

  /** The queued links. Those of one event are together. */
  private ListHeads[] queuedHeads = new ListHeads[64];

  private int[] queuedHashes = new int[64];
  private int[] queuedEvents = new int[64];
  private int[] earlierCells = new int[64];
  private int queued;
  private long blocks;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private long touched;

  EventLists(Program program) {
    this.program = program;
  }

  /** Returns lists for some routes, with a strand for each of them in turn. */
  Lists lists(List<Route> routes, int mask) {
    List<List<Integer>> each = routes.stream().map(route -> typeAndFields(route, mask)).toList();
    List<List<Integer>> shape =
        each.stream().distinct().sorted(Comparator.comparing(List::toString)).toList();
    List<Strand> strands = strandsByShape.computeIfAbsent(shape, this::newStrands);
    return new Lists(
        mask,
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

  /** Asks for an event of the next {@link #addQueued} to be put on a list, and numbers the link. */
  int queue(Strand strand, int event, long[] hashByField) {
    long name = blocks << 32 | event;
    if (strand.lastQueued == name) {
      return strand.lastLink;
    }
    strand.lastQueued = name;
    if (queued == queuedHashes.length) {
      queuedHeads = Arrays.copyOf(queuedHeads, 2 * queued);
      queuedHashes = Arrays.copyOf(queuedHashes, 2 * queued);
      queuedEvents = Arrays.copyOf(queuedEvents, 2 * queued);
      earlierCells = new int[2 * queued];
    }
    long hash = 0;
    for (int field : strand.fields) {
      hash = combine(hash, hashByField[field]);
    }
    queuedHeads[queued] = strand.heads;
    queuedHashes[queued] = (int) hash;
    queuedEvents[queued] = event;
    strand.lastLink = queued;
    return queued++;
  }

  /** Whether the list of a link of the last {@link #addQueued} had been abandoned. */
  boolean wasAbandoned(int link) {
    return earlierCells[link] == ListHeads.ABANDONED;
  }

  private static long combine(long hash, long keyHash) {
    return Long.rotateLeft(hash * MIX, 32) + keyHash;
  }

  /** Adds what was queued, and fetches the event before each on its list. */
  void addQueued(EventBlock block, int[] lengthByEvent) {
    long sum = 0;
    for (int link = 0; link < queued; link++) {
      sum += queuedHeads[link].touch(queuedHashes[link]);
    }
    for (int from = 0, to = 0; from < queued; from = to) {
      while (to < queued && queuedEvents[to] == queuedEvents[from]) {
        to++;
      }
      add(block, lengthByEvent[queuedEvents[from]], from, to);
    }
    int firstCell = trail.firstCell();
    for (int link = 0; link < queued; link++) {
      sum += earlierCells[link] >= firstCell ? trail.touch(earlierCells[link]) : 0;
    }
    touched = sum;
    queued = 0;
    blocks++;
  }

  /** Adds one event. Lists that cannot have it are abandoned, as they would be incomplete. */
  private void add(EventBlock block, int length, int from, int to) {
    int cells = 0;
    for (int link = from; link < to; link++) {
      earlierCells[link] = queuedHeads[link].get(queuedHashes[link]);
      cells += earlierCells[link] == ListHeads.ABANDONED ? 0 : 1;
    }
    boolean fits = cells > 0 && trail.fits(cells, length);
    int cell = fits ? trail.add(block, queuedEvents[from], length, cells) : ListHeads.ABANDONED;
    for (int link = from; link < to; link++) {
      if (earlierCells[link] != ListHeads.ABANDONED) {
        queuedHeads[link].put(queuedHashes[link], cell, trail.firstCell());
        cell = fits ? trail.link(cell, earlierCells[link]) : cell;
      }
    }
  }

  /** Gives up a binding's list, as not worth reading or adding to. */
  void abandon(Lists lists, Binding binding) {
    lists.heads.put(hash(binding, lists.mask), ListHeads.ABANDONED, trail.firstCell());
  }

  /** The hash of the list for a binding's keys in a mask. */
  int hash(Binding binding, int mask) {
    byte[] keys = binding.keys();
    long hash = 0;
    for (int rest = binding.mask(), at = 0; (rest & mask) != 0; rest &= rest - 1) {
      int length = Keys.length(keys, at);
      if ((Integer.lowestOneBit(rest) & mask) != 0) {
        hash = combine(hash, program.hashKey(keys, at, length));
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
