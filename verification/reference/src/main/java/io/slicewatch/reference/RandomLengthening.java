package io.slicewatch.reference;

import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Edits rules, whose durations are in milliseconds, so that most timers that fail are longer. */
public final class RandomLengthening {
  private static final Pattern TIMER = Pattern.compile("(after|within) (\\d+)ms");
  private static final Pattern BEFORE_BLOCK = Pattern.compile("(?=\\b(state|rule) )");

  private RandomLengthening() {}

  /** Edits some text, given what makes a whole file of it. */
  public static String of(
      String text, UnaryOperator<String> toFile, long tickNs, RandomGenerator random) {
    RuleSet before = RuleSet.compile(toFile.apply(text));
    String[] blocks = BEFORE_BLOCK.split(text, -1);
    for (int i = 0; i < blocks.length; i++) {
      String block = blocks[i];
      if (TIMER.matcher(block).find() && random.nextInt(4) > 0) {
        long addedMs = tickNs / 1_000_000 * random.nextInt(1, 2 << random.nextInt(6));
        blocks[i] =
            TIMER
                .matcher(block)
                .replaceAll(timer -> "$1 " + (Long.parseLong(timer.group(2)) + addedMs) + "ms");
        RuleSet after = RuleSet.compile(toFile.apply(String.join("", blocks)));
        if (RuleChange.between(before, after).stream()
            .anyMatch(change -> change.kind() == RuleChange.Kind.CHANGED)) {
          blocks[i] = block;
        }
      }
    }
    return String.join("", blocks);
  }
}
