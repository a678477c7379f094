package io.slicewatch.cli;

import static io.slicewatch.cli.Terminal.pairs;
import static io.slicewatch.cli.Terminal.styled;
import static io.slicewatch.cli.Terminal.text;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Shows a verdict to a person: what broke, for which key, and the events that led there. */
final class VerdictText {
  private static final String INDENT = "  ";

  private VerdictText() {}

  /** Takes a verdict's JSON, and gives several lines, the last of them blank. */
  static String render(String json) {
    JsonNode verdict = JsonMapper.shared().readTree(json);
    String kind = text(verdict.path("verdict"));
    StringBuilder out = new StringBuilder();
    String colour =
        switch (kind) {
          case "violation" -> "red";
          case "inconclusive" -> "yellow";
          default -> "green";
        };
    out.append(styled("bold," + colour, kind.toUpperCase(Locale.ROOT)));
    out.append(' ').append(styled("bold", text(verdict.path("rule"))));
    if (!verdict.path("binding").isEmpty()) {
      out.append(' ').append(pairs(verdict.path("binding")));
    }
    out.append(remarks(verdict)).append('\n');
    for (String member : List.of("message", "reason", "note")) {
      if (!verdict.path(member).asString("").isEmpty()) {
        out.append(INDENT).append(text(verdict.path(member))).append('\n');
      }
    }
    out.append(evidence(verdict.path("evidence")));
    out.append(gaps(verdict.path("gaps")));
    String facts =
        Stream.of("time", "id", "owner", "severity", "runbook")
            .filter(verdict::has)
            .map(member -> member + " " + text(verdict.path(member)))
            .collect(Collectors.joining(", "));
    return out.append(INDENT).append(styled("faint", facts)).append("\n\n").toString();
  }

  /** What sets the verdict apart from others of its kind, each in brackets. */
  private static String remarks(JsonNode verdict) {
    StringBuilder out = new StringBuilder();
    if (verdict.path("suspect").asBoolean(false)) {
      out.append(" (suspect)");
    }
    if (verdict.has("withdraws")) {
      out.append(" (withdraws ").append(text(verdict.path("withdraws"))).append(')');
    }
    if (verdict.has("acknowledges")) {
      out.append(" (of ").append(text(verdict.path("acknowledges")));
      out.append(verdict.has("by") ? ", by " + text(verdict.path("by")) : "");
      out.append(", at ").append(text(verdict.path("acknowledged_at"))).append(')');
    }
    if (verdict.has("lost_events")) {
      out.append(" (mass loss of ").append(text(verdict.path("lost_events"))).append(" events)");
    }
    if (verdict.path("old_text").asBoolean(false)) {
      out.append(" (under the rule's old text)");
    }
    if (verdict.path("shadow").asBoolean(false)) {
      out.append(" (shadow)");
    }
    return out.toString();
  }

  /** A line for each gap. */
  static String gaps(JsonNode gaps) {
    StringBuilder out = new StringBuilder();
    for (JsonNode gap : gaps) {
      out.append(INDENT)
          .append("gap ")
          .append(text(gap.path("id")))
          .append(" of source ")
          .append(text(gap.path("source")));
      out.append(gap.has("from") ? ", from " + text(gap.path("from")) : "");
      out.append(gap.has("until") ? ", until " + text(gap.path("until")) : ", still open")
          .append('\n');
    }
    return out.toString();
  }

  /** A line for each entry of the evidence, and one wherever their states show a missing step. */
  static String evidence(JsonNode entries) {
    TextTable table = new TextTable();
    String reached = "";
    for (JsonNode entry : entries) {
      String from = entry.path("from").asString("");
      if (!reached.isEmpty() && !from.isEmpty() && !reached.equals(from)) {
        table.add("...", "steps left out", Terminal.safe(reached + " -> " + from), "");
      }
      reached = entry.path("to").asString("");
      String what;
      if (entry.has("deadline")) {
        String expected =
            entry
                .path("expected")
                .valueStream()
                .map(Terminal::text)
                .collect(Collectors.joining(" or "));
        what = expected.isEmpty() ? "deadline" : "deadline, with no " + expected;
      } else {
        String source = text(entry.path("source"));
        what = text(entry.path("event")) + (source.isEmpty() ? "" : " from " + source);
      }
      String move =
          entry.has("to")
              ? (entry.has("from") ? text(entry.path("from")) + " " : "")
                  + "-> "
                  + text(entry.path("to"))
              : "(dropped)";
      String trace = entry.has("trace") ? " trace " + text(entry.path("trace")) : "";
      String held = entry.has("variables") ? " holding " + pairs(entry.path("variables")) : "";
      table.add(
          text(entry.path("time")),
          what,
          move,
          (pairs(entry.path("fields")) + trace + held).strip());
    }
    return table.render(INDENT + INDENT);
  }
}
