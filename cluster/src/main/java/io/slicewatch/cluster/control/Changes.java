package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.balance.Loads;
import io.slicewatch.cluster.control.balance.MovePlan;
import io.slicewatch.cluster.lane.HomeLanes;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Command.LaneMarked;
import io.slicewatch.cluster.map.Command.LanePast;
import io.slicewatch.cluster.map.FileHistory;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Revision;
import io.slicewatch.cluster.map.RuleEdit;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link Change} through its steps. What lanes have reported is kept only by the leader,
 * since they repeat it until the map moves on.
 */
final class Changes {
  /** Every node that gets posts probes each such lane every second. */
  private static final int MOST_ADDED_HOME_LANES = 64;

  private static final long WHOLE_HISTORY_CHARS = 256 << 10;
  private static final Pattern NEGATED_NUMBER =
      Pattern.compile("-\\s*+\\([\\s(]*+\\d[\\d._]*+\\s*+\\)");

  private final Map<Integer, LaneMarked> marks = new TreeMap<>();
  private final Map<Integer, LanePast> pasts = new TreeMap<>();

  static boolean isPending(ClusterMap map) {
    return !map.changes().getLast().inForce();
  }

  /** The change that brought the files in force, and not a later one of lanes or retirements. */
  static Change lastOfRules(ClusterMap map) {
    Change change = map.inForce();
    for (Change earlier : map.changes().subList(0, change.number()).reversed()) {
      if (!RuleEdit.NONE.equals(change.edit()) || !earlier.ruleFiles().equals(change.ruleFiles())) {
        break;
      }
      change = earlier;
    }
    return change;
  }

  /**
   * Starts a change of rules, which must be based on the rules in force. None may be pending.
   *
   * @param drained versions to {@link #retire}, for which a run of edits may leave no other turn
   */
  static ClusterMap changeRules(
      ClusterMap map, OperatorRequest.ChangeRules request, Set<Integer> drained) {
    Map<String, String> files = Collections.unmodifiableMap(new TreeMap<>(request.ruleFiles()));
    Map<String, String> suspended = new TreeMap<>(map.inForce().suspended());
    suspended.keySet().removeAll(request.edited());
    ClusterMap slimmed = FileHistory.trim(slim(map));
    return withRevision(
        begin(
            slimmed,
            files,
            request.edit(),
            drained,
            Map.of(),
            suspended,
            request.fresh(),
            map.level()),
        request.revision());
  }

  /** Whether a rule has been suspended or resumed after a change. */
  static boolean suspendsSince(ClusterMap map, int number) {
    Change earlier = map.change(number);
    return earlier != null && !earlier.suspended().equals(map.inForce().suspended());
  }

  /** Says who asked for the change that has just been started. */
  static ClusterMap withRevision(ClusterMap map, Revision revision) {
    return map.with(map.changes().getLast().with(revision));
  }

  /** Starts a change that raises the cluster's level. */
  static ClusterMap raiseLevel(ClusterMap map, int level) {
    Change last = map.inForce();
    return begin(
        map, last.ruleFiles(), RuleEdit.NONE, Set.of(), Map.of(), last.suspended(), false, level);
  }

  /** Starts a change that adds lanes. */
  static ClusterMap addLanes(ClusterMap map, int count) {
    return retire(map, Set.of()).withNewLanes(count);
  }

  /** Starts a change that stops routing events to rule versions that have nothing left to do. */
  static ClusterMap retire(ClusterMap map, Set<Integer> versions) {
    return beginWithSameFiles(map, versions, Map.of(), map.inForce().suspended());
  }

  /** Starts a change that stops versions of removed rules before the time of their removal. */
  static ClusterMap stopEarly(ClusterMap map, Map<Integer, Long> stopsNs) {
    return beginWithSameFiles(map, Set.of(), stopsNs, map.inForce().suspended());
  }

  /** Starts a change that suspends some rules, or with no reason resumes them, if any must be. */
  static ClusterMap suspend(ClusterMap map, Collection<String> rules, @Nullable String reason) {
    Map<String, String> suspended = new TreeMap<>(map.inForce().suspended());
    if (reason == null) {
      rules.forEach(suspended::remove);
    } else if (reason.equals(Change.SUSPENDED_BY_OPERATOR)) {
      rules.forEach(rule -> suspended.put(rule, reason));
    } else {
      rules.forEach(rule -> suspended.putIfAbsent(rule, reason));
    }
    return suspended.equals(map.inForce().suspended())
        ? map
        : beginWithSameFiles(map, Set.of(), Map.of(), suspended);
  }

  private static ClusterMap beginWithSameFiles(
      ClusterMap map,
      Set<Integer> retired,
      Map<Integer, Long> stopsNs,
      Map<String, String> suspended) {
    return begin(
        map,
        map.inForce().ruleFiles(),
        RuleEdit.NONE,
        retired,
        stopsNs,
        suspended,
        false,
        map.level());
  }

