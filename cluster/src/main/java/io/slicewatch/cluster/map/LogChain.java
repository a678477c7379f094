package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A two-copy log: a lane, or the verdict log.
 *
 * @param id a lane's number from 0, or {@link #VERDICTS}
 * @param fromNs a lane accepts no event earlier than this
 * @param trimOffset nobody needs the entries below this
 * @param segments oldest first; the last is open
 * @param candidates the pair that the controller wants, and then spares. The log moves itself to
 *     that pair, and after a fault it picks a new one from this list
 * @param releases how often a node has been released from the log, and so has deleted its files
 * @param voucher lets one restarted copy seal the open segment alone, or give up what it lacks
 */
public record LogChain(
    int id,
    long fromNs,
    long trimOffset,
    List<Segment> segments,
    List<Integer> candidates,
    long releases,
    @Nullable Voucher voucher) {
  /** The ID of the verdict log. */
  public static final int VERDICTS = -2;

  public static final int NOBODY = -1;

  /** A log without entries. It needs one candidate, and opens itself once it has two. */
  public static LogChain create(int id, long fromNs, List<Integer> candidates) {
    Segment founding = new Segment(Segment.FOUNDING, 0, List.of(candidates.getFirst()), List.of());
    return new LogChain(id, fromNs, 0, List.of(founding), List.copyOf(candidates), 0, null);
  }

  public Segment open() {
    return segments.getLast();
  }

  /** What operators call it. */
  public String name() {
    return id == VERDICTS ? "the verdict log" : "lane " + id;
  }

  /** Where the log's owner takes messages. */
  public Address primary() {
    return Address.log(open().holders().getFirst(), id);
  }

  /** The nodes that run this log's actor. */
  public SortedSet<Integer> nodes() {
    SortedSet<Integer> nodes = new TreeSet<>(candidates);
    for (Segment segment : segments) {
      nodes.addAll(segment.holders());
      nodes.addAll(segment.joining());
    }
    return nodes;
  }

  /** The offset at which the segment with this index ends, or the greatest long if it is open. */
  public long endOf(int index) {
    return index + 1 < segments.size() ? segments.get(index + 1).firstOffset() : Long.MAX_VALUE;
  }

  /** The index of the segment that holds this offset, or -1 if that has been trimmed. */
  public int indexOf(long offset) {
    int index = segments.size() - 1;
    while (index >= 0 && segments.get(index).firstOffset() > offset) {
      index--;
    }
    return index;
  }

  /** Whether the open segment starts where that of this epoch ended, with no loss between. */
  public boolean openFollows(long epoch) {
    return segments.size() > 1 && segments.get(segments.size() - 2).epoch() == epoch;
  }

  /** Whether a node has a whole copy of the segment with this offset. */
  public boolean isHeldBy(int node, long offset) {
    return segments.get(Math.max(0, indexOf(offset))).holders().contains(node);
  }

  /** The loss that an offset lies in, if any. */
  public @Nullable Loss lossAt(long offset) {
    int index = indexOf(offset);
    return index >= 0 && segments.get(index).isLost() ? segments.get(index).loss() : null;
  }

  /** Where the latest loss ends, or 0. */
  public long lostEnd() {
    return segments.stream().mapToLong(Segment::lostEnd).max().orElse(0);
  }

  /** Raises the trim point, and forgets the segments that lie below it. */
  public LogChain trimmedTo(long offset) {
    return offset <= trimOffset ? this : with(offset, segments, candidates, voucher);
  }

  /** Asks the log to move to this pair. */
  public LogChain movedTo(int primary, int backup) {
    return with(trimOffset, segments, inFront(List.of(primary, backup)), voucher);
  }

  /** Ends the open segment where the next one starts, or where the loss before that one does. */
  public LogChain continuedBy(Segment next) {
    List<Segment> longer = new ArrayList<>(segments);
    Loss loss = next.loss();
    if (loss != null && !loss.equals(open().loss())) {
      longer.removeIf(segment -> segment.firstOffset() >= loss.fromOffset());
      longer.add(Segment.of(loss));
    }
    longer.add(next);
    int wantedPrimary = candidates.getFirst();
    // On its way to the wanted pair, a log first makes the wanted primary its backup.
    boolean isHalfway =
        !open().holders().contains(wantedPrimary)
            && next.holders().equals(List.of(primary().node(), wantedPrimary));
    return with(trimOffset, longer, isHalfway ? candidates : inFront(next.holders()), null);
  }

  /**
   * Makes the node that a word names a holder of each segment that only the missing nodes held, as
   * though it had lost its files. An open one gets a new epoch, which those nodes never served.
   */
  public LogChain givenUpTo(Voucher word) {
    List<Segment> all = new ArrayList<>();
    for (Segment segment : segments) {
      if (segment.epoch() == Segment.FOUNDING || !word.missing().containsAll(segment.holders())) {
        all.add(segment);
      } else {
        long epoch =
            segment.equals(open()) ? Segment.epochAfter(segment.epoch(), 0) : segment.epoch();
        List<Integer> holders = List.of(word.node(), segment.holders().getLast());
        all.add(new Segment(epoch, segment.firstOffset(), holders, List.of(), segment.loss()));
      }
    }
    return all.equals(segments) ? this : with(trimOffset, all, candidates, word);
  }

  private List<Integer> inFront(List<Integer> pair) {
    return Stream.concat(pair.stream(), candidates.stream()).distinct().toList();
  }

  LogChain with(long trim, List<Segment> all, List<Integer> wanted, @Nullable Voucher word) {
    List<Segment> needed = new ArrayList<>();
    for (int i = 0; i < all.size() - 1; i++) {
      if (all.get(i + 1).firstOffset() > Math.max(trim, all.get(i).firstOffset())) {
        needed.add(all.get(i));
      }
    }
    needed.add(all.getLast());
    List<Segment> kept = List.copyOf(needed);
    List<Integer> order = List.copyOf(wanted);
    LogChain next = new LogChain(id, fromNs, trim, kept, order, releases, word);
    return next.nodes().containsAll(nodes())
        ? next
        : new LogChain(id, fromNs, trim, kept, order, releases + 1, word);
  }
}
