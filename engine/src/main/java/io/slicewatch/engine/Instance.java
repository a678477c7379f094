package io.slicewatch.engine;

import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A copy of one live instance, for reading.
 *
 * @param numbers by variable: an int, a decimal in millionths, or a bool as 0 or 1; 0 for a text
 * @param texts by variable: a key or a text; empty for a number
 * @param deadlineNs {@link Timer#NEVER} if it has none
 * @param overflowed whether a step overflowed, so that it takes no more
 */
public record Instance(
    RuleVersion rule,
    Binding binding,
    int state,
    long[] numbers,
    List<String> texts,
    long deadlineNs,
    boolean overflowed,
    List<Evidence> evidence,
    Story story) {

  /**
   * The steps that the row remembers. A time is {@link #NO_TIME} if there was no such step.
   *
   * @param openedState the state after the step that made the instance
   * @param enteredTrigger of the last step with an arrow, or {@link #TIMER}
   * @param enteredFrom the state before that step
   * @param changedTrigger of the last step since then that only set variables
   * @param enteredErrorNs how far the time of the last step with an arrow may be off
   * @param worstErrorNs the same for the worst of the three, and of those whose times it may hold
   */
  public record Story(
      long openedNs,
      int openedTrigger,
      int openedState,
      long enteredNs,
      int enteredTrigger,
      int enteredFrom,
      long changedNs,
      int changedTrigger,
      int enteredErrorNs,
      int worstErrorNs) {
    public static final long NO_TIME = Long.MIN_VALUE;
    public static final int TIMER = -1;
  }

  /** When it entered its state, or was opened if it has taken no arrow. */
  public long sinceNs() {
    return story.enteredNs != Story.NO_TIME ? story.enteredNs : story.openedNs;
  }

  public String stateName() {
    return rule.stateName(state);
  }

  /** Returns the variables' names and values as a user would write them, without quotes. */
  public Map<String, String> variables() {
    Map<String, String> values = new LinkedHashMap<>();
    for (int i = 0; i < numbers.length; i++) {
      String value =
          switch (rule.variables().type(i)) {
            case KEY, TEXT -> texts.get(i);
            case INT -> Long.toString(numbers[i]);
            case DECIMAL -> RuleText.decimal(numbers[i]);
            case BOOL -> Boolean.toString(numbers[i] != 0);
          };
      values.put(rule.rule().variables().get(i).name(), value);
    }
    return values;
  }
}