  private static ClusterMap begin(
      ClusterMap map,
      Map<String, String> files,
      @Nullable RuleEdit edit,
      Set<Integer> retired,
      Map<Integer, Long> earlyStopsNs,
      Map<String, String> suspended,
      boolean fresh,
      int level) {
    Change last = map.inForce();
    Change next =
        new Change(
            last.number() + 1,
            files,
            edit,
            retired,
            earlyStopsNs,
            Collections.unmodifiableMap(suspended),
            fresh,
            Change.UNDECIDED,
            Set.of(),
            false,
            true,
            true,
            null,
            level);
    // Without lanes nothing was ever accepted, and nobody has to mark anything.
    return map.with(
        map.logs().isEmpty() ? next.decidedAt(last.effectiveNs() + 1).putInForce(Set.of()) : next);
  }

  /** Keeps the whole files of the latest changes, and of the older ones only their edits. */
  private static ClusterMap slim(ClusterMap before) {
    ClusterMap map = before;
    long newerChars = 0;
    for (Change change : before.changes().reversed()) {
      if (newerChars > WHOLE_HISTORY_CHARS
          && change.edit() != null
          && !change.ruleFiles().isEmpty()
          && !mayBeMisprinted(change, before)) {
        map = map.with(change.withFiles(Map.of()));
      }
      newerChars += Change.chars(change.ruleFiles());
    }
    return map;
  }

  /**
   * Releases before 0.3.0 stored a declaration's {@code -(5)} in an edit as {@code -5}, which gives
   * its rules other keys. So in a cluster that they ran, files with that spelling stay whole.
   */
  private static boolean mayBeMisprinted(Change change, ClusterMap map) {
    return map.changes().getFirst().level() < Release.SECOND_LEVEL
        && change.ruleFiles().values().stream().anyMatch(NEGATED_NUMBER.asPredicate());
  }

  ClusterMap record(ClusterMap map, LaneMarked mark) {
    Change change = map.changes().getLast();
    if (change.number() != mark.change() || change.effectiveNs() != Change.UNDECIDED) {
      return map;
    }
    marks.put(mark.lane(), mark);
    if (!awaited(map).isEmpty()) {
      return map;
    }
    long greatestNs = marks.values().stream().mapToLong(LaneMarked::markNs).max().orElseThrow();
    long effectiveNs = Math.max(greatestNs, map.inForce().effectiveNs()) + 1;
    return map.with(change.decidedAt(effectiveNs));
  }

  ClusterMap record(ClusterMap map, LanePast past, Loads loads) {
    Change change = map.changes().getLast();
    if (change.number() != past.change()
        || change.inForce()
        || change.effectiveNs() == Change.UNDECIDED) {
      return map;
    }
    pasts.put(past.lane(), past);
    if (!awaited(map).isEmpty()) {
      return map;
    }
    Set<String> types = new TreeSet<>();
    pasts.values().forEach(each -> types.addAll(each.types()));
    MovePlan plan = new MovePlan(map, loads);
    int first = map.lanes().size();
    plan.addLogs(
        IntStream.range(first, first + map.control().newLanes()).boxed().toList(),
        change.effectiveNs());
    // Only new, changed and resumed rules have a past to ask about.
    boolean sameRules =
        RuleEdit.NONE.equals(change.edit())
            && change.suspended().keySet().containsAll(map.inForce().suspended().keySet());
    Change done =
        change.putInForce(
            sameRules
                ? Set.of()
                : PastTypes.storedFor(map, change, Collections.unmodifiableSet(types)));
    return spreadHomes(plan.map()).with(done).withNewLanes(0);
  }

  /** Until a lane has had a post or a bridge, their names may choose among new lanes too. */
  private ClusterMap spreadHomes(ClusterMap grown) {
    int count = Math.min(grown.lanes().size(), MOST_ADDED_HOME_LANES);
    return grown.level() >= Release.FOURTH_LEVEL
            && pasts.values().stream().allMatch(LanePast::isNobodysHome)
            && count > HomeLanes.all(grown).size()
        ? grown.withHomeLanes(count)
        : grown;
  }

  /** The lanes whose part in the pending change's present step is missing. */
  List<Integer> awaited(ClusterMap map) {
    Change change = map.changes().getLast();
    if (change.inForce()) {
      return List.of();
    }
    marks.values().removeIf(mark -> mark.change() != change.number());
    pasts.values().removeIf(past -> past.change() != change.number());
    Set<Integer> heard = change.effectiveNs() == Change.UNDECIDED ? marks.keySet() : pasts.keySet();
    return map.lanes().stream().map(LogChain::id).filter(lane -> !heard.contains(lane)).toList();
  }
}
