package io.slicewatch.cluster.node;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.TeamNames;

/**
 * Bounds the time for which a shard checks nothing while it works out what gaps can do to a rule.
 * That grows with the rule's <em>size</em>: its states times its table cells.
 */
final class AnalysisBudget {
  /** About a second of one core. */
  private static final long MOST_OF_A_TEAM = 10_000_000;

  private static final long MOST_OF_A_RULE = 20_000_000;

  private AnalysisBudget() {}

  /**
   * Rules that are over the budget already may stay, or shrink.
   *
   * @throws RuleFileMerge.BadRequest if a rule or the team grows beyond it
   */
  static void check(String team, RuleSet before, RuleSet after) {
    for (Rule rule : after.rules()) {
      if (sizeOf(rule) > MOST_OF_A_RULE
          && sizeOf(rule) > before.rule(rule.name()).map(AnalysisBudget::sizeOf).orElse(0L)) {
        throw refusal(rule.name(), sizeOf(rule), MOST_OF_A_RULE);
      }
    }
    if (!team.isEmpty() && sizeOf(team, after) > Math.max(MOST_OF_A_TEAM, sizeOf(team, before))) {
      throw refusal("team " + team + "'s rules", sizeOf(team, after), MOST_OF_A_TEAM);
    }
  }

  private static RuleFileMerge.BadRequest refusal(String rules, long size, long most) {
    return new RuleFileMerge.BadRequest(
        ("nothing was changed: analysing %s would hold up all checking. States times table cells"
                + " come to %d, and may be %d. Split the rule with the most states, or lower its count")
            .formatted(rules, size, most));
  }

  private static long sizeOf(String team, RuleSet rules) {
    return rules.rules().stream()
        .filter(rule -> TeamNames.teamOf(rule.name()).equals(team))
        .mapToLong(AnalysisBudget::sizeOf)
        .sum();
  }

  private static long sizeOf(Rule rule) {
    return rule.states().size() * rule.tableCells();
  }
}
