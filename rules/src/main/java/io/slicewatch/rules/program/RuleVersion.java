package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleInfo;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * One text of a rule, compiled, and the stretch of event time in which it runs.
 *
 * <p>It starts at {@link #fromNs()}. From {@link #drainFromNs()} a newer text has replaced it: it
 * makes no fresh instances, and those that it has run on. At {@link #untilNs()} the rule is
 * removed, and its instances are forgotten. A time that has not come is {@link Long#MAX_VALUE}.
 */
public final class RuleVersion {
  final TreeMap<Long, RuleInfo> infoFromNs = new TreeMap<>();
  private final int index;
  private final long key;
  private final Rule rule;
  private final long fromNs;
  private final Set<String> pastGapTypes;
  private final int[] levels;
  private final Layout layout;
  private final Timer[] timers;
  private final Variables variables;
  private final List<Route> routes = new ArrayList<>();
  private final Route[] latestRoutes;
  private long drainFromNs = Long.MAX_VALUE;
  private long untilNs = Long.MAX_VALUE;

  RuleVersion(int index, long key, Rule rule, long fromNs, Set<String> pastGapTypes) {
    this.index = index;
    this.key = key;
    this.rule = rule;
    this.fromNs = fromNs;
    this.pastGapTypes = Set.copyOf(pastGapTypes);
    this.levels = rule.levels();
    this.layout = new Layout(rule);
    this.variables = new Variables(rule.variables());
    this.timers = Timer.compile(rule);
    this.latestRoutes = new Route[rule.triggers().size()];
  }

  /** Routes each trigger from the type that is now declared, unless it already is. */
  void connect(Map<String, EventType> declared, long changeNs) {
    for (int i = 0; i < latestRoutes.length; i++) {
      EventType type = Objects.requireNonNull(declared.get(rule.triggers().get(i).event()));
      Route old = latestRoutes[i];
      if (old != null && old.type().index() == type.index()) {
        continue;
      }
      if (old != null) {
        old.stopAt(changeNs);
      }
      latestRoutes[i] = new Route(this, i, type, changeNs);
      routes.add(latestRoutes[i]);
    }
  }

  void drainFrom(long timeNs) {
    drainFromNs = timeNs;
  }

  void stopAt(long timeNs) {
    untilNs = Math.min(untilNs, timeNs);
    routes.forEach(route -> route.stopAt(timeNs));
  }

  /** The index in the program. Unlike the key, it differs if an old text is applied again. */
  public int index() {
    return index;
  }

  /** A hash of the rule's meaning, its name included, that is the same on every node and run. */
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

  /** The checked rule that this was compiled from. */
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

  public int stateCount() {
    return timers.length;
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
