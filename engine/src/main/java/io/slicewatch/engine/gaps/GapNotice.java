package io.slicewatch.engine.gaps;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * News about a gap whose keys are not known. Lanes log notices, and every shard applies all of
 * them, to each rule when that rule's cut reaches {@link #atNs}. Drops whose keys are known need no
 * notice: they travel as events flagged lost or late.
 *
 * <p>At one instant the order is: notices that {@link #precedesEvents}, events, the other notices,
 * timers. Applying a notice twice does no harm.
 */
public sealed interface GapNotice {
  /** The order in which notices are applied. */
  Comparator<GapNotice> ORDER =
      Comparator.comparingLong(GapNotice::atNs)
          .thenComparingInt(GapCodec::kind)
          .thenComparingLong(GapNotice::gapId);

  /** The notice's place in event time, which is later than any frontier logged before it. */
  long atNs();

  long gapId();

  /** Whether this comes before the events of its instant, as the start of a gap does. */
  default boolean precedesEvents() {
    return this instanceof Opened || this instanceof Stretch;
  }

  /** The notice as bytes. Whatever carries them adds the checksum. */
  default byte[] encode() {
    return GapCodec.encode(this);
  }

  /** The inverse of {@link #encode}. Throws {@link IllegalArgumentException} for other bytes. */
  static GapNotice decode(byte[] bytes, int offset, int length) {
    return GapCodec.decode(bytes, offset, length);
  }

  /** A gap with no end yet. Verdicts are most exact when it is placed at the gap's start. */
  record Opened(long atNs, Gap gap) implements GapNotice {
    @Override
    public long gapId() {
      return gap.id();
    }
  }

  /**
   * A gap that lasts up to and including {@code untilNs}, and whose contents will never be known.
   * Place it at its start if that has not been judged. One that lies inside an open gap must come
   * no later than that gap's end.
   *
   * @param lostEvents if this is a piece of a mass loss, how many events that has lost so far, and
   *     otherwise 0
   * @param parts if a shard has {@link Joined} gaps into this, the IDs of those that still count.
   *     They are never logged
   * @param openGapId the gap that its sources had open when they told of it, or 0
   * @param addedEvents how many of the lost events are in this piece, or 0 if that is not known
   */
  record Stretch(
      long atNs,
      Gap gap,
      long untilNs,
      long lostEvents,
      List<Long> parts,
      long openGapId,
      long addedEvents)
      implements GapNotice {
    /** More drops than this in a row, or in one lane's second, are a mass loss. */
    public static final int MOST_KEYED_DROPS = 1000;

    public Stretch(long atNs, Gap gap, long untilNs) {
      this(atNs, gap, untilNs, 0);
    }

    public Stretch(long atNs, Gap gap, long untilNs, long lostEvents) {
      this(atNs, gap, untilNs, lostEvents, List.of());
    }

    Stretch(long atNs, Gap gap, long untilNs, long lostEvents, List<Long> parts) {
      this(atNs, gap, untilNs, lostEvents, parts, 0, 0);
    }

    /** Says which gap its sources had open, since one that they share names none of them. */
    public Stretch during(long silenceId) {
      return new Stretch(atNs, gap, untilNs, lostEvents, parts, silenceId, addedEvents);
    }

    /** Says how many events this piece adds to its mass loss. */
    public Stretch adding(long events) {
      return new Stretch(atNs, gap, untilNs, lostEvents, parts, openGapId, events);
    }

    Stretch withParts(List<Long> others) {
      return new Stretch(atNs, gap, untilNs, lostEvents, List.copyOf(others));
    }

    /** Its place, unless it was put in front of input that had been logged before it was known. */
    long knownNs() {
      boolean isOfLane =
          gap.reason() == Gap.Reason.VANISHED && gap.source().equals(Gap.SEVERAL_SOURCES);
      return isOfLane || gap.reason() == Gap.Reason.FORGOTTEN ? untilNs : atNs;
    }

    /** Dismissing such a gap says that it is over, not that nothing happened in it. */
    boolean isKnownLoss() {
      return gap.reason().isKnownLoss() || isMassLoss();
    }

    public boolean isMassLoss() {
      return lostEvents > 0;
    }

    @Override
    public long gapId() {
      return gap.id();
    }
  }

  /**
   * The end of an open gap.
   *
   * @param untilNs the latest time that it may hold, inclusive
   * @param known whether all that it held has now been placed, as late events and stretches at or
   *     before this notice. If so, the violations that it alone held back are reported.
   */
  record Ended(long atNs, long gapId, long untilNs, boolean known) implements GapNotice {}

  /**
   * An operator's word that a gap, open or not, held nothing that matters.
   *
   * <p>A gap that is logged later may be placed earlier than this notice. So a dismissal of all
   * gaps says how far every lane's log was complete, and covers only what is placed up to there.
   *
   * @param gapId the gap, or {@link Gap#ALL}
   * @param loggedNs how far the logs were complete for most event types
   * @param lagging the types for which they had not got as far
   */
  record Dismissed(long atNs, long gapId, long loggedNs, Map<String, Long> lagging)
      implements GapNotice {
    /** Makes one for which nothing can still be logged at an earlier place. */
    public Dismissed(long atNs, long gapId) {
      this(atNs, gapId, Long.MAX_VALUE, Map.of());
    }

    /** Tells which gaps and drops it covers, for a rule of these event types. */
    public Predicate<Stretch> covering(Collection<String> types) {
      return gap -> gapId == Gap.ALL ? gap.knownNs() <= throughNs(types) : gap.gapId() == gapId;
    }

    /** How far the logs were complete for all of some event types. */
    public long throughNs(Collection<String> types) {
      return types.stream().map(t -> lagging.getOrDefault(t, loggedNs)).reduce(loggedNs, Math::min);
    }
  }
}
