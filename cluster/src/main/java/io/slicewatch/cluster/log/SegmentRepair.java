package io.slicewatch.cluster.log;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.Voucher;
import io.slicewatch.cluster.services.DiskRoom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node's files hold what the map says that they hold.
 *
 * <p>It reads a range of a segment, and fetches from another holder whatever it cannot read. That
 * one loop rebuilds a lost copy, brings an old disk up to date, repairs a flipped bit and scrubs.
 * It moves one block at a time at a fixed pace, which leaves the disk to live traffic.
 */
final class SegmentRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);
  private static final int BLOCK_BYTES = 1 << 20;
  private static final long NS_PER_BYTE = 25;
  private static final long RETRY_NS = MILLISECONDS.toNanos(500);
  private static final long LEAST_SCRUB_PAUSE_NS = MINUTES.toNanos(1);
  private static final long MOST_SCRUB_PAUSE_NS = HOURS.toNanos(24);

  /** Scrubbing takes up this small a share of the time, until the pause reaches its limit. */
  private static final int SCRUB_PAUSE_FACTOR = 200;

  private static final class Range {
    long next = Long.MAX_VALUE;
    long end;
    boolean stuck;
    boolean awaitsRoom;

    /** Whether entries may be missing here, as they are not expected to be in a scrub. */
    boolean inDoubt;

    /** Whether this is the first look at a segment that an earlier process held. */
    boolean isInherited;

    boolean isJoining;

    /** If an operator has called this disk restored: the nodes that were missing then. */
    @Nullable List<Integer> givenUp;
  }

  private final LogSite site;
  private final LogReader reader;
  private final LongSupplier committedEnd;

  /** By epoch, in the order of their turns. */
  private final LinkedHashMap<Long, Range> ranges = new LinkedHashMap<>();

  /** The segments that this process has written itself, or has given a whole range. */
  private final Set<Long> covered = new TreeSet<>();

  private boolean running;
  private long repairedEntries;
  private long lastScrubNs;

  /**
   * @param committedEnd how far this node's copy of the open segment is known to be committed
   */
  SegmentRepair(LogSite site, LogReader reader, LongSupplier committedEnd) {
    this.site = site;
    this.reader = reader;
    this.committedEnd = committedEnd;
    this.lastScrubNs = site.context().monotonicNs();
  }

  long repairedEntries() {
    return repairedEntries;
  }

  boolean isStuck() {
    return ranges.values().stream().anyMatch(range -> range.stuck);
  }

  boolean awaitsRoom() {
    return ranges.values().stream().anyMatch(range -> range.awaitsRoom);
  }

  /** Whether this node cannot yet say that it holds all that the map gives it. */
  boolean isCatchingUp() {
    return ranges.values().stream().anyMatch(range -> range.inDoubt);
  }

  /** This process has taken part in the segment from its start, and so lacks nothing of it. */
  void wrote(long epoch) {
    covered.add(epoch);
  }

  /** Starts on the sealed segments that are new to this node, and drops those taken from it. */
  void follow() {
    Set<Long> mine = new TreeSet<>();
    for (Segment segment : site.chain().segments()) {
      if (segment.involves(site.node())) {
        mine.add(segment.epoch());
        if (!segment.equals(site.chain().open()) && covered.add(segment.epoch())) {
          Range range = add(segment.epoch(), 0, Long.MAX_VALUE);
          range.inDoubt = true;
          range.isInherited = segment.holders().contains(site.node());
          range.isJoining = !range.isInherited;
        }
        Range begun = ranges.get(segment.epoch());
        if (begun != null && begun.isJoining && segment.holders().contains(site.node())) {
          // Only giving up the other holders' disks makes one of a node that is still copying.
          begun.isInherited = true;
        }
      }
    }
    covered.stream().filter(epoch -> !mine.contains(epoch)).forEach(site.folder()::deleteSealed);
    covered.retainAll(mine);
    ranges.keySet().retainAll(mine);
    Voucher word = site.voucher();
    if (word != null && word.restored()) {
      ranges.values().stream()
          .filter(range -> range.isInherited)
          .forEach(range -> range.givenUp = word.missing());
    }
  }

  void unreadable(long epoch, long offset) {
    if (covered.contains(epoch) && offset >= site.chain().trimOffset()) {
      SegmentFiles files = site.folder().segment(epoch);
      add(epoch, files.chunkStart(offset), files.chunkEnd(offset)).inDoubt = true;
    }
  }

  /** Called every second. */
  void sweep() {
    site.chain().segments().forEach(this::reportIfCopied);
    long nowNs = site.context().monotonicNs();
    long scrubNs = NS_PER_BYTE * site.folder().sizeBytes();
    long pauseNs =
        Math.clamp(SCRUB_PAUSE_FACTOR * scrubNs, LEAST_SCRUB_PAUSE_NS, MOST_SCRUB_PAUSE_NS);
    if (ranges.isEmpty() && nowNs - lastScrubNs > pauseNs) {
      lastScrubNs = nowNs;
      covered.forEach(epoch -> add(epoch, 0, Long.MAX_VALUE));
    }
  }

  private void reportIfCopied(Segment segment) {
    long epoch = segment.epoch();
    if (segment.joining().contains(site.node())
        && covered.contains(epoch)
        && !ranges.containsKey(epoch)) {
      LogChain chain = site.chain();
      site.request(new LogCommand.Copied(chain.id(), epoch, chain.releases(), site.node()));
    }
  }

  private Range add(long epoch, long from, long end) {
    Range range = ranges.computeIfAbsent(epoch, _ -> new Range());
    range.next = Math.min(range.next, from);
    boolean open = epoch == site.chain().open().epoch();
    range.end = Math.max(range.end, open ? Math.min(end, committedEnd.getAsLong()) : end);
    if (!running) {
      running = true;
      site.context().schedule(0, this::step);
    }
    return range;
  }

  private void step() {
    Map.Entry<Long, Range> turn = ranges.pollFirstEntry();
    if (turn == null) {
      running = false;
      return;
    }
    LogChain chain = site.chain();
    int index = chain.segments().stream().map(Segment::epoch).toList().indexOf(turn.getKey());
    Segment segment = chain.segments().get(index);
    Range range = turn.getValue();
    range.next = Math.max(range.next, Math.max(segment.firstOffset(), chain.trimOffset()));
    range.end = Math.min(range.end, chain.endOf(index));
    if (range.next >= range.end) {
      reportIfCopied(segment);
      pause(0);
      return;
    }
    ranges.put(turn.getKey(), range);
    long offset = range.next;
    long end = range.end;
    SegmentFiles files = site.folder().segment(segment.epoch());
    files.read(
        offset,
        end,
        BLOCK_BYTES,
        entries -> {
          range.inDoubt |= entries.isEmpty();
          range.awaitsRoom = entries.isEmpty() && !hasRoomFor(segment);
          if (range.awaitsRoom) {
            pause(RETRY_NS);
          } else if (entries.isEmpty()) {
            reader.fetch(
                segment,
                offset,
                end,
                BLOCK_BYTES,
                fetched -> repair(segment, range, offset, fetched));
          } else {
            // A process that was killed may have left these in the page cache alone.
            files.syncChunkOf(offset, () -> advance(range, offset, entries));
          }
        });
  }

  private boolean hasRoomFor(Segment segment) {
    site.account();
    DiskRoom room = site.room();
    if (!segment.joining().contains(site.node())) {
      return room.takesRepairs();
    }
    return site.chain().id() == LogChain.VERDICTS
        ? room.takesVerdictCopies(site.folder().sizeBytes())
        : room.takesLaneCopies();
  }

  private void repair(Segment segment, Range range, long offset, List<byte[]> entries) {
    boolean stillWanted =
        range.equals(ranges.get(segment.epoch())) && offset >= site.chain().trimOffset();
    if (entries.isEmpty() || !stillWanted) {
      if (stillWanted && range.givenUp != null && reader.heardAllOf(segment, range.givenUp)) {
        site.request(
            new LogCommand.GiveUp(site.chain().id(), segment.epoch(), offset, site.nowNs()));
      }
      range.stuck = stillWanted;
      pause(stillWanted ? RETRY_NS : 0);
      return;
    }
    if (!segment.joining().contains(site.node())) {
      LOG.warn(
          "log {}: the entry at offset {} is damaged or missing here; taking it from another copy",
          site.chain().id(),
          offset);
      repairedEntries += entries.size();
    }
    SegmentFiles files = site.folder().segment(segment.epoch());
    files.repair(offset, entries, () -> advance(range, offset, entries));
  }

  private void advance(Range range, long offset, List<byte[]> entries) {
    range.stuck = false;
    if (range.next == offset) {
      range.next += entries.size();
    }
    pause(NS_PER_BYTE * entries.stream().mapToLong(entry -> entry.length + 64L).sum());
  }

  private void pause(long ns) {
    site.context().schedule(ns, this::step);
  }
}
