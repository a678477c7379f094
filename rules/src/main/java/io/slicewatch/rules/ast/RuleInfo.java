package io.slicewatch.rules.ast;

// `shadow` lets a rule be tried on real traffic without paging anyone. It is off because its
// violations then reach nobody. Use it until a new rule has proved right. See journal/switches.md.
/**
 * What a rule says about itself. None of it changes a verdict or the rule's version. A text that
 * the rule leaves out is empty.
 *
 * @param shadow whether the rule's verdicts are only stored, and delivered to nobody
 */
public record RuleInfo(
    String about, String owner, String severity, String runbook, boolean shadow) {
  /** The information of a rule that gives none. */
  public static final RuleInfo NONE = new RuleInfo("", "", "", "", false);
}
