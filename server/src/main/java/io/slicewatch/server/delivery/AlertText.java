package io.slicewatch.server.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.Verdict;
import java.net.URLEncoder;
import java.util.stream.Collectors;

/** The words and links in which verdicts are told to people. */
final class AlertText {
  static final String TEST = "This is a test from Slicewatch. No rule is broken.";

  private AlertText() {}

  /** One line, such as {@code order=o1: no shipped within 2d}. */
  static String line(Verdict verdict) {
    String keys =
        verdict.binding().entrySet().stream()
            .map(key -> key.getKey() + "=" + cut(key.getValue(), 80))
            .collect(Collectors.joining(" "));
    Verdict.Acknowledgement given = verdict.acknowledgement();
    String text;
    if (given != null) {
      text = "acknowledged" + unlessEmpty(" by ", given.by()) + unlessEmpty(": ", given.note());
    } else if (verdict.message().isEmpty()) {
      text = verdict.reason();
    } else {
      text = verdict.message() + unlessEmpty("; ", verdict.isViolation() ? "" : verdict.reason());
    }
    return ((keys.isEmpty() ? "" : keys + ": ") + text).replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]+", " ");
  }

  private static String unlessEmpty(String before, String text) {
    return text.isEmpty() ? "" : before + text;
  }

  /** Such as {@code 3 suspects of ships}. */
  static String counted(Subject subject, long count, String rule) {
    String many =
        switch (subject) {
          case VIOLATIONS -> "violations";
          case SUSPECTS -> "suspects";
          case MASS_LOSS -> "mass loss reports";
          case WITHDRAWALS -> "withdrawn violations";
          case ENDINGS -> "resolved or acknowledged violations";
          case INCONCLUSIVE, UNDELIVERED -> subject.word() + " verdicts";
        };
    return count + " " + (count == 1 ? many.substring(0, many.length() - 1) : many) + " of " + rule;
  }

  /** At most this many chars, and never half of a surrogate pair. */
  static String cut(String text, int most) {
    if (text.length() <= most) {
      return text;
    }
    return text.substring(0, most - (Character.isHighSurrogate(text.charAt(most - 2)) ? 2 : 1))
        + "…";
  }

  /** The console's page for one verdict, which lies after a cursor. */
  static String pageOf(Verdict verdict, long from) {
    return "alert?from=" + from + "&id=" + verdict.id();
  }

  static String pageOf(Verdict.Rule rule) {
    return "alerts?rule=" + URLEncoder.encode(rule.name(), UTF_8);
  }

  static String link(String console, String page) {
    return console + "/#/" + page;
  }
}
