package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.engine.windows.OpenEntries;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The <em>origins</em> under one key: the earlier events from which one look-up may take its
 * fields. They are on the heap while a block that has the key is joined.
 *
 * <p>The last event is not enough. One that races with the event that asks may have come after it,
 * and two that race with each other may have come in either order. So an origin is kept until
 * another has surely followed it, and is itself surely before all events to come.
 */
final class KeyOrigins implements OpenEntries.Opened {
  /** Past this many, the two oldest are kept as one. */
  private static final int MOST_KEPT = 3;

  /**
   * An origin is stored for its duration again, but at most this long, after the last event that
   * could match it. Only {@link #matchesAt} sees it then.
   */
  private static final long MOST_GRACE_NS = TimeUnit.MINUTES.toNanos(10);

  /** An origin in the block, with its event's index there. */
  private record Coming(int index, Origin origin) {}

  final Binding key;

  private final long durationNs;
  private final long graceNs;
  private final int cells;

  /** In the trace's order: the stored ones, and those of the block that have been passed. */
  private final List<Origin> past = new ArrayList<>(MOST_KEPT + 1);

  private List<Coming> coming = List.of();
  private byte @Nullable [] stored;
  private boolean isDecoded;
  private int passed;
  private long passedNs = Long.MIN_VALUE;
  private long dueNs = Long.MIN_VALUE;

  KeyOrigins(Binding key, long durationNs, int cells) {
    this.key = key;
    this.durationNs = durationNs;
    this.graceNs = Math.min(durationNs, MOST_GRACE_NS);
    this.cells = cells;
  }

  @Override
  public void read(byte[] value) {
    stored = value;
  }

  /** The stored origins are decoded only as they are used, which keeps them in the cache. */
  private void decode() {
    if (!isDecoded) {
      rewind();
    }
  }

  private void rewind() {
    isDecoded = true;
    past.clear();
    passed = 0;
    if (stored != null) {
      ByteReader in = new ByteReader(stored, 0, stored.length);
      dueNs = in.readLong();
      while (in.hasMore()) {
        past.add(Origin.read(in, cells));
      }
    }
  }

  /** Takes the block's origins, in order, before any is passed. */
  void expect(int index, Origin origin) {
    coming = coming.isEmpty() ? new ArrayList<>(1) : coming;
    coming.add(new Coming(index, origin));
  }

  /** Moves on to just before an event of the block. */
  void passTo(JoinedEvent event) {
    passOriginsBefore(event);
    forget(event.placeNs);
    passedNs = event.placeNs;
  }

  private void passOriginsBefore(JoinedEvent event) {
    decode();
    while (passed < coming.size() && coming.get(passed).index < event.index) {
      passNext();
    }
  }

  private void passNext() {
    Origin next = coming.get(passed++).origin;
    forget(next.time().stampNs());
    past.add(next);
    if (past.size() > MOST_KEPT) {
      Origin oldest = past.removeFirst();
      past.set(0, oldest.orLater(past.getFirst()));
    }
  }

  /** Drops the oldest origins, while no event from a time on can match them. */
  private void forget(long timeNs) {
    long earliestNs = Times.plus(timeNs, -Protocol.MAX_ERROR_NS);
    while (!past.isEmpty()
        && (!mayBeInReach(past.getFirst(), earliestNs) || isOldestReplacedBy(earliestNs))) {
      past.removeFirst();
    }
  }

  private boolean isOldestReplacedBy(long timeNs) {
    for (int i = 1; i < past.size(); i++) {
      Origin later = past.get(i);
      if (later.isSure()
          && later.time().latestNs() <= timeNs
          && past.getFirst().time().precedes(later.time())) {
        return true;
      }
    }
    return false;
  }

  private boolean mayBeInReach(Origin origin, long askedNs) {
    return origin.time().latestNs() >= Times.plus(askedNs, -durationNs);
  }

  /** An event's match by the accepted events in the trace's order, if it has one. */
  @Nullable Origin stampedMatch(EventTime asked) {
    for (int i = past.size() - 1; i >= 0; i--) {
      Origin origin = past.get(i);
      if (origin.stamped() != null && origin.stampedNs() <= asked.stampNs()) {
        return origin.stampedNs() >= Times.plus(asked.stampNs(), -durationNs) ? origin : null;
      }
    }
    return null;
  }

  /**
   * Lists the cells of each match that an event may truly have had, and returns the earliest time
   * at which a hidden event could bear on that.
   *
   * @param missing the cells to list if it may have had none
   * @param mostEarlyNs no origin in the block happened longer than this before its time
   */
  long addPossibleMatches(
      JoinedEvent event, byte[][] missing, long mostEarlyNs, List<byte[][]> all) {
    EventTime asked = event.time;
    long sinceNs = Long.MAX_VALUE;
    Origin lastSure = null;
    for (int i = past.size() - 1; i >= 0; i--) {
      Origin origin = past.get(i);
      if (mayBeInReach(origin, asked.earliestNs()) && !isReplacedBefore(i, asked)) {
        offer(origin, event, all);
        sinceNs = Math.min(sinceNs, origin.sinceNs());
      }
      lastSure = lastSure == null && isSurelyBefore(origin, asked) ? origin : lastSure;
    }
    for (int i = passed; i < coming.size(); i++) {
      Origin later = coming.get(i).origin;
      if (later.time().stampNs() - mostEarlyNs >= asked.latestNs()) {
        break;
      } else if (!asked.precedes(later.time())) {
        offer(later, event, all);
        sinceNs = Math.min(sinceNs, later.sinceNs());
      }
    }
    if (lastSure == null
        || lastSure.time().earliestNs() < Times.plus(asked.latestNs(), -durationNs)) {
      all.add(missing);
      return Math.min(sinceNs, Times.plus(asked.earliestNs(), -durationNs));
    }
    return Math.min(sinceNs, Math.min(asked.earliestNs(), lastSure.time().earliestNs()));
  }

