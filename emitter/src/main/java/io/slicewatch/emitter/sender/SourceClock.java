package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Records;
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

  /**
   * Signing a tag lifts the source's next events a little. One that is ahead by this much, beyond
   * its clock's error, signs only once in {@link #SIGNING_PAUSE_NS}, so that it cannot run away.
   */
  private static final long MOST_SIGNING_LIFT_NS = 500_000;

  private static final long SIGNING_PAUSE_NS = 10_000_000;

  private final ClusterTime time;
  private final boolean ownTimes;
  private final long incarnation;

  /**
   * How far past a tag a guess is lifted. A guessed tag is unsigned, so it passes for a proof about
   * any event with exactly its time, and other sources put their events 1 ns after the same tags.
   */
  private final long guessLiftNs;

  /** The greatest stamp that the clock alone does not account for. */
  private final AtomicLong aheadNs = new AtomicLong();

  /** The greatest tag handed out. Later events are later, or it would prove them earlier. */
  private final AtomicLong taggedNs = new AtomicLong();

  private final AtomicLong guessedNs = new AtomicLong();
  private final AtomicLong guessedTagNs = new AtomicLong();
  private final AtomicLong ownPromiseNs = new AtomicLong();
  private volatile boolean provisional;
  private volatile boolean gaveGuessedTag;
  private volatile long signedAheadAtNs;

  // While the ring's activity is the one, the source's last event had the other as its time.
  private volatile long quietActivity = -1;
  private volatile long lastEventNs;

  SourceClock(ClusterTime time, SourceInfo source) {
    this.time = time;
    this.ownTimes = source.ownTimes();
    this.incarnation = source.incarnation();
    this.guessLiftNs = 2 + (incarnation & 0xFF);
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
      return FUTURE;
    } else if (ownTimes) {
      return raise(aheadNs, Math.max(ownNs, tag + 1));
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
    long leastNs = Math.max(wallNs, Math.max(causeNs, guessedTagNs.get()) + guessLiftNs);
    long seenNs = guessedNs.get();
    while (!guessedNs.compareAndSet(seenNs, Math.max(leastNs, seenNs + 1))) {
      seenNs = guessedNs.get();
    }
    return Math.min(Math.max(leastNs, seenNs + 1), Records.MAX_ORIGIN_NS);
  }

  /** Returns the stamp for a drop whose own time cannot be used. */
  public long stampOfDrop(long moment) {
    return ownTimes ? Math.max(ownPromiseNs.get() + 1, aheadNs.get()) : stamp(moment, NONE, NONE);
  }

  /** Returns a stamp that no event so far is later than. */
  long latestStamp() {
    if (provisional) {
      return moment();
    }
    return ownTimes ? aheadNs.get() : Math.max(time.latestNs(), aheadNs.get());
  }

  /**
   * Returns a tag that orders its bearer after every event so far. To prove that order, it is
   * signed or else it is exactly the time of the last event.
   */
  public long tag() {
    if (provisional) {
      gaveGuessedTag = true;
      long tag = guessedNs.get();
      raise(guessedTagNs, tag);
      return tag;
    } else if (ownTimes) {
      return aheadNs.get();
    }
    long nowNs = time.latestNs();
    long latestNs = Math.max(nowNs, aheadNs.get());
    long signedNs = Tags.sign(latestNs, incarnation);
    long tag = maySign(latestNs - nowNs, nowNs) ? signedNs : latestNs;
    raise(taggedNs, tag);
    return tag;
  }

  private boolean maySign(long liftNs, long nowNs) {
    if (liftNs - MOST_SIGNING_LIFT_NS <= Math.min(time.errorNs(), SIGNING_PAUSE_NS)) {
      return true;
    } else if (nowNs - signedAheadAtNs < SIGNING_PAUSE_NS
        || liftNs > Protocol.MAX_AHEAD_NS - SIGNING_PAUSE_NS) {
      return false;
    }
    signedAheadAtNs = nowNs;
    return true;
  }

  /**
   * Returns a tag that follows both a received one and every event so far. A tag can prove the
   * order of only one source's events, so the received one is kept if this source's need no proof.
   *
   * @param activity the ring's, now
   */
  public long tagAfter(long received, long activity) {
    boolean quiet = activity == quietActivity && (received - lastEventNs) / 2 > time.errorNs();
    return received > 0 && quiet ? received : Math.max(received, tag());
  }

  /** Takes the caller's word that its later events are later than this. */
  public void promise(long timeNs) {
    raise(ownPromiseNs, Math.min(timeNs, Records.MAX_ORIGIN_NS - 1));
  }

  long ownPromiseNs() {
    return ownPromiseNs.get();
  }

  long nowNs() {
    return time.nowNs();
  }

  boolean isProvisional() {
    return provisional;
  }

  /** Returns whether other sources' events may have been ordered after this one's guesses. */
  boolean gaveGuessedTag() {
    return gaveGuessedTag;
  }

  /** Ends provisional stamps, once those made so far have been converted. */
  void settle() {
    if (gaveGuessedTag) {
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
