package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.Tags;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The writers' side of one source's times, for any thread. A writer <em>stamps</em> an event with
 * the greatest of the time now, the source's last event and its tag plus 1 ns. It also records the
 * event's <em>origin</em>, from which the {@link Sealer} later works out the error bounds: the
 * moment on the monotonic clock, or the caller's own time.
 *
 * <p>Until the cluster first answers, stamps are <em>provisional</em>: they hold the moment, and
 * the origin is a guess at the time from the wall clock. Tags are guesses too, so that processes
 * that start during an outage still order each other's events.
 */
public final class SourceClock {
  /** In place of a stamp: the time or tag is too far ahead of the cluster. */
  public static final long FUTURE = Long.MIN_VALUE;

  /** In place of a time or a tag: none was given. */
  public static final long NONE = Tags.NONE;

  /** The stamp of a drop that is known only to come after the record before it. */
  static final long UNDATED = 1;

  private final ClusterTime time;
  private final boolean isBridge;
  private final boolean ownTimes;
  private final long incarnation;

  /** Whether own times have no bound, so that a tag must not move the later ones. */
  private final boolean isExact;

  /** The greatest stamp that the clock alone does not account for. */
  private final AtomicLong aheadNs = new AtomicLong();

  /** The greatest tag handed out. Later events are later, or it would prove them earlier. */
  private final AtomicLong taggedNs = new AtomicLong();

  private final AtomicLong guessedNs = new AtomicLong();
  private final AtomicLong guessedTagNs = new AtomicLong();
  private final AtomicLong ownPromiseNs = new AtomicLong();
  private volatile boolean provisional;
  private volatile boolean gaveGuessedTag;

  /** Whether it has dropped an event as too far ahead since it last reported a jump. */
  private volatile boolean droppedFuture;

  // While the ring's activity is the one, the source's last event had the other as its time.
  private volatile long quietActivity = -1;
  private volatile long lastEventNs;

  SourceClock(ClusterTime time, Spool spool) {
    SourceInfo source = spool.source();
    this.isBridge = spool.kind().isBridge();
    this.isExact = spool.ownErrorNs() == 0;
    this.time = time;
    this.ownTimes = source.ownTimes();
    this.incarnation = source.incarnation();
    this.provisional = !time.isKnown();
  }

  /** Returns the moment now, as {@link Records#moment} encodes it. */
  public long moment() {
    return Records.moment(time.monotonicNs());
  }

  /** Returns the stamp of an event at a moment that has just been read, or {@link #FUTURE}. */
  public long stamp(long moment, long ownNs, long tag) {
    if (provisional) {
      return moment;
    }
    long nowNs = time.atNs(Records.monotonicNs(moment));
    if (Math.max(ownNs, tag) - nowNs > Protocol.MAX_AHEAD_NS) {
      droppedFuture = true;
      return FUTURE;
    } else if (ownTimes) {
      return raise(aheadNs, Math.max(ownNs, Math.max(tag, taggedNs.get()) + 1));
    }
    long afterNs = Math.max(tag, taggedNs.get());
    return afterNs < nowNs ? Math.max(nowNs, aheadNs.get()) : raise(aheadNs, afterNs + 1);
  }

  /** Returns the origin that goes with a stamp. */
  public long origin(long stamp, long moment, long ownNs, long tag) {
    if (stamp >= 0) {
      return ownTimes ? (ownNs == NONE ? stamp : ownNs) : moment;
    }
    long wallNs = time.guessAt(Records.monotonicNs(moment));
    long causeNs = tag - Math.max(wallNs, ownNs) > Protocol.MAX_AHEAD_NS ? NONE : tag;
    if (ownTimes) {
      raise(guessedNs, Math.max(ownNs, causeNs + 1));
      return Math.min(ownNs, Records.MAX_ORIGIN_NS);
    }
    long leastNs = Math.max(wallNs, Math.max(causeNs, guessedTagNs.get()) + 1);
    long seenNs = guessedNs.get();
    while (!guessedNs.compareAndSet(seenNs, Math.max(leastNs, seenNs + 1))) {
      seenNs = guessedNs.get();
    }
    return Math.min(Math.max(leastNs, seenNs + 1), Records.MAX_ORIGIN_NS);
  }