  /** An event cannot have matched any origin from before this time. */
  long earliestMatchNs(EventTime asked) {
    return past.stream()
        .filter(origin -> isSurelyBefore(origin, asked))
        .mapToLong(origin -> origin.time().earliestNs())
        .reduce(Times.plus(asked.earliestNs(), -durationNs), Math::max);
  }

  /** Lists the cells of every origin that may have come from a time on, and before an event. */
  void addThoseSince(long sinceNs, JoinedEvent event, List<byte[][]> all) {
    Stream.concat(
            past.stream().filter(origin -> origin.time().latestNs() >= sinceNs),
            coming.stream()
                .skip(passed)
                .map(Coming::origin)
                .filter(later -> !event.time.precedes(later.time())))
        .forEach(origin -> offer(origin, event, all));
  }

  private static void offer(Origin match, JoinedEvent event, List<byte[][]> all) {
    match.addPossibleCells(all);
    event.mayRestOnDrop |= match.mayRestOnDrop();
  }

  private boolean isReplacedBefore(int index, EventTime asked) {
    for (int i = index + 1; i < past.size(); i++) {
      if (isSurelyBefore(past.get(i), asked)
          && past.get(index).time().precedes(past.get(i).time())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSurelyBefore(Origin origin, EventTime asked) {
    return origin.isSure() && origin.time().precedes(asked);
  }

  /** Whether the match that a late event had at its own time cannot have been forgotten since. */
  boolean stillHasMatchOf(EventTime late) {
    return past.stream().anyMatch(Origin::isSure)
        && past.stream().allMatch(origin -> origin.time().latestNs() < late.earliestNs());
  }

  /**
   * Lists the cells of each origin that may have been the match at a late event's own time, or
   * returns null if one may have been forgotten. This changes nothing here.
   *
   * @param graceSinceNs before this time, origins were forgotten with no grace
   */
  @Nullable List<byte[][]> matchesAt(JoinedEvent late, long graceSinceNs) {
    EventTime then = late.time.withTies();
    long keptFromNs = Times.plus(late.placeNs, -graceNs);
    KeyOrigins kept = rewound();
    kept.passOriginsBefore(late);
    kept.forget(keptFromNs);
    boolean isKnown =
        kept.past.isEmpty()
            ? then.earliestNs() > Math.max(keptFromNs, graceSinceNs)
            : kept.past.stream().anyMatch(origin -> isSurelyBefore(origin, then));
    List<byte[][]> matches = new ArrayList<>();
    Stream.concat(
            IntStream.range(0, kept.past.size())
                .filter(i -> !kept.isReplacedBefore(i, then))
                .mapToObj(kept.past::get),
            coming.stream().skip(kept.passed).map(Coming::origin))
        .filter(origin -> mayBeInReach(origin, then.earliestNs()) && !then.precedes(origin.time()))
        .forEach(origin -> origin.addPossibleCells(matches));
    return isKnown ? matches : null;
  }

  private KeyOrigins rewound() {
    KeyOrigins copy = new KeyOrigins(key, durationNs, cells);
    copy.stored = stored;
    copy.coming = coming;
    copy.rewind();
    return copy;
  }

  /** The origins from before a time that an event from then on can match. This changes nothing. */
  List<Origin> matchableFrom(long timeNs) {
    KeyOrigins then = rewound();
    while (then.passed < coming.size()
        && coming.get(then.passed).origin.time().stampNs() < timeNs) {
      then.passNext();
    }
    then.forget(timeNs);
    return then.past;
  }

  /** Stores some origins in place of any that the key has. This ends its use. */
  void replace(List<Origin> origins, SpillingMap map, ByteWriter scratch) {
    past.addAll(origins);
    storeOrRemove(map, scratch);
  }

  /** Stores the origins up to a time, if the block had any. This ends its use. */
  void save(SpillingMap map, long untilNs, ByteWriter scratch) {
    if (!coming.isEmpty() && (!isDecoded || passedNs > untilNs)) {
      rewind();
    }
    while (passed < coming.size() && coming.get(passed).origin.time().stampNs() <= untilNs) {
      passNext();
    }
    if (passed > 0) {
      store(map, scratch);
    }
  }

  /** Removes a key that has come due at a time, or has it come due again. This ends its use. */
  void review(SpillingMap map, long timeNs, ByteWriter scratch) {
    decode();
    forget(Times.plus(timeNs, -graceNs));
    storeOrRemove(map, scratch);
  }

  private void storeOrRemove(SpillingMap map, ByteWriter scratch) {
    dueNs = Long.MIN_VALUE;
    if (past.isEmpty()) {
      map.remove(key);
    } else {
      store(map, scratch);
    }
  }

  /** A key keeps its due time when it gets a newer origin, since moving it in the queue is dear. */
  private void store(SpillingMap map, ByteWriter out) {
    if (dueNs == Long.MIN_VALUE) {
      for (Origin origin : past) {
        dueNs =
            Math.max(
                dueNs,
                Times.plus(
                    Times.plus(origin.time().latestNs(), durationNs),
                    graceNs + Protocol.MAX_ERROR_NS + 1));
      }
    }
    out.clear();
    out.writeLong(dueNs);
    for (int i = 0; i < past.size(); i++) {
      past.get(i).write(out);
    }
    map.put(key, out.toArray(), dueNs);
  }
}
