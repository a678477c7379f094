package io.slicewatch.engine.gaps;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.Deviations.Presumed;
import io.slicewatch.engine.gaps.Deviations.Start;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far gaps with unknown keys put all of a rule's bindings in doubt. Such a gap touches every
 * binding, even those with no row, so none is visited: this is a function of the gaps and the
 * rule's text, from which a {@link Replay} works out any one binding.
 *
 * <p>It is <em>exact</em> when no such gap counts. It is <em>blurred</em> at a moment when nothing
 * is known of any binding, as after news of a stretch that has already been judged.
 *
 * <p>A loss of millions of events would leave a mark for each. So once suspects are sampled, all
 * bindings <em>share</em> one mark: each may be in any state that hidden events alone can lead to.
 */
final class Presumption {
  /** Where the past is taken to start. */
  static final long BEGINNING_NS = 0;

  static final long NOT_YET = Long.MAX_VALUE;
  private static final int MAX_REMEMBERED_SEARCHES = 1024;

  /** What follows from the windows, and must be worked out again when they change. */
  private record Reach(
      long hiddenTypes, long lastHiddenNs, long memoryNs, long quietAfterNs, boolean isEndless) {}

  private record Search(Start start, boolean isAnything, boolean isDraining) {}

  private final Timeline timeline;
  private final Map<Search, Deviations> searches = new HashMap<>();
  private RuleShape shape;
  private long sinceNs = NOT_YET;
  private long blurredNs = NOT_YET;
  private long endNs = Timer.NEVER;
  private long sharedUntilNs = Long.MIN_VALUE;
  private @Nullable Reach reach;

  /** The commonest searches, by whether the version drains and whether a gap is on. */
  private final @Nullable Deviations[] unmarked = new Deviations[4];

  Presumption(RuleShape shape, Timeline timeline) {
    this.shape = shape;
    this.timeline = timeline;
  }

  void setShape(RuleShape shape) {
    this.shape = shape;
    searches.clear();

    forgetReach();
  }

  boolean isExact() {
    return sinceNs == NOT_YET;
  }

  /** The last moment at which every binding may have been in any state, or {@link #NOT_YET}. */
  long blurredNs() {
    return blurredNs;
  }

  boolean isBlurredAtOrAfter(long timeNs) {
    return blurredNs != NOT_YET && blurredNs >= timeNs;
  }

  /** Whether hidden events like these have been allowed for all along. */
  boolean allowsFor(Cause events) {
    return sinceNs <= events.fromNs() && timeline.covers(events);
  }

  /** The cause of all that is presumed up to a time. */
  Cause causeAt(long timeNs) {
    return new Cause(Cause.ALL_TYPES, sinceNs, timeNs);
  }

  /** Starts to allow for hidden events from a time on, unless it already does. */
  void doubtFrom(long timeNs) {
    sinceNs = Math.min(sinceNs, timeNs);
  }

  void blurAt(long timeNs) {
    blurredNs = blurredNs == NOT_YET ? timeNs : Math.max(blurredNs, timeNs);
  }

  /** Has the shared mark stand for the steps of a loss, and for those that it left unpaired. */
  void shareMarkUntil(long lossEndNs) {
    if (shape.masks.length == 1 && !shape.marksEveryEnd && shape.lifetimeNs() != Timer.NEVER) {
      long waitNs = Math.min(Marker.GRACE_NS, unmarked(lossEndNs).longestUnseenWaitNs());
      sharedUntilNs = Math.max(sharedUntilNs, Value.later(lossEndNs, waitNs));
    }
  }

  /** Whether the shared mark covers a step that may leave an instance in some states. */
  boolean shares(long states, long timeNs) {
    return timeNs <= Math.min(sharedUntilNs, shape.version.drainFromNs() - 1)
        && (states & ~presumed(timeNs) & ~States.ABSENT) == 0;
  }

  /** Returns the states that are presumed of every binding, at {@link #lastingAtNs}. */
  long presumed(long timeNs) {
    Deviations all = unmarked(timeNs);
    return timeNs <= sharedMarkNs() ? all.at(World.ABSENT) & ~States.ABSENT : all.lasting();
  }

