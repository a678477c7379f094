package io.slicewatch.rules.ast;

// `shadow` lets a rule be tried on real traffic without paging anyone. It is off because its
// violations then reach nobody. Use it until a new rule has proved right. See journal/switches.md.
// `prompt` halves the wait for a rule's alerts. It is off because its types' sources then send up
// to
// five times as many frames. Use it where half a second matters. See journal/prompt-rules.md.
/**
 * What a rule says about itself. None of it changes a verdict or the rule's version. A text that
 * the rule leaves out is empty.
 *
 * @param shadow whether the rule's verdicts are only stored, and delivered to nobody
 * @param prompt whether the sources of its event types send more often, so that alerts come sooner
 */
public record RuleInfo(
    String about, String owner, String severity, String runbook, boolean shadow, boolean prompt) {
  /** The information of a rule that gives none. */
  public static final RuleInfo NONE = new RuleInfo("", "", "", "", false, false);
}
