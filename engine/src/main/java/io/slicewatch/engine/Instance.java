package io.slicewatch.engine;

import io.slicewatch.rules.RuleText;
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
    List<Evidence> evidence) {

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
