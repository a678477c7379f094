package io.slicewatch.rules.program;

import io.slicewatch.rules.RuleSet;
import java.util.Set;

/**
 * One entry in the history of a cluster's rules.
 *
 * @param fromNs the effective time of the change, or {@link #PENDING}
 * @param acceptedTypes the names of the event types that the cluster accepted before that time. For
 *     a new or changed rule that uses one, the past is a gap. Empty for {@code --fresh}.
 */
public record AppliedRules(RuleSet rules, long fromNs, Set<String> acceptedTypes) {
  /** The time of a change that lanes already route for, but whose time is not yet fixed. */
  public static final long PENDING = Long.MAX_VALUE;

  /** Rules that have been in force for ever, as in a check of a file. */
  public static AppliedRules always(RuleSet rules) {
    return new AppliedRules(rules, Long.MIN_VALUE, Set.of());
  }
}