  /** The steps that it stands for may have had any error bound. */
  private long sharedMarkNs() {
    return Times.plus(sharedUntilNs, Protocol.MAX_ERROR_NS);
  }

  boolean isSharedMarkLive(long timeNs) {
    return sharedUntilNs != Long.MIN_VALUE
        && timeNs - Protocol.MAX_ERROR_NS <= Value.later(sharedMarkNs(), shape.lifetimeNs());
  }

  void becomeExact() {
    sharedUntilNs = Long.MIN_VALUE;
    sinceNs = NOT_YET;
    blurredNs = NOT_YET;
    endNs = Timer.NEVER;
    timeline.forgetWindows();
    forgetReach();
  }

  /** The time after which every binding without a mark or a case is exact again. */
  long endNs() {
    return endNs;
  }

  /** Call this after any change to this or to the timeline. */
  void reconsider(long nowNs) {
    forgetReach();
    if (!isExact()) {
      // Unseen instances die within one lifetime, and the rows that met them within another.
      long lifetimeNs = shape.lifetimeNs();
      long lastNs = Value.later(Math.max(lastHiddenNs(), sharedMarkNs()), lifetimeNs);
      lastNs = Value.later(Value.later(lastNs, lifetimeNs), Protocol.MAX_ERROR_NS);
      endNs = timeline.allows(causeAt(Timer.NEVER)) ? Math.max(lastNs, nowNs) : nowNs;
    }
  }

  /** Returns from when a binding that has no row until a time may be in doubt, if it ever may. */
  long doubtFromNs(long rowlessUntilNs) {
    return isExact() || isSharedMarkLive(rowlessUntilNs)
        ? sinceNs
        : timeline.firstHiddenNs(reach().memoryNs, rowlessUntilNs);
  }

  /** Does the same as if events of more types could be hidden too. */
  long doubtFromNs(long rowlessUntilNs, long moreTypes) {
    return isExact()
        ? NOT_YET
        : timeline.firstHiddenNs(memoryNs(reach().hiddenTypes | moreTypes), rowlessUntilNs);
  }

  long lastHiddenNs() {
    return reach().lastHiddenNs;
  }

  /** The last moment at which an instance that only gaps made may live. */
  long unseenUntilNs() {
    return Value.later(reach().lastHiddenNs, reach().memoryNs);
  }

  /** Whether a binding that had no row at a time is exact from then on, unless it has a mark. */
  boolean hasPassedBy(long rowlessNs) {
    // A row rounds the error of its steps up, to a little over the largest that there is.
    return sharedUntilNs == Long.MIN_VALUE
        && Times.plus(rowlessNs, -2L * Protocol.MAX_ERROR_NS) > unseenUntilNs();
  }

  /** Whether no window reaches into the stay of a row whose fixed deadline is at this time. */
  boolean isQuietBy(long timeNs) {
    return timeNs > reach().quietAfterNs;
  }

  /** Returns when a binding is presumed to be in its {@link #presumed} states. */
  long lastingAtNs(long rowlessUntilNs) {
    long lastNs = sharedUntilNs == Long.MIN_VALUE ? lastHiddenNs() : sharedMarkNs();
    return reach().isEndless ? rowlessUntilNs : Math.min(rowlessUntilNs, lastNs);
  }

  /** Returns the deviations, at a time, of a binding that has no mark. */
  Deviations unmarked(long timeNs) {
    boolean isInGap = timeNs <= lastHiddenNs();
    int variant = (isDraining(timeNs) ? 1 : 0) + (isInGap ? 2 : 0);
    if (unmarked[variant] == null) {
      Presumed presumed = reach().isEndless ? Presumed.SURVIVORS : Presumed.UNSEEN;
      boolean presumes = shape.mayCreate(reach().hiddenTypes) && (reach().isEndless || isInGap);
      Start start =
          new Start(reach().hiddenTypes, World.ABSENT, 0, presumes ? presumed : Presumed.NOTHING);
      unmarked[variant] = search(start, blurredNs != NOT_YET, timeNs);
    }
    return Objects.requireNonNull(unmarked[variant]);
  }

