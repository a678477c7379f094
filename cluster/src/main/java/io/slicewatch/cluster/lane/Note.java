package io.slicewatch.cluster.lane;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.SourceInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A record in a lane's log that changes the lane's own state, and that shards do not get. */
sealed interface Note {
  /** Every kind. The order is stored. */
  List<Class<? extends Note>> KINDS =
      List.of(
          Opened.class,
          Skipped.class,
          Standing.class,
          TypeUsed.class,
          Lost.class,
          Posted.class,
          Obsolete.class,
          Promised.class,
          Voters.class,
          Unsettled.class,
          Began.class,
          Types.class,
          Passing.class,
          Wrote.class,
          Declared.class,
          Reached.class,
          Bookmarked.class,
          Obsolete.class,
          Obsolete.class,
          Silent.class,
          Rehosted.class,
          Guessed.class,
          Claimed.class,
          Returned.class,
          Lease.class,
          Trouble.class,
          PostGap.class,
          Paused.class,
          AwaitedOnAll.class,
          SenderDelay.class,
          BackWithoutNews.class,
          ActsOnceAccepted.class,
          PromisedBeforeGuess.class,
          RefusedLines.class,
          Widened.class,
          NodeEnded.class,
          ShardsAt.class,
          FirstEvent.class,
          Backlog.class,
          Judged.class);

  /**
   * A source's first contact.
   *
   * @param info an encoded {@link SourceInfo}
   * @param firstSequence the lane has had the source's records from here to {@code nextSequence}.
   *     Entries of version 2 leave it 0
   */
  record Opened(
      int ref, byte[] info, int visit, long firstSequence, long nextSequence, long earliestNs)
      implements Note {}

  /**
   * Sequence numbers that were used up without a record of their own.
   *
   * @param elsewhere whether another lane took them, before this one had any of the source's
   */
  record Skipped(int ref, long nextSequence, long refused, boolean elsewhere) implements Note {}

  /**
   * A source's new phase.
   *
   * @param gapId its open gap, or 0
   * @param sinceNs where that gap starts, or when the source ended. If it is watched, the earliest
   *     that it may still owe from before its floor, or 0
   */
  record Standing(int ref, Phase phase, long gapId, long sinceNs) implements Note {}

  /** The earliest time so far of an event of this type, or of a gap that may hold one. */
  record TypeUsed(String type, long firstNs) implements Note {}

  /** The same without gaps, where that may differ. It is the greatest long if none. Level 4. */
  record FirstEvent(String type, long firstNs) implements Note {}

  /** A numbered client's posts until {@code untilNs} may have waited since then. Level 4. */
  record Backlog(long incarnation, long sinceNs, long untilNs) implements Note {
    /** The lane keeps the newest so many. */
    static final int MOST = 1024;

    boolean covers(long fromNs, long toNs) {
      return sinceNs <= fromNs && toNs <= untilNs;
    }

    Backlog and(Backlog other) {
      return new Backlog(
          incarnation, Math.min(sinceNs, other.sinceNs), Math.max(untilNs, other.untilNs));
    }
  }

  /** Sets {@link Source#judgedUntilNs} of these sources. Level 4. */
  record Judged(long untilNs, List<Integer> refs) implements Note {}

  /** How many of the records in the block before this are of lost events. */
  record Lost(int records) implements Note {}

  /** Events of this type are posted without times, as one was at about this time. */
  record Posted(String type, long atNs) implements Note {}

  /**
   * A node's process that has lately had posts. See {@link NodeWatch}.
   *
   * @param bootId 0 if the node no longer has a lease
   */
  record Lease(int node, long bootId) implements Note {}

  /**
   * A node that is no longer waited for, after this promise. See {@link NodeWatch}. Level 3.
   *
   * @param bootId its process as the map had it, or 0 if the node is back or has left the cluster
   */
  record NodeEnded(int node, long bootId, long promiseNs) implements Note {}

  /**
   * Posts that arrive until {@code untilNs} may have been kept out since {@code sinceNs}.
   *
   * @param isGap whether this is more than a suspicion. See {@link PostTrouble}
   */
  record Trouble(long sinceNs, long untilNs, boolean isGap) implements Note {
    static final Trouble NONE = new Trouble(0, 0, false);
  }

  /** The latest stretch of arrivals that the gaps of such trouble cover without a break. */
  record PostGap(List<String> types, long fromNs, long untilNs) implements Note {
    static final PostGap NONE = new PostGap(List.of(), 0, 0);

