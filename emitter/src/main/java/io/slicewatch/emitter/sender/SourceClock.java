package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.RingReader;
import io.slicewatch.wire.Protocol;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives one source's events their effective times, in two steps. A writer <em>stamps</em> an event
 * with the greatest of the time now and its tag plus 1 ns. The sender later <em>seals</em> it,
 * raising it to the record before and past any promise made while its {@code emit} was under way.
 * Neither can take it beyond what {@link #tag} returns after that {@code emit}.
 *
 * <p>Until the cluster first answers, stamps are <em>provisional</em>: negative numbers that hold a
 * reading of the monotonic clock, which sealing converts. A tag handed out then cannot be a time,
 * so it is a <em>lead</em>, a small number that means "this long after the receiver's now".
 */
public final class SourceClock {
  /** In place of a stamp: the time or tag is too far ahead of the cluster. */
  public static final long FUTURE = Long.MIN_VALUE;

  /** In place of a time or a tag: none was given. */
  public static final long NONE = 0;

  /** The least lead, which is meant to cover the clock error between two hosts. */
  public static final long MIN_LEAD_NS = 2_000_000;

  private static final long MAX_LEAD_NS = 100_000_000;
  private static final long PROVISIONAL = Long.MIN_VALUE / 2;

  private final ClusterTime time;
  private final boolean ownTimes;

  /** The greatest stamp that the clock alone does not account for. */
  private final AtomicLong aheadNs = new AtomicLong();

  /** The same while stamps are provisional. With the caller's own times, it is one of those. */
  private final AtomicLong provisionalAhead = new AtomicLong(Long.MIN_VALUE);

  private final AtomicLong ownPromiseNs = new AtomicLong();
  private volatile boolean provisional;

  SourceClock(ClusterTime time, boolean ownTimes) {
    this.time = time;
    this.ownTimes = ownTimes;
    this.provisional = !time.isKnown();
  }

  /** Returns the stamp of an event, or {@link #FUTURE}. Any thread. */
  public long stamp(long ownNs, long tag) {
    if (provisional) {
      return provisionalStamp(ownNs, tag);
    }
    long nowNs = time.nowNs();
    long causeNs = isLead(tag) ? nowNs + tag : tag;
    if (Math.max(ownNs, causeNs) - nowNs > Protocol.MAX_AHEAD_NS) {
      return FUTURE;
    }
    long stampNs = Math.max(ownNs == NONE ? nowNs : ownNs, causeNs + 1);
    return ownTimes || stampNs > nowNs ? raise(aheadNs, stampNs) : Math.max(stampNs, aheadNs.get());
  }

  private long provisionalStamp(long ownNs, long tag) {
    long stamp = PROVISIONAL + time.monotonicNs();
    if (isLead(tag)) {
      stamp += tag;
    }
    if (ownNs != NONE) {
      raise(provisionalAhead, deferredCause(ownNs, tag) + 1);
    } else if (tag != NONE) {
      raise(provisionalAhead, isLead(tag) ? stamp : stamp + MIN_LEAD_NS);
    }
    return stamp;
  }

  /** Returns what a record must keep, so that a provisional stamp can be sealed. */
  public static long deferredCause(long ownNs, long tag) {
    return Math.min(Math.max(ownNs - 1, isLead(tag) ? NONE : tag), Long.MAX_VALUE - 1);
  }

  /** Returns the stamp for a drop whose own time cannot be used. Any thread. */
  public long stampOfDrop() {
    if (!ownTimes) {
      return stamp(NONE, NONE);
    }
    return Math.max(ownPromiseNs.get() + 1, aheadNs.get());
  }

  /** Returns a stamp that no event so far is later than. Any thread. */
  long latestStamp() {
    if (provisional) {
      return Math.max(PROVISIONAL + time.monotonicNs(), provisionalAhead.get());
    }
    return ownTimes ? aheadNs.get() : Math.max(time.latestNs(), aheadNs.get());
  }

  /** Returns a tag that orders its bearer after every event so far. Any thread. */
  public long tag() {
    long stamp = latestStamp();
    if (stamp >= 0) {
      return stamp;
    }
    long leadNs = Math.max(0, stamp - PROVISIONAL - time.monotonicNs());
    return Math.min(leadNs + MIN_LEAD_NS, MAX_LEAD_NS);
  }

  /** Returns a tag that follows two others, either of which may be a lead. Any thread. */
  public long latest(long one, long other) {
    long greater = Math.max(one, other);
    long lesser = Math.min(one, other);
    if (!isLead(lesser) || isLead(greater)) {
      return greater;
    }
    return provisional
        ? Math.min(lesser + MIN_LEAD_NS, MAX_LEAD_NS)
        : Math.max(greater, time.nowNs() + lesser);
  }

  /** Takes the caller's word that its later events are later than this. Any thread. */
  public void promise(long timeNs) {
    raise(ownPromiseNs, Math.min(timeNs, Long.MAX_VALUE - 1));
  }

  /** Returns a time that every {@code emit} that has not claimed its place will be later than. */
  long promiseNs() {
    long nowNs = time.nowNs();
    return ownTimes ? Math.min(ownPromiseNs.get(), nowNs + Protocol.MAX_AHEAD_NS / 2) : nowNs - 1;
  }

  boolean isProvisional() {
    return provisional;
  }

  /** Ends provisional stamps, once those made so far are sealed. */
  void settle() {
    provisional = false;
  }

  /** Keeps later events above a lane's floor, which clock error can put just ahead of now. */
  void stayAbove(long floorNs) {
    if (!ownTimes && floorNs < time.nowNs() + Protocol.MAX_AHEAD_NS) {
      raise(aheadNs, floorNs + 1);
    }
  }

  /**
   * Returns a record's final time, which is at least {@code floorNs}. The cluster's time is known.
   */
  long finalTime(RingReader.Cursor record, long floorNs) {
    long stamp = record.timeNs();
    if (stamp >= 0) {
      return Math.max(stamp, floorNs);
    }
    long emittedNs = time.fromMonotonic(stamp - PROVISIONAL);
    long causeNs = record.causeNs();
    long finalNs;
    if (record.kind() == Records.BLIND) {
      finalNs = emittedNs;
    } else if (causeNs - emittedNs > Protocol.MAX_AHEAD_NS) {
      record.markFuture();
      finalNs = ownTimes ? ownPromiseNs.get() + 1 : emittedNs;
    } else {
      finalNs = ownTimes && causeNs > 0 ? causeNs + 1 : Math.max(emittedNs, causeNs + 1);
    }
    raise(aheadNs, finalNs);
    return Math.max(finalNs, floorNs);
  }

  private static boolean isLead(long tag) {
    return tag > 0 && tag <= MAX_LEAD_NS;
  }

  private static long raise(AtomicLong greatest, long value) {
    long seen = greatest.get();
    while (seen < value && !greatest.compareAndSet(seen, value)) {
      seen = greatest.get();
    }
    return Math.max(seen, value);
  }
}
