package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.Protocol;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What is asked of a lane's primary. An operator's request goes to every lane. */
public interface LaneMessage extends Message {
  /**
   * Asks for a {@link LaneStatus}.
   *
   * @param allSources whether to list every open source, or only those that something waits for
   */
  record Query(boolean allSources) implements LaneMessage {}

  /**
   * Declares silent sources dead, which ends their gaps. The answer is {@link Retired}.
   *
   * @param names the sources to retire
   * @param liveHosts if given, the sources on all other hosts are retired too
   * @param goneHosts so are the sources on these. Neither chooses a source whose host is not known,
   *     or a bridge, whose events go on without it
   * @param deadSinceNs if given, the operator's word that they had no event after this time
   */
  record Retire(
      Set<String> names,
      @Nullable Set<String> liveHosts,
      Set<String> goneHosts,
      @Nullable Long deadSinceNs)
      implements LaneMessage {
    public Retire(Set<String> names, @Nullable Set<String> liveHosts) {
      this(names, liveHosts, Set.of());
    }

    public Retire(Set<String> names, @Nullable Set<String> liveHosts, Set<String> goneHosts) {
      this(names, liveHosts, goneHosts, null);
    }

    /**
     * The latest time that a source can have given an event, or null if that is not stated. The
     * death of a bridge's host says nothing of its events.
     */
    @Nullable Long lastEventNs(Source source) {
      return deadSinceNs != null && (source.countsBack() || names.contains(source.info.name()))
          ? deadSinceNs + Protocol.MAX_ERROR_NS
          : null;
    }

    boolean chooses(Source source) {
      String host = source.info.host();
      return names.contains(source.info.name())
          || (source.countsBack()
              && (HostNames.surelyName(goneHosts, host)
                  || (liveHosts != null && !HostNames.mayName(liveHosts, host))));
    }
  }

  /**
   * The retirement is committed.
   *
   * @param stillHeard the chosen sources that were left alone, because they are not silent, or have
   *     been heard since their stated death
   */
  record Retired(List<String> retired, List<String> stillHeard) implements LaneMessage {}

  /**
   * Asks the lane to send sources to another. There is no answer. It replaces what is left of an
   * earlier request for the same lane.
   *
   * @param share how much of the lane's load to give up, from 0 to 1
   * @param sources how many sources should make that up, in order to even out connections too. With
   *     0, as few as will do
   */
  record Shed(int toLane, double share, int sources) implements LaneMessage {
    public Shed(int toLane, double share) {
      this(toLane, share, 0);
    }
  }

  /**
   * Dismisses one gap, or {@link Gap#ALL}. The answer is {@link Dismissed}.
   *
   * @param logged for all gaps, a frontier that every lane has committed. It is null for this
   *     lane's
   * @param expiresNs after this time it is ignored, since its caller may have gone on without it,
   *     and has not seen the gaps that have opened since
   */
  record Dismiss(long gapId, @Nullable LaneFrontier logged, long expiresNs) implements LaneMessage {
    public Dismiss(long gapId) {
      this(gapId, null, Long.MAX_VALUE);
    }
  }

  /** The dismissal is committed. */
  record Dismissed() implements LaneMessage {}

  /** Asks for {@link OpenGaps}, on behalf of a copy that will read nothing before an offset. */
  record AskGaps(long fromOffset) implements LaneMessage {}

  /**
   * All that still counts of the entries before that offset, if all time until then is a gap.
   *
   * @param untilNs no event in those entries is later
   * @param sampledUntilNs by type, until when its events may be missing without notice
   */
  record OpenGaps(int lane, long untilNs, List<Gap> gaps, Map<String, Long> sampledUntilNs)
      implements LaneMessage {}

  /** Answered with {@link Past}. */
  record AskPast() implements LaneMessage {}

  /**
   * When a lane first logged each name of an event type.
   *
   * @param delayNsByType the delays that senders have stated
   */
  record Past(int lane, Map<String, Long> firstUseNs, Map<String, Long> delayNsByType)
      implements LaneMessage {}
}
