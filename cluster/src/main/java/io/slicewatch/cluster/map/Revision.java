package io.slicewatch.cluster.map;

import static java.util.Objects.requireNonNull;

import io.slicewatch.rules.RuleChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What people want to know of a change that somebody asked for. No verdict depends on it.
 *
 * @param summary what happened to which rules
 * @param undos how to get back each file that it added, edited or removed
 */
public record Revision(Author author, String summary, List<Undo> undos) {
  /**
   * Gives a file's text before a change from that after it. A file that does not exist has the
   * empty text.
   *
   * @param head how many characters both texts start with
   * @param tail how many they end with
   * @param middle what the earlier had between those, or null once it is no longer kept
   */
  public record Undo(String file, int head, int tail, @Nullable String middle) {
    static Undo between(String file, String before, String after) {
      int most = Math.min(before.length(), after.length());
      int head = 0;
      while (head < most && before.charAt(head) == after.charAt(head)) {
        head++;
      }
      int tail = 0;
      while (head + tail < most
          && before.charAt(before.length() - tail - 1) == after.charAt(after.length() - tail - 1)) {
        tail++;
      }
      // Half of a surrogate pair cannot be stored.
      head -= head > 0 && Character.isHighSurrogate(before.charAt(head - 1)) ? 1 : 0;
      tail -= tail > 0 && Character.isLowSurrogate(before.charAt(before.length() - tail)) ? 1 : 0;
      return new Undo(file, head, tail, before.substring(head, before.length() - tail));
    }

    String applyTo(String after) {
      return after.substring(0, head)
          + requireNonNull(middle)
          + after.substring(after.length() - tail);
    }
  }

  private static final int MOST_RULES_NAMED = 10;

  /** The revision that leads from one set of files to another. */
  public static Revision between(
      Author author,
      Map<String, String> before,
      Map<String, String> after,
      List<RuleChange> rules) {
    List<Undo> undos =
        Stream.concat(before.keySet().stream(), after.keySet().stream())
            .distinct()
            .sorted()
            .filter(file -> !Objects.equals(before.get(file), after.get(file)))
            .map(file ->
                Undo.between(file, before.getOrDefault(file, ""), after.getOrDefault(file, "")))
            .toList();
    Map<String, List<String>> rulesByVerb = new TreeMap<>();
    for (RuleChange rule : rules) {
      if (rule.kind() != RuleChange.Kind.UNCHANGED) {
        String verb =
            rule.kind() == RuleChange.Kind.NEW
                ? "added"
                : rule.kind().name().toLowerCase(Locale.ROOT);
        rulesByVerb.computeIfAbsent(verb, _ -> new ArrayList<>()).add(rule.rule());
      }
    }
    StringJoiner summary = new StringJoiner("; ").setEmptyValue("changed no rule");
    rulesByVerb.forEach((verb, names) -> summary.add(summaryOf(verb, names)));
    return new Revision(author, summary.toString(), undos);
  }

  /** Says what happened to some rules, and names the first few. */
  public static String summaryOf(String verb, Collection<String> rules) {
    String named = rules.stream().limit(MOST_RULES_NAMED).collect(Collectors.joining(", "));
    int more = rules.size() - MOST_RULES_NAMED;
    return verb + " " + named + (more > 0 ? " and " + more + " more" : "");
  }
}
