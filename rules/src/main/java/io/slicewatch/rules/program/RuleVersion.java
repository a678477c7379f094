package io.slicewatch.rules.program;

import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.InheritedLookups;
import io.slicewatch.rules.LingeringStates;
import io.slicewatch.rules.ast.Durations;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Trigger;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One text of a rule, compiled, and the stretch of event time in which it runs.
 *
 * <p>It starts at {@link #fromNs()}. From {@link #drainFromNs()} a newer text has replaced it: it
 * makes no fresh instances, and those that it has run on. At {@link #untilNs()} the rule is
 * removed, and its instances are forgotten. A time that has not come is {@link Long#MAX_VALUE}.
 *
 * <p>Edits of messages and limits make no new version. They, and the forgetting of a replaced
 * version's busy instances, are {@linkplain Splicer spliced} into its lines. So are {@linkplain
 * LongerTimers longer timers}.
 *
 * <p>A program has every version that there has ever been, and a node has several programs. So the
 * lines are made only when they are first asked for. Whatever goes through all of a program's
 * versions or routes must not ask for those of a version that has stopped.
 */
public final class RuleVersion {
  /** Stands for no version, in place of an index. */
  public static final int NONE = -1;

  final VersionHistory history;

  private final int index;
  private final long key;
  private final Rule written;
  private final long fromNs;
  private final long drainFromNs;
  private final long untilNs;
  private final long nextEditNs;
  private final long lastEditNs;
  private final Set<String> pastGapTypes;
  private final int[] levels;
  private final Layout layout;

  private final Variables variables;
  private final List<String> eventNames;
  private final List<Route> routes = new ArrayList<>();
  private final List<Route> inputs = new ArrayList<>();

  /** One for every trigger, even if the version never ran. */
  private final Route[] latestRoutes;

  private volatile @Nullable SplicedRule spliced;

  private final boolean resolves;

  /** This version before each edit that changes its lines, for as long as someone uses that. */
  private final Map<Long, WeakReference<RuleVersion>> beforeEdit = new TreeMap<>();

  RuleVersion(VersionHistory history) {
    this(history, Long.MAX_VALUE);
  }

  /** Compiles a version with the edits before a time. */
  private RuleVersion(VersionHistory history, long nextEditNs) {
    this.history = history;
    this.index = history.index;
    this.key = history.key;
    this.fromNs = history.fromNs;
    this.drainFromNs = history.drainFromNs;
    this.untilNs = history.untilNs;
    this.nextEditNs = nextEditNs;
    this.lastEditNs = history.lastEditNs();
    this.pastGapTypes = history.pastGapTypes;
    this.written = history.texts.firstEntry().getValue();
    this.resolves = written.states().stream().anyMatch(State::resolves);
    this.eventNames = written.eventNames();
    this.levels = written.levels();
    this.layout = new Layout(written, history.ownParameter);
    this.variables = new Variables(written.variables());
    this.latestRoutes = new Route[written.triggers().size()];
    for (VersionHistory.Connection each : history.connections) {
      latestRoutes[each.trigger] =
          new Route(this, each.trigger, each.type, each.fromNs, Math.min(each.untilNs, untilNs));
      routes.add(latestRoutes[each.trigger]);
    }
    if (routes.isEmpty()) {
      // It was suspended by the change that added it. No event takes these routes.
      Arrays.setAll(
          latestRoutes,
          trigger -> new Route(this, trigger, history.unconnectedType(trigger), fromNs, fromNs));
    }
    for (VersionHistory.Input each : history.inputs) {
      inputs.add(
          new Route(this, each.type, each.joined, each.fromNs, Math.min(each.untilNs, untilNs)));
    }
  }

  /**
   * This version without the edits that come after a time. Steps up to then are the same in both.
   * Whatever draws conclusions from a rule's lines as a whole must use this, or they would depend
   * on when it heard of an edit.
   */
  public RuleVersion asOf(long timeNs) {
    if (timeNs >= lastEditNs) {
      return this;
    }
    Long editNs = spliced().editsNs.higher(timeNs);
    return editNs == null || editNs == AppliedRules.PENDING ? this : before(editNs);
  }

  private synchronized RuleVersion before(long editNs) {
    WeakReference<RuleVersion> known = beforeEdit.get(editNs);
    RuleVersion version = known == null ? null : known.get();
    if (version == null) {
      version = new RuleVersion(history, editNs);
      beforeEdit.put(editNs, new WeakReference<>(version));
    }
    return version;
  }

  private SplicedRule spliced() {
    SplicedRule known = spliced;
    return known != null ? known : splice();
  }

  private synchronized SplicedRule splice() {
    SplicedRule made =
        Objects.requireNonNullElseGet(spliced, () -> new SplicedRule(history, nextEditNs));
    spliced = made;
    return made;
  }

  /** Does what {@link HandoverSteps#lingers} does, for a step at a time. */
  public boolean lingers(long timeNs, String state, String event) {
    Map.Entry<Long, HandoverSteps> handover = spliced().handovers.floorEntry(timeNs);
    return handover != null && handover.getValue().lingers(state, event);
  }

  /** The time of the last adjustment or successor, or the least time if there is none. */
  public long lastEditNs() {
    return lastEditNs;
  }

  /** The time of the first edit that {@link #asOf} has left out, if any. */
  public long nextEditNs() {
    return nextEditNs;
  }

  /** The index in the program. Unlike the key, it differs if an old text is applied again. */
  public int index() {
    return index;
  }

  /**
   * A hash of the first text's meaning, its name included, that is the same on every node and run.
   */
  public long key() {
    return key;
  }

  /** The short form of the key that people see. */
  public String version() {
    return HexFormat.of().toHexDigits((int) (key >>> 32));
  }

  public String name() {
    return written.name();
  }

  /** The version's first text, as it was written. */
  public Rule written() {
    return written;
  }

  /** The text that is in force at a time, as it was written, under the time from which it is. */
  public Map.Entry<Long, Rule> textAt(long timeNs) {
    return Objects.requireNonNullElse(history.texts.floorEntry(timeNs), history.texts.firstEntry());
  }

  /** The first text and those that adjusted it, less any that {@link #asOf} has left out. */
  public List<Rule> texts() {
    return List.copyOf(history.texts.headMap(nextEditNs).values());
  }

  /** The text that was applied last, of those that made no new version. */
  public Rule latestText() {
    return history.texts.lastEntry().getValue();
  }

  /**
   * The sum of what the edits after one time, and up to another, have added to timers. No instance
   * whose life had a bound can live longer than that past it.
   */
  public long addedWaitNs(long afterNs, long untilNs) {
    return spliced().longerTimers.addedWaitNs(afterNs, untilNs);
  }

  /**
   * By when an instance has timed out, given that moment by the timers as they were at a time.
   * Whether a step is before the result does not depend on the edits after that step.
   */
  public long prolongedNs(long afterNs, long endNs) {
    return spliced().longerTimers.prolongedNs(afterNs, endNs);
  }

  /** The machine that runs, with every edit spliced in. */
  public Rule rule() {
    return spliced().rule;
  }

  public long fromNs() {
    return fromNs;
  }

  public long drainFromNs() {
    return drainFromNs;
  }

  public long untilNs() {
    return untilNs;
  }

  /**
   * Until when an event from before {@link #drainFromNs()} can be in a window of this text, or be
   * remembered by the next. It is the least time if there is no next, or its past is no gap.
   */
  public long windowsLingerUntilNs() {
    Map.Entry<Long, VersionHistory> next = history.successors.firstEntry();
    if (next == null || next.getValue().pastGapTypes.isEmpty() || !isAtSecondLevel(drainFromNs)) {
      return Long.MIN_VALUE;
    }
    long longestNs =
        Math.max(
            Durations.longestNs(written),
            Durations.longestNs(next.getValue().texts.firstEntry().getValue()));
    return drainFromNs > Long.MAX_VALUE - longestNs ? Long.MAX_VALUE : drainFromNs + longestNs;
  }

  /**
   * Whether the cluster is at level 2 or above at a time. Before that, twins of release 0.2.0 must
   * get the same verdicts.
   */
  public boolean isAtSecondLevel(long timeNs) {
    return timeNs >= history.secondLevelFromNs;
  }

  /** Why its rule was suspended at {@link #removedNs}, or null if that was a removal. */
  public @Nullable String suspension() {
    return history.suspension;
  }

  /** Whether its rule's suspension stopped it. Only the newest text has the {@link #suspension}. */
  public boolean endsBySuspension() {
    return history.endsBySuspension;
  }

  /** The time at which its rule was removed, if it was still running then. */
  public long removedNs() {
    return history.removedNs;
  }

  /**
   * The time before which it may have given verdicts. That is later than {@link #untilNs()} only if
   * it was too far behind to reach its removal, and so was {@linkplain AppliedRules#earlyStopsNs
   * stopped early}. Engines may have passed that stop before they heard of it.
   */
  public long verdictsUntilNs() {
    return removedNs() == Long.MAX_VALUE ? untilNs : removedNs();
  }

  /** Whether the time before {@link #fromNs()} is a gap for this version. */
  public boolean pastIsGap() {
    return !pastGapTypes.isEmpty();
  }

  /** Whether none of its events had come when it took effect. Its past then ends with the first. */
  public boolean awaitsFirstEvent() {
    return history.awaitsFirstEvent;
  }

  /** Those of the rule's event types that the cluster had accepted before {@link #fromNs()}. */
  public Set<String> pastGapTypes() {
    return pastGapTypes;
  }

  /** The names of the event types that the rule uses, once each. */
  public List<String> eventNames() {
    return eventNames;
  }

  public int parameterCount() {
    return written.parameters().size();
  }

  /** The mask of all the parameters: bit i stands for parameter i as the rule lists them. */
  public int fullMask() {
    return written.fullMask();
  }

  /** The masks of the levels, each inside the next. The caller must not change the array. */
  public int[] levels() {
    return levels;
  }

  /** Where bindings of this rule lie among positions. */
  public Layout layout() {
    return layout;
  }

  public Variables variables() {
    return variables;
  }

  public boolean hasLookups() {
    return !written.lookups().isEmpty();
  }

  /** The version that {@linkplain InheritedLookups takes over} its look-ups, or {@link #NONE}. */
  public int heir() {
    return history.heir;
  }

  /**
   * How far this version may go, given every version's cut. An heir starts only once the version
   * that it replaces has passed the edit.
   */
  public long limitNs(IntToLongFunction cutNs) {
    return history.forebear != NONE && cutNs.applyAsLong(history.forebear) < fromNs
        ? fromNs - 1
        : Long.MAX_VALUE;
  }

  /** Whether it gets each event that another version does, and can be changed by it if that can. */
  public boolean heedsAllEventsOf(RuleVersion other) {
    return written.lookups().equals(other.written.lookups())
        && written.triggers().containsAll(other.written.triggers())
        && other.written.triggers().stream().filter(other::isChangedBy).allMatch(this::isChangedBy);
  }

  private boolean isChangedBy(Trigger trigger) {
    return written.feedsWindow(trigger) || HandoverSteps.changes(written, trigger);
  }

  public boolean hasWindowsOrLookups() {
    return written.hasWindowsOrLookups();
  }

  /** Whether some line says {@code resolve}. */
  public boolean resolves() {
    return resolves;
  }

  public boolean hasWindows() {
    return !written.windows().isEmpty();
  }

  /** This may rise with an edit, to at most {@link #mostStates()}. */
  public int stateCount() {
    return timers().length;
  }

  /** The state of {@link #written()} whose lines a state has. */
  public int writtenState(int state) {
    return spliced().longerTimers.writtenState(state, written.states().size());
  }

  public int mostStates() {
    return LingeringStates.mostStates(written) + LongerTimers.mostAddedStates(written);
  }

  /** The copies that an edit makes of a state with a timer share its name. */
  public String stateName(int state) {
    return rule().states().get(state).name();
  }

  /** A state's timer, which for a state with no {@code after} never fires. */
  public Timer timer(int state) {
    return timers()[state];
  }

  /** Every route that the version has had. A trigger has one at any one time. */
  public List<Route> routes() {
    return Collections.unmodifiableList(routes);
  }

  /** The routes by which events come from sources: its inputs if it has look-ups. */
  public List<Route> arrivals() {
    return hasLookups() ? Collections.unmodifiableList(inputs) : routes();
  }

  /** The newest route of a trigger. Only the layout of the event differs in older ones. */
  public Route route(int trigger) {
    return latestRoutes[trigger];
  }

  Timer[] timers() {
    return spliced().timers;
  }

  @Override
  public String toString() {
    return name() + "@" + version();
  }
}
