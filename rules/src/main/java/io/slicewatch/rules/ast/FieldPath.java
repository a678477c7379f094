package io.slicewatch.rules.ast;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a field's spelling. They are kept as one string, so that an edit of any part is a
 * new spelling wherever two are compared.
 *
 * @param member a name, perhaps with dots and indexes, as in {@code legs[0].account}
 * @param pattern what follows {@code like}
 */
public record FieldPath(String member, @Nullable String pattern) {
  /** Stands in a pattern for the part that is the value. */
  public static final String VALUE = "{}";

  /** Separates the parts. No spelling in a rule file has it. */
  public static final char SEPARATOR = '\0';

  private static final String STEPS = "(\\.[^\\[\\]]+|\\[\\d{1,9}])*+";
  private static final Pattern INDEXED = Pattern.compile("([^\\[\\]]+)\\[\\d{1,9}]" + STEPS);

  public static FieldPath of(String spelling) {
    int at = spelling.indexOf(SEPARATOR);
    return at < 0
        ? new FieldPath(spelling, null)
        : new FieldPath(spelling.substring(0, at), spelling.substring(at + 1));
  }

  /** What a spelling has after {@code array[]}, or null if it does not start so. */
  public static @Nullable String insideItem(String spelling, @Nullable String array) {
    String item = array + EventDeclaration.EACH;
    return array != null && spelling.startsWith(item) ? spelling.substring(item.length()) : null;
  }

  /** Whether the rest of a spelling has only names after dots, and indexes. */
  public static boolean leadsToOneValue(String rest) {
    return rest.matches(STEPS);
  }

  public String spelling() {
    return pattern == null ? member : member + SEPARATOR + pattern;
  }

  /** The name before the first index, or null if there is none. */
  public @Nullable String array() {
    Matcher indexed = INDEXED.matcher(member);
    return indexed.matches() ? indexed.group(1) : null;
  }

  /** As a rule file has it after {@code from}. */
  @Override
  public String toString() {
    return RuleText.quote(member) + (pattern == null ? "" : " like " + RuleText.quote(pattern));
  }
}