  /** Returns the deviations that cover every binding. */
  Deviations widest(long timeNs) {
    return search(new Start(0, World.ABSENT, 0, Presumed.NOTHING), true, timeNs);
  }

  /** Returns the deviations, at a time, of a binding whose states were known at an earlier one. */
  Deviations since(long knownNs, int rowState, long states, long timeNs) {
    return isBlurredAtOrAfter(knownNs)
        ? widest(timeNs)
        : under(timeline.hiddenBetween(knownNs, Timeline.OPEN), rowState, states, timeNs);
  }

  /** Does the same for some hidden types, whatever the gaps. */
  Deviations under(long hiddenTypes, int rowState, long states, long timeNs) {
    return shape.isFlat()
        ? search(new Start(hiddenTypes, rowState, states, Presumed.NOTHING), false, timeNs)
        : widest(timeNs);
  }

  private Deviations search(Start start, boolean isAnything, long timeNs) {
    if (searches.size() == MAX_REMEMBERED_SEARCHES) {
      searches.clear();
    }
    return searches.computeIfAbsent(
        new Search(start, isAnything || !shape.isFlat(), isDraining(timeNs)),
        search -> new Deviations(shape, shape.states(search.isDraining), start, search.isAnything));
  }

  private boolean isDraining(long timeNs) {
    return Math.min(timeNs, Long.MAX_VALUE - 1) >= shape.version.drainFromNs();
  }

  private Reach reach() {
    if (reach == null) {
      Cause extent = timeline.extent();
      long types = extent == null ? 0 : blurredNs == NOT_YET ? extent.types() : Cause.ALL_TYPES;
      long lastNs = extent == null ? Long.MIN_VALUE : extent.untilNs();
      long memoryNs = extent == null ? 0 : memoryNs(types);
      // By its error bound, the step that began a stay may have come before the window ended.
      long quietAfterNs =
          Value.later(Value.later(lastNs, shape.longestStayNs()), Protocol.MAX_ERROR_NS);
      reach = new Reach(types, lastNs, memoryNs, quietAfterNs, memoryNs == Timer.NEVER);
    }
    return reach;
  }

  /** Returns how long after a window an instance that only hidden events made can live. */
  private long memoryNs(long types) {
    if (!shape.isFlat() || blurredNs != NOT_YET || shape.canFreeze(types | shape.partialTypes())) {
      return shape.quietLifetimeNs();
    }
    long unseen = under(types, World.ABSENT, 0, Long.MIN_VALUE).at(World.ABSENT);
    return shape.states(false).lifeNs(unseen & ~States.FROZEN, 0);
  }

  private void forgetReach() {
    reach = null;
    Arrays.fill(unmarked, null);
  }

  long digest() {
    return isExact() ? 0 : Hashing.komihash5_0().hashLongLongLongToLong(sinceNs, blurredNs, endNs);
  }

  void write(ByteWriter out) {
    out.writeLong(sinceNs);
    out.writeLong(blurredNs);
    out.writeLong(endNs);
    out.writeLong(sharedUntilNs);
  }

  /** Takes in what {@link #write} wrote. Of engines that are merged, the most doubt counts. */
  void read(ByteReader in, boolean hasSharedMark) {
    long savedSinceNs = in.readLong();
    long savedBlurredNs = in.readLong();
    long savedEndNs = in.readLong();
    sharedUntilNs = Math.max(sharedUntilNs, hasSharedMark ? in.readLong() : Long.MIN_VALUE);
    if (savedSinceNs != NOT_YET) {
      endNs = isExact() ? savedEndNs : Math.max(endNs, savedEndNs);
      doubtFrom(savedSinceNs);
    }
    if (savedBlurredNs != NOT_YET) {
      blurAt(savedBlurredNs);
    }
    forgetReach();
  }
}
