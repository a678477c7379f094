package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.wire.SourceInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/**
 * A lane as its primary sees it. Counts by type and of frames start again with each primary.
 *
 * @param waitsForNewcomers whether the frontier stands still after an outage
 * @param overdueNodes those that have not accounted for their posts, which is a gap
 * @param standbyConnections how many of the connections have another one waiting at the backup
 * @param isReadyToHandOver whether that is nearly all of them, or no more are to be expected
 * @param acceptedByType has every type that a source declares, whether or not a rule uses it
 * @param refused the events of its present sources that became gaps
 * @param heldBackFrames how many frames it has refused for now, or had from sources that were out
 *     of credit
 * @param sources the least promise first, and unless all were asked for, only {@link #MAX_SOURCES}
 *     and those that show more types
 * @param awaitsFinalize unused. Release 0.3.0 expects it in this message
 * @param statedDelayNsByType how long senders and relayed logs say that they may hold events
 * @param allowance null from a lane of release 0.4.0
 * @param unaccounted the gap that the overdue nodes keep going. Release 0.4.0 tells of none
 */
public record LaneStatus(
    int lane,
    long nowNs,
    LaneFrontier frontier,
    Pressure pressure,
    boolean waitsForNewcomers,
    List<Integer> overdueNodes,
    int openSources,
    int connections,
    int standbyConnections,
    boolean isReadyToHandOver,
    long accepted,
    Map<String, Long> acceptedByType,
    long refused,
    long heldBackFrames,
    @JsonSerialize(converter = Packing.class) @JsonDeserialize(converter = Unpacking.class)
        List<SourceStatus> sources,
    boolean awaitsFinalize,
    Map<String, Long> statedDelayNsByType,
    @Nullable Allowance allowance,
    @Nullable UnaccountedPosts unaccounted)
    implements Message {
  public static final int MAX_SOURCES = 200;

  /** A lane of release 0.3.0 tells of no delays. */
  public LaneStatus {
    statedDelayNsByType = Objects.requireNonNullElse(statedDelayNsByType, Map.of());
  }

  /**
   * How much more of a backlog the lane takes. It stops when the time or the bytes are down to 0.
   *
   * @param usedNs how far behind the shards are, by the last that it has heard of them
   */
  public record Allowance(long usedNs, long leftNs, long leftBytes) {}

  /** The posted types, and since when their gap has had no break. */
  public record UnaccountedPosts(List<String> types, long sinceNs) {}

  /** Why a lane is refusing its newest events for now. */
  public enum Pressure {
    NONE,
    /** The {@link Allowance} is used up, or else older events of other sources come first. */
    SHARDS,
    /** The log's copies are not syncing fast enough. */
    LOG,
    /** A disk under the log is nearly full. */
    DISK
  }

  /** How the lane treats a source. */
  public enum State {
    ON_TIME,
    /** It waits for the lane, which is applying backpressure. */
    HELD_BACK,
    /** The rules that use its event types wait for it. */
    OVERDUE,
    /** The lane waits no longer, and its gap is open. */
    SILENT,
    /** It is back, and its gap ends once it has sent what it had kept. */
    RETURNING,
    /** It is silent, and an operator has dismissed its gap. */
    DISMISSED
  }

  /**
   * One open source.
   *
   * @param records the sequence numbers that it has used
   * @param gapId its open gap, or 0
   */
  public record SourceStatus(
      String name,
      long incarnation,
      String host,
      long pid,
      List<String> types,
      State state,
      boolean connected,
      long promiseNs,
      long silentForNs,
      long records,
      long refused,
      long gapId) {
    /** Whether it is an emitter, whose events are not read by their spellings in JSON. */
    public boolean goesByNames() {
      return !host.equals(PostIntake.HOST);
    }

    private SourceStatus with(List<String> others) {
      return new SourceStatus(
          name,
          incarnation,
          host,
          pid,
          others,
          state,
          connected,
          promiseNs,
          silentForNs,
          records,
          refused,
          gapId);
    }
  }

  /** Sources as they travel. Many share one list of types, which may be long. */
  record Packed(List<List<String>> typeLists, int[] indexes, List<SourceStatus> sources) {}

  static final class Packing extends StdConverter<List<SourceStatus>, Packed> {
    @Override
    public Packed convert(List<SourceStatus> sources) {
      Map<List<String>, Integer> lists = new LinkedHashMap<>();
      int[] indexes = new int[sources.size()];
      Arrays.setAll(indexes, i -> lists.computeIfAbsent(sources.get(i).types, _ -> lists.size()));
      List<SourceStatus> bare = sources.stream().map(source -> source.with(List.of())).toList();
      return new Packed(List.copyOf(lists.keySet()), indexes, bare);
    }
  }

  static final class Unpacking extends StdConverter<Packed, List<SourceStatus>> {
    @Override
    public List<SourceStatus> convert(Packed packed) {
      return IntStream.range(0, packed.indexes.length)
          .mapToObj(i -> packed.sources.get(i).with(packed.typeLists.get(packed.indexes[i])))
          .toList();
    }
  }

  static List<SourceStatus> describeSources(LaneState lane, SourceWatch watch, boolean all) {
    List<SourceStatus> found = new ArrayList<>();
    for (Source source : lane.sources()) {
      State state = stateOf(source, lane.frontier(), watch);
      if (!source.ended() && (all || state != State.ON_TIME)) {
        SourceInfo info = source.info;
        found.add(
            new SourceStatus(
                info.name(),
                info.incarnation(),
                info.host(),
                info.pid(),
                source.awaitedTypes(),
                state,
                source.connections > 0,
                source.promiseNs,
                watch.silentForNs(source),
                recordsOf(source),
                source.refused,
                source.gapId));
      }
    }
    found.sort(Comparator.comparingLong(SourceStatus::promiseNs));
    return all ? found : shorten(found);
  }

  /** Only an agent's logs are posted with a host, and their positions count bytes. */
  private static long recordsOf(Source source) {
    boolean isAgents = source.ref() < 0 && !source.info.host().equals(PostIntake.HOST);
    return isAgents ? source.taken + source.refused : source.nextSequence;
  }

  /** Past the limit, a source is kept if it is the first with one of its types in its state. */
  private static List<SourceStatus> shorten(List<SourceStatus> all) {
    Map<State, Set<String>> typesByState = new EnumMap<>(State.class);
    List<SourceStatus> kept = new ArrayList<>();
    for (SourceStatus source : all) {
      Set<String> types = typesByState.computeIfAbsent(source.state, _ -> new HashSet<>());
      if (types.addAll(source.types) || kept.size() < MAX_SOURCES) {
        kept.add(source);
      }
    }
    return kept;
  }

  private static State stateOf(Source source, LaneFrontier frontier, SourceWatch watch) {
    if (!source.holdsFrontier) {
      return source.phase == Note.Phase.DISMISSED ? State.DISMISSED : State.SILENT;
    }
    if (source.hasOpenGap()) {
      return State.RETURNING;
    }
    if (watch.isHeldBack(source)) {
      return State.HELD_BACK;
    }
    return source.promiseNs + source.usualLagNs < watch.keptUpNs(source, frontier)
        ? State.OVERDUE
        : State.ON_TIME;
  }
}
