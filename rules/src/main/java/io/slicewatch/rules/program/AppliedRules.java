package io.slicewatch.rules.program;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One entry in the history of a cluster's rules.
 *
 * @param fromNs the effective time of the change, or {@link #PENDING}
 * @param pastTypes the names of the event types that may have had events before that time, or
 *     {@link #EVERY_TYPE}. For a new or changed rule that uses one, the past is a gap. Empty for
 *     {@code --fresh}.
 * @param retired the indexes of replaced versions that have no instance left, and stop here
 * @param earlyStopsNs by index, versions of removed rules that are to stop at an earlier time than
 *     that of their removal
 * @param suspended by name, why each rule does not run from here on, though its text stays
 * @param removed null if {@code rules} is the whole set. Otherwise it holds only the rules and
 *     declarations that differ from those before, and these are the names of the rules that are
 *     gone
 * @param adjusts whether an edit of only messages and limits applies in place. It is false for a
 *     change that release 0.1.0 made, where every new key was a new version
 * @param placesByOwnKey whether a version that starts here may be {@linkplain OwnKeys placed by its
 *     own key}. No version ever changes its places
 * @param lengthens whether lengthening a timer that fails applies in place too. It is false for a
 *     change that a release before 0.2.0 made
 * @param isAtSecondLevel whether the cluster is at level 2 or above from this change on
 */
public record AppliedRules(
    RuleSet rules,
    long fromNs,
    Set<String> pastTypes,
    Set<Integer> retired,
    Map<Integer, Long> earlyStopsNs,
    Map<String, String> suspended,
    @Nullable List<String> removed,
    boolean adjusts,
    boolean placesByOwnKey,
    boolean lengthens,
    boolean isAtSecondLevel) {
  /** The time of a change that lanes already route for, but whose time is not yet fixed. */
  public static final long PENDING = Long.MAX_VALUE;

  /** Among the {@link #pastTypes}, it stands for all of them. No event can have this name. */
  public static final String EVERY_TYPE = "*";

  /** Among them, it says that those which are named are all that the cluster had accepted. */
  public static final String OTHERS_UNUSED = "+";

  /** Whether a rule's applications may not have begun to emit, so that its past goes on. */
  static boolean awaitsFirstEvent(Rule rule, Set<String> pastTypes) {
    return pastTypes.contains(OTHERS_UNUSED)
        && rule.eventNames().stream().noneMatch(pastTypes::contains);
  }

  /** Those of a rule's events that have a past, given a change's {@link #pastTypes}. */
  public static Set<String> eventsWithAPast(Rule rule, Set<String> pastTypes) {
    return rule.eventNames().stream()
        .filter(event -> pastTypes.contains(EVERY_TYPE) || pastTypes.contains(event))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** A change that stops nothing early. */
  public AppliedRules(
      RuleSet rules,
      long fromNs,
      Set<String> pastTypes,
      Set<Integer> retired,
      @Nullable List<String> removed,
      boolean adjusts) {
    this(
        rules, fromNs, pastTypes, retired, Map.of(), Map.of(), removed, adjusts, false, false,
        true);
  }

  /** A whole set of rules. */
  public AppliedRules(RuleSet rules, long fromNs, Set<String> pastTypes) {
    this(rules, fromNs, pastTypes, Set.of(), null, true);
  }

  /** Returns this change with another {@link #placesByOwnKey}. */
  public AppliedRules placingByOwnKey(boolean isOn) {
    return new AppliedRules(
        rules,
        fromNs,
        pastTypes,
        retired,
        earlyStopsNs,
        suspended,
        removed,
        adjusts,
        isOn,
        lengthens,
        isAtSecondLevel);
  }

  /** Returns this change with {@link #lengthens} set. */
  public AppliedRules lengthening() {
    return new AppliedRules(
        rules,
        fromNs,
        pastTypes,
        retired,
        earlyStopsNs,
        suspended,
        removed,
        adjusts,
        placesByOwnKey,
        true,
        isAtSecondLevel);
  }

  /** The history of rules that start at a time, before which any of their events may be unseen. */
  public static List<AppliedRules> startingAt(RuleSet rules, long fromNs, boolean isPastAGap) {
    Set<String> unseen = isPastAGap ? Set.of(EVERY_TYPE) : Set.of();
    return List.of(
        always(RuleSet.EMPTY), new AppliedRules(rules, fromNs, unseen).placingByOwnKey(true));
  }

  /** Rules that have been in force for ever, as in a check of a file. */
  public static AppliedRules always(RuleSet rules) {
    return new AppliedRules(rules, Long.MIN_VALUE, Set.of());
  }
}