    boolean covers(List<String> others, long firstNs, long lastNs) {
      return fromNs <= firstNs && lastNs <= untilNs && Set.copyOf(types).containsAll(others);
    }
  }

  /** A promise that came in a post, or with events that have their own times. */
  record Promised(int ref, long promiseNs) implements Note {}

  /**
   * The voters' processes.
   *
   * @param newcomerWaitNs what is left of the wait for sources that started while all were down
   */
  record Voters(Map<Integer, Long> bootIdByNode, long newcomerWaitNs) implements Note {
    static final Voters UNKNOWN = new Voters(Map.of(), 0);
  }

  /** By type, the earliest event of the refused posts that are neither sent again nor a gap yet. */
  record Unsettled(Map<String, Long> fromNsByType) implements Note {}

  /** When a lane that was added to a running cluster first served. */
  record Began(long atNs) implements Note {}

  /** The event types of the {@link Passing} sources that follow in this entry. */
  record Types(List<EventSchema> schemas) implements Note {}

  /**
   * Says whose the records under {@code LaneSource.PASSING} are, up to the next such note. All
   * events of posts are logged so, and reading them needs nothing from outside their entry.
   */
  record Passing(String name, long incarnation, long nextSequence) implements Note {}

  /**
   * How far a source that posts has got.
   *
   * @param taken how many more of its events were accepted
   * @param refused how many more of its events have become gaps
   * @param settledNs see {@link Source#settledNs}
   */
  record Wrote(int ref, long nextSequence, long taken, long refused, long lastNs, long settledNs)
      implements Note {}

  /**
   * The event types of a source that posts, from now on.
   *
   * @param listing see {@link Source#listing}
   */
  record Declared(int ref, List<String> types, long listing) implements Note {}

  /**
   * The events of a post that became gaps. See {@link RecentRefusals}.
   *
   * @param source a hash of the source's identity
   * @param firstSequence that of the post, from which its events are numbered
   * @param knownFrom the runs have all of the source's refusals from this number on
   */
  record RefusedLines(
      long source, long firstSequence, int knownFrom, List<RecentRefusals.RefusedRun> runs)
      implements Note {}

  /** The event types that a bridge of any type has added to the end of its list. Level 2. */
  record Widened(int ref, List<EventSchema> added) implements Note {}

  /** A relayed log's agent is on another host than it was. */
  record Rehosted(int ref, String host) implements Note {}

  /** The time of the last event of one of a relayed log's sources. See {@link LastTimes}. */
  record Reached(long incarnation, long lastNs) implements Note {}

  /** What a relayed log keeps with its position from now on, or the giver of a keyed post's tag. */
  record Bookmarked(int ref, @Nullable Long bookmark) implements Note {}

  /** Stands for the kinds that only entries before version 5 have, and that are passed over. */
  record Obsolete() implements Note {}

  /** For how long, at least, a source that is awaited has not been heard. */
  record Silent(int ref, long forNs) implements Note {}

  /** The last guess of the time that has been dealt with. See {@link TimeDoubts}. */
  record Guessed(long atNs) implements Note {}

  /** See {@link Source#promiseBeforeGuessNs}. */
  record PromisedBeforeGuess(int ref, long promiseNs) implements Note {}

  /** Only releases up to 0.3.0 write it, and it is passed over. See {@link KeyClaims}. */
  record Claimed(long key, int source) implements Note {}

  /** Whether a source whose gap is still open has been heard again, and so is awaited. */
  record Returned(int ref, boolean isBack) implements Note {}

  /** Whether a source that was retired has said hello again, but has sent no frame since. */
  record BackWithoutNews(int ref, boolean isSo) implements Note {}

  /** The source's silence and its death are no gap. */
  record ActsOnceAccepted(int ref) implements Note {}

  /** Whether a bridge waits for a successor. See {@link Bridges}. */
  record Paused(int ref, boolean isPaused) implements Note {}

  /** An emitter is awaited on every event type, and these are all so far. */
  record AwaitedOnAll(int ref, List<String> types) implements Note {}

  /** The delay that a post of this type stated at about this time. See {@link SenderDelays}. */
  record SenderDelay(String type, long delayNs, long atNs) implements Note {}

  /** About how far the shards have come, or 0 if they are not far behind. Level 4. */
  record ShardsAt(long progressNs) implements Note {}

  /** Where a source is in its life. */
  enum Phase {
    WATCHED,
    /** It was silent for too long, and has an open gap. */
    SILENT,
    /** The same, but an operator has dismissed the gap. */
    DISMISSED,
    CLOSED,
    RETIRED
  }
}