  /** Returns the stamp for a drop whose tag cannot be used, nor perhaps its own time. */
  public long stampOfDrop(long moment, long ownNs) {
    if (!ownTimes) {
      return stamp(moment, NONE, NONE);
    } else if (provisional) {
      return UNDATED;
    }
    long stamp = ownNs == NONE ? FUTURE : stamp(moment, ownNs, NONE);
    return stamp != FUTURE ? stamp : Math.max(ownPromiseNs.get() + 1, aheadNs.get());
  }

  /** Returns a stamp that no event so far is later than. */
  long latestStamp() {
    if (provisional) {
      return moment();
    }
    return ownTimes ? aheadNs.get() : Math.max(time.latestNs(), aheadNs.get());
  }

  /**
   * Returns the giver of a {@link #tag} that is taken after this call. Guessed times may yet be
   * replaced by earlier ones, so a guessed tag speaks only of the event that keeps its time.
   */
  public long giver() {
    if (!provisional) {
      return incarnation;
    }
    return ownTimes && !isExact ? Tags.NOBODY : Tags.oneEventOf(incarnation);
  }

  /** Returns the time of a tag that orders its bearer after every event so far. */
  public long tag() {
    if (provisional) {
      gaveGuessedTag = true;
      long tag = guessedNs.get();
      raise(guessedTagNs, tag);
      return tag;
    }
    long tag = latestStamp();
    if (!ownTimes || !isExact) {
      raise(taggedNs, tag);
    }
    return tag;
  }

  /**
   * Returns whether the clocks alone put every event so far before a received tag.
   *
   * @param activity the ring's, now
   */
  public boolean isQuietBefore(long received, long activity) {
    return activity == quietActivity && (received - lastEventNs) / 2 > time.errorNs();
  }

  /** Takes the caller's word that its later events are later than this, or returns false. */
  public boolean promise(long timeNs) {
    if (time.isKnown() && isWild(timeNs)) {
      return false;
    }
    raise(ownPromiseNs, Math.min(timeNs, Records.MAX_ORIGIN_NS - 1));
    return true;
  }

  /** A bridge cannot know the future, so it has such a promise from a row with a wrong time. */
  private boolean isWild(long promiseNs) {
    return isBridge && promiseNs >= time.nowNs() + Protocol.MAX_AHEAD_NS;
  }

  /** Returns a time that the caller's later events are after. A recording's are in order. */
  public long ownFloorNs() {
    return Math.max(ownPromiseNs.get(), isBridge ? 0 : aheadNs.get() - 1 - Protocol.MAX_ERROR_NS);
  }

  long ownPromiseNs() {
    return ownPromiseNs.get();
  }

  long nowNs() {
    return time.nowNs();
  }

  /** Returns whether an event was dropped as too far ahead since the last call. */
  boolean takeDroppedFuture() {
    boolean dropped = droppedFuture;
    droppedFuture = false;
    return dropped;
  }

  boolean isProvisional() {
    return provisional;
  }

  /** Returns whether other sources' events may have been ordered after this one's guesses. */
  boolean gaveGuessedTag() {
    return gaveGuessedTag;
  }

  /**
   * Ends provisional stamps, once those made so far have been converted.
   *
   * @param isBlind whether events were dropped with no record, whose stretch must cover their times
   */
  void settle(boolean isBlind) {
    ownPromiseNs.updateAndGet(promiseNs -> isWild(promiseNs) ? 0 : promiseNs);
    if (ownTimes && isBlind) {
      raise(aheadNs, Math.min(guessedNs.get(), time.nowNs() + Protocol.MAX_AHEAD_NS));
    }
    if (gaveGuessedTag && !ownTimes) {
      raise(taggedNs, aheadNs.get());
    }
    provisional = false;
  }

  /** Notes that every record up to the ring's present activity is sealed. */
  void quietSince(long timeNs, long activity) {
    lastEventNs = timeNs;
    quietActivity = activity;
  }

  /** Keeps later stamps and tags from falling below a time. */
  void stayFrom(long timeNs) {
    raise(aheadNs, timeNs);
  }

  private static long raise(AtomicLong greatest, long value) {
    long seen = greatest.get();
    while (seen < value && !greatest.compareAndSet(seen, value)) {
      seen = greatest.get();
    }
    return Math.max(seen, value);
  }
}
