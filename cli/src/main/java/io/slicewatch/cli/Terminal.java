package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Text for people. Keys, names and messages are users' text, and must not steer a terminal. */
final class Terminal {
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]");

  /** Asks once, and only if something is styled. */
  private static final class Colours {
    static final boolean ENABLED = CommandLine.Help.Ansi.AUTO.enabled();
  }

  private Terminal() {}

  /** Standard output in UTF-8 whatever the locale. It is flushed only when asked. */
  static PrintWriter out() {
    return new PrintWriter(
        new BufferedWriter(
            new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8)));
  }

  /** Writes results to standard output. */
  static void print(String text) {
    PrintWriter out = out();
    out.print(text);
    if (out.checkError()) {
      throw CommandFailure.unfinished("cannot write to standard output");
    }
  }

  static void println(String line) {
    print(line + "\n");
  }

  /** Whether standard output is a terminal. */
  static boolean isInteractive() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  /** Shows control characters as escapes. */
  static String safe(String text) {
    if (text.chars().allMatch(unit -> unit >= ' ' && unit <= '~')) {
      return text;
    }
    return UNPRINTABLE
        .matcher(text)
        .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
  }

  /**
   * Styles text if standard output is a terminal. The style is one of picocli's, such as {@code
   * bold,red}.
   */
  static String styled(String style, String text) {
    if (!Colours.ENABLED) {
      return text;
    }
    return CommandLine.Help.Ansi.Style.on(CommandLine.Help.Ansi.Style.parse(style))
        + text
        + CommandLine.Help.Ansi.Style.reset.on();
  }

  /** A string, number or list in JSON as safe text, and a missing one as a dash. */
  static String text(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().map(Terminal::text).collect(Collectors.joining(", "));
    }
    return value.isMissingNode() || value.isNull() ? "-" : safe(value.asString());
  }

  /** An object's members as {@code name=value name=value}. */
  static String pairs(JsonNode object) {
    return object
        .propertyStream()
        .map(pair -> safe(pair.getKey()) + "=" + text(pair.getValue()))
        .collect(Collectors.joining(" "));
  }

  static String count(JsonNode number) {
    return number.isNumber() ? String.format(Locale.ROOT, "%,d", number.asLong()) : "-";
  }

  static String bytes(JsonNode number) {
    if (!number.isNumber()) {
      return "-";
    }
    double mebibytes = number.asDouble() / (1 << 20);
    return mebibytes < 1024
        ? String.format(Locale.ROOT, "%.0f MiB", mebibytes)
        : String.format(Locale.ROOT, "%.1f GiB", mebibytes / 1024);
  }

  static String millis(JsonNode number) {
    return number.isNumber() ? String.format(Locale.ROOT, "%.2f s", number.asDouble() / 1000) : "-";
  }
}
