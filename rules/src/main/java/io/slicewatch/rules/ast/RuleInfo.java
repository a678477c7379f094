package io.slicewatch.rules.ast;

import java.util.List;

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
 * @param loads the events that give it instances. What they do is part of its machine
 */
public record RuleInfo(
    String about,
    String owner,
    String severity,
    String runbook,
    boolean shadow,
    boolean prompt,
    List<String> loads) {
  /** The field of a loaded event that says when its instance entered its state, in nanoseconds. */
  public static final String SINCE = "since";

  /** Ends the name of the copy of a state that loaded instances are in. */
  public static final String LOADED = " (loaded)";

  /** The information of a rule that gives none. */
  public static final RuleInfo NONE = new RuleInfo("", "", "", "", false, false, List.of());
}
