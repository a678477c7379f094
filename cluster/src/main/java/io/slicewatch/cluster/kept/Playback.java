package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.LaneRecords;
import io.slicewatch.cluster.feed.RangeRouter;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.EventTally;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Spill;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plays kept events in the trace's order, through the routing and the inbox that shards have.
 *
 * <p>Where no node has some of a lane's entries, all rules stop, and start again after that hole as
 * new rules do. So one mechanism, the gap for a new rule's past, covers both the start and a hole.
 */
public final class Playback {
  private static final int BATCH_BYTES = 1 << 20;
  private static final long INBOX_BYTES = 128L << 20;

  /** Fetches the bytes of an {@link EventKeeper.Page}, and none if the file's node is lost. */
  public interface Pages {
    byte[] read(KeptFile file, long position);
  }

  /** Takes the events that some rules use. */
  public interface Audience {
    RuleSet rules();

    /**
     * Begins a stretch, for a program whose rules take effect at its start. The sink is played on
     * past {@code untilNs}, since news of an earlier time may be logged at any later one.
     */
    TraceSink begin(Program program, Sources sources, long untilNs);

    default void end() {}
  }

  /**
   * A time for which every lane's events were played, both ends included.
   *
   * @param allRulesUntilNs earlier than {@code untilNs} if some rule still waited for a source
   */
  public record Stretch(long fromNs, long untilNs, long allRulesUntilNs) {}

  private final KeptCatalog catalog;
  private final List<KeptLane> lanes;
  private final @Nullable Spill spill;
  private final AtomicLong events = new AtomicLong();
  private volatile long firstNs;
  private volatile long reachedNs;

  public Playback(KeptCatalog catalog, Pages pages, @Nullable Spill spill) {
    this.catalog = catalog;
    this.spill = spill;
    this.lanes =
        catalog.lanes().stream().map(id -> new KeptLane(pages, catalog.filesOf(id))).toList();
  }

  /**
   * Plays all that is kept between two times. Call it once.
   *
   * @param isFreshAt given the first stretch's start, whether nothing that matters happened before
   */
  public List<Stretch> play(
      long sinceNs, long untilNs, LongPredicate isFreshAt, List<? extends Audience> audiences) {
    List<Stretch> played = new ArrayList<>();
    long fromNs =
        Math.max(
            sinceNs,
            catalog.files().stream()
                .mapToLong(KeptLane::usableFromNs)
                .min()
                .orElse(Long.MAX_VALUE));
    while (true) {
      long startNs = lanes.stream().mapToLong(KeptLane::earliestNs).reduce(fromNs, Math::max);
      if (startNs > untilNs) {
        return played;
      }
      if (lanes.stream().allMatch(lane -> lane.seek(startNs))) {
        boolean isFirst = firstNs == 0;
        firstNs = isFirst ? startNs : firstNs;
        List<Input> inputs =
            audiences.stream()
                .map(each -> new Input(each, startNs, untilNs, isFirst && isFreshAt.test(startNs)))
                .toList();
        Stretch stretch = playStretch(inputs, startNs, untilNs);
        audiences.forEach(Audience::end);
        if (stretch.untilNs >= startNs) {
          played.add(stretch);
        }
        fromNs = Math.max(startNs, stretch.untilNs) + 1;
      }
    }
  }

  /**
   * How many events of the first audience's rules lie in the time played so far. For any thread.
   */
  public long events() {
    return events.get();
  }

  /** How far it has read, from 0 to 100. For any thread. */
  public int percent() {
    return Math.clamp(
        (long)
            (100.0
                * (double) (reachedNs - firstNs)
                / (double) Math.max(1, catalog.nowNs() - firstNs)),
        0,
        100);
  }

  private Stretch playStretch(List<Input> inputs, long fromNs, long untilNs) {
    // A lane places late drops by the frontiers of the rules in force, which may not be these. So
    // no rule passes the slowest type while there is more to read.
    boolean hasMore = true;
    EventTally tally = new EventTally(fromNs, untilNs);
    while (hasMore && frontier().commonNs() <= catalog.nowNs()) {
      hasMore = readSlowestLane(inputs, tally);
      events.addAndGet(tally.take(frontier().commonNs(), false));
      long leastNs = frontier().leastNs();
      inputs.forEach(input -> input.advance(_ -> leastNs));
      reachedNs = leastNs;
    }
    LaneFrontier last = frontier();
    events.addAndGet(tally.take(last.commonNs(), true));
    for (Input input : inputs) {
      input.advance(rule -> last.ofAll(input.program.rule(rule).eventNames()));
      input.inbox.clear();
    }
    return new Stretch(
        fromNs, Math.min(untilNs, last.commonNs()), Math.min(untilNs, leastCutNs(inputs)));
  }

  private static long leastCutNs(List<Input> inputs) {
    return inputs.stream()
        .flatMapToLong(
            input -> IntStream.range(0, input.program.rules().size()).mapToLong(input.sink::cutNs))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private LaneFrontier frontier() {
    return lanes.stream()
        .map(lane -> lane.state().frontier())
        .reduce(LaneFrontier::and)
        .orElseThrow();
  }

  /** Returns false if that lane's next entry is not kept. */
  private boolean readSlowestLane(List<Input> inputs, EventTally tally) {
    KeptLane lane =
        Collections.min(
            lanes, Comparator.comparingLong(each -> each.state().frontier().commonNs()));
    int index = lanes.indexOf(lane);
    List<LaneRecords> routers =
        inputs.stream().map(input -> input.routers.get(index).records()).toList();
    int entryBytes;
    int bytes = 0;
    do {
      entryBytes = lane.read(routers);
      bytes += entryBytes;
    } while (entryBytes > 0 && bytes < BATCH_BYTES);
    for (Input input : inputs) {
      byte[] batch = input.routers.get(index).take();
      if (batch != null) {
        input.inbox.add(index, 0, batch);
        if (input.equals(inputs.getFirst())) {
          tally.add(batch);
        }
      }
    }
    if (bytes == 0) {
      lane.passHole();
    }
    return bytes > 0;
  }

  /** One audience's way from the lanes to its sink, for one stretch. */
  private final class Input {
    final Program program;
    final List<RangeRouter> routers;
    final Inbox inbox;
    final TraceSink sink;

    Input(Audience audience, long fromNs, long untilNs, boolean isFresh) {
      Sources sources = new Sources();
      program =
          Program.ofPastEvents(
              AppliedRules.startingAt(audience.rules(), fromNs, !isFresh),
              event -> catalog.declared(event).addedNs().keySet());
      routers = lanes.stream().map(_ -> new RangeRouter(program, PositionRange.ALL)).toList();
      inbox = new Inbox(program, sources, spill);
      sink = audience.begin(program, sources, untilNs);
      BitSet rules = new BitSet();
      rules.set(0, program.rules().size());
      for (KeptLane lane : lanes) {
        lane.state().unendedGaps().forEach(notice -> sink.apply(notice, rules));
      }
    }

    void advance(IntToLongFunction frontierNs) {
      for (boolean more = true; more; ) {
        more =
            inbox.advance(
                sink, rule -> Math.min(catalog.nowNs(), frontierNs.applyAsLong(rule)), frontierNs);
        inbox.release(sink::cutNs, INBOX_BYTES);
      }
      if (inbox.isDamaged()) {
        throw new IllegalStateException("the temporary file of waiting events is damaged");
      }
    }
  }
}
