package io.slicewatch.rules.program;

import io.slicewatch.rules.Handover;
import io.slicewatch.rules.Lingering;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One text of a rule, compiled, and the stretch of event time in which it runs.
 *
 * <p>It starts at {@link #fromNs()}. From {@link #drainFromNs()} a newer text has replaced it: it
 * makes no fresh instances, and those that it has run on. At {@link #untilNs()} the rule is
 * removed, and its instances are forgotten. A time that has not come is {@link Long#MAX_VALUE}.
 *
 * <p>Edits of messages and limits make no new version. They, and the forgetting of a replaced
 * version's busy instances, are {@linkplain Splicer spliced} into its lines.
 */
public final class RuleVersion {
  final VersionHistory history;

  private final int index;
  private final long key;
  private final Rule rule;
  private final long fromNs;
  private final long drainFromNs;
  private final long untilNs;
  private final long nextEditNs;
  private final Set<String> pastGapTypes;
  private final int[] levels;
  private final Layout layout;
  private final Timer[] timers;
  private final Variables variables;
  private final List<Route> routes = new ArrayList<>();
  private final Route[] latestRoutes;

  private final NavigableMap<Long, Handover> handovers = new TreeMap<>();

  /** The times of the edits that change lines. */
  private final TreeSet<Long> editsNs;

  /** This version before each of those. */
  private final Map<Long, RuleVersion> beforeEdit = new ConcurrentHashMap<>();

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
    this.pastGapTypes = history.pastGapTypes;
    NavigableMap<Long, Rule> texts =
        history.texts.headMap(nextEditNs, nextEditNs == Long.MAX_VALUE);
    Rule joined = Splicer.join(texts);
    Rule last = texts.lastEntry().getValue();
    NavigableMap<Long, VersionHistory> successors = history.successors.headMap(nextEditNs, false);
    successors.forEach((timeNs, next) ->
        Handover.add(
            handovers,
            timeNs,
            last,
            next.texts.firstEntry().getValue(),
            !next.pastGapTypes.isEmpty()));
    Rule widened =
        handovers.values().stream().anyMatch(Handover::addsStates)
            ? Lingering.addTo(
                last, successors.firstEntry().getValue().texts.firstEntry().getValue())
            : last;
    this.rule = successors.isEmpty() ? joined : Splicer.replaced(joined, widened, handovers);
    this.editsNs = new TreeSet<>(texts.tailMap(fromNs, false).keySet());
    if (!rule.equals(joined)) {
      editsNs.addAll(successors.keySet());
    }
    this.levels = rule.levels();
    this.layout = new Layout(written());
    this.variables = new Variables(rule.variables());
    this.timers = Timer.compile(rule);
    this.latestRoutes = new Route[rule.triggers().size()];
    for (VersionHistory.Connection each : history.connections) {
      latestRoutes[each.trigger] =
          new Route(this, each.trigger, each.type, each.fromNs, Math.min(each.untilNs, untilNs));
      routes.add(latestRoutes[each.trigger]);
    }
  }

  /**
   * This version without the edits that come after a time. Steps up to then are the same in both.
   * Whatever draws conclusions from a rule's lines as a whole must use this, or they would depend
   * on when it heard of an edit.
   */
  public RuleVersion asOf(long timeNs) {
    if (editsNs.isEmpty()) {
      return this;
    }
    Long editNs = editsNs.higher(timeNs);
    return editNs == null || editNs == AppliedRules.PENDING
        ? this
        : beforeEdit.computeIfAbsent(editNs, _ -> new RuleVersion(history, editNs));
  }

  /** Does what {@link Handover#lingers} does, for a step at a time. */
  public boolean lingers(long timeNs, String state, String event) {
    Map.Entry<Long, Handover> handover = handovers.floorEntry(timeNs);
    return handover != null && handover.getValue().lingers(state, event);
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
    return rule.name();
  }

  /** The version's first text, as it was written. */
  public Rule written() {
    return history.texts.firstEntry().getValue();
  }

  /** The machine that runs, with every edit spliced in. */
  public Rule rule() {
    return rule;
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

  /** Those of the rule's event types that the cluster had accepted before {@link #fromNs()}. */
  public Set<String> pastGapTypes() {
    return pastGapTypes;
  }

  /** The names of the event types that the rule uses, once each. */
  public List<String> eventNames() {
    return rule.triggers().stream().map(Trigger::event).distinct().toList();
  }

  public int parameterCount() {
    return rule.parameters().size();
  }

  /** The mask of all the parameters: bit i stands for parameter i as the rule lists them. */
  public int fullMask() {
    return rule.fullMask();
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

  /** This may rise once the version is replaced, to at most {@link #mostStates()}. */
  public int stateCount() {
    return timers.length;
  }

  /** The state of {@link #written()} whose lines a state has. */
  public int writtenState(int state) {
    return state % written().states().size();
  }

  public int mostStates() {
    return Lingering.mostStates(written());
  }

  public String stateName(int state) {
    return rule.states().get(state).name();
  }

  /** A state's timer, which for a state with no {@code after} never fires. */
  public Timer timer(int state) {
    return timers[state];
  }

  /** Every route that the version has had. A trigger has one at any one time. */
  public List<Route> routes() {
    return Collections.unmodifiableList(routes);
  }

  /** The newest route of a trigger. Only the layout of the event differs in older ones. */
  public Route route(int trigger) {
    return latestRoutes[trigger];
  }

  Timer[] timers() {
    return timers;
  }

  @Override
  public String toString() {
    return name() + "@" + version();
  }
}
