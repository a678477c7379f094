package io.slicewatch.cli;

import static io.slicewatch.cli.Terminal.bytes;
import static io.slicewatch.cli.Terminal.count;
import static io.slicewatch.cli.Terminal.millis;
import static io.slicewatch.cli.Terminal.styled;
import static io.slicewatch.cli.Terminal.text;

import io.slicewatch.cluster.control.OperatorReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Shows the cluster's status to a person, with what needs attention first. */
final class StatusText {
  private static final int USUAL_ROWS = 16;
  private static final int USUAL_MOVES = 5;

  private final JsonNode status;
  private final int maxRows;
  private final StringBuilder out = new StringBuilder();

  StatusText(JsonNode status, boolean all) {
    this.status = status;
    this.maxRows = all ? Integer.MAX_VALUE : USUAL_ROWS;
  }

  static boolean isOfDrainedNode(JsonNode status) {
    return status
        .path("waits")
        .findValuesAsString("reason")
        .contains(OperatorReply.NodeView.DRAINED);
  }

  String render() {
    if (isOfDrainedNode(status)) {
      return "Node %s has been drained from cluster %s, and no longer hears of it. Ask another node.%n"
          .formatted(text(status.path("node")), text(status.path("cluster")));
    }
    out.append("Cluster %s is %s.%n".formatted(text(status.path("cluster")), state()));
    out.append(
        "Sources %s, events accepted %s, live instances %s, lag %s.%n"
            .formatted(
                count(status.path("open_sources")),
                count(status.path("accepted")),
                count(status.path("instances")),
                millis(status.path("lag_ms"))));
    describeReleases();
    if (!status.path("partial").isEmpty()) {
      out.append(
          "These figures are partial: this node has not heard of all %s.%n"
              .formatted(text(status.path("partial"))));
    }
    list(
        "Blind rules",
        status.path("blindness").valueStream().map(StatusText::describeBlindness).toList());
    list("Waiting", status.path("waits").valueStream().map(StatusText::describeWait).toList());
    list("Warnings", status.path("warnings").valueStream().map(Terminal::text).toList());
    table(
        "nodes",
        "NODE ADDRESS STATE SHARDS INSTANCES MEMORY COLD_ROWS DISK CONNECTIONS",
        this::nodeRow);
    table("lanes", "LANE NODES SOURCES ACCEPTED LAG STORED BACKPRESSURE", StatusText::laneRow);
    table("shards", "SHARD POSITIONS NODE STATE INSTANCES MEMORY LAG", StatusText::shardRow);
    table("rules", "RULE MATCHES LAG INSTANCES STEPS/S BY_STATE BY_AGE_UP_TO", StatusText::ruleRow);
    if (status.path("rules").size() > maxRows) {
      list(
          "Dearest rules", status.path("dearest_rules").valueStream().map(Terminal::text).toList());
    }
    table("sources", SourcesCommand.HEADINGS, SourcesCommand::row);
    table(
        "hot_keys",
        "HOT_KEY EVENTS/S",
        key ->
            new String[] {
              text(key.path("parameter")) + "=" + text(key.path("key")),
              count(key.path("events_per_second"))
            });
    List<String> moves = status.path("moves").valueStream().map(Terminal::text).toList();
    list(
        "Latest moves",
        maxRows > USUAL_ROWS
            ? moves
            : moves.subList(Math.max(0, moves.size() - USUAL_MOVES), moves.size()));
    return out.toString();
  }

  private void describeReleases() {
    Map<String, List<String>> nodesByRelease = new TreeMap<>();
    for (JsonNode node : status.path("nodes")) {
      if (node.hasNonNull("release")) {
        nodesByRelease
            .computeIfAbsent(text(node.path("release")), _ -> new ArrayList<>())
            .add(text(node.path("id")));
      }
    }
    int level = status.path("level").asInt(0);
    if (nodesByRelease.size() == 1) {
      boolean canRise =
          status
              .path("nodes")
              .valueStream()
              .allMatch(node -> node.path("highest_level").asInt(0) > level);
      out.append(
          "Release %s, level %d.%s%n"
              .formatted(
                  String.join("", nodesByRelease.keySet()),
                  level,
                  canRise ? " To finish the upgrade: slicewatch upgrade finalize" : ""));
    } else if (!nodesByRelease.isEmpty()) {
      out.append("Level %d. The nodes run different releases:%n".formatted(level));
      nodesByRelease.forEach((release, nodes) ->
          out.append(
              "  %s on %s%n"
                  .formatted(
                      release,
                      nodes.size() > maxRows
                          ? nodes.size() + " nodes"
                          : String.join(", ", nodes))));
    }
  }

  private String state() {
    JsonNode blind = status.path("blind_rules");
    if (!status.path("ready").asBoolean()) {
      return styled("bold,red", "not ready")
          + ", as far as node "
          + text(status.path("node"))
          + " can tell";
    } else if (blind.isEmpty()) {
      return styled("bold,green", "ready");
    }
    return styled("bold,yellow", "partly blind")
        + ": it accepts events, but a silent source can hide violations of "
        + text(blind);
  }

  private static String describeBlindness(JsonNode blind) {
    return "%s is blind until %s (silent for %s)"
        .formatted(
            text(blind.path("rule")), text(blind.path("until")), millis(blind.path("silent_ms")));
  }

  static String describeWait(JsonNode wait) {
    return text(wait.path("reason"))
        + (wait.path("rules").isEmpty() ? "" : "\n    It holds up " + text(wait.path("rules")))
        + (wait.has("command")
            ? "\n    If that will not change: " + text(wait.path("command"))
            : "");
  }

  private void list(String title, List<String> lines) {
    if (!lines.isEmpty()) {
      out.append('\n').append(styled("bold", title)).append('\n');
      lines.stream().limit(maxRows).forEach(line -> out.append("  ").append(line).append('\n'));
      noteHidden(lines.size());
    }
  }

  private void table(String member, String headings, Function<JsonNode, String[]> row) {
    JsonNode items = status.path(member);
    if (!items.isEmpty()) {
      TextTable table = new TextTable().add(headings.split(" ", -1));
      items.valueStream().limit(maxRows).forEach(item -> table.add(row.apply(item)));
      out.append('\n').append(table.render(""));
      noteHidden(items.size());
    }
  }

  private void noteHidden(int rows) {
    if (rows > maxRows) {
      out.append("... and ").append(rows - maxRows).append(" more, which --all shows\n");
    }
  }

  private String[] nodeRow(JsonNode node) {
    String state = node.path("up").asBoolean() ? "up" : "DOWN";
    state += node.path("draining").asBoolean() ? ", draining" : "";
    state += node.hasNonNull("zone") ? ", in " + text(node.path("zone")) : "";
    if (node.path("voter").asBoolean()) {
      state += node.path("id").equals(status.path("leader")) ? ", leader" : ", voter";
    }
    return new String[] {
      text(node.path("id")),
      text(node.path("endpoint")),
      state,
      count(node.path("shards")),
      node.path("up").asBoolean() ? count(node.path("instances")) : "-",
      bytes(node.path("resident_bytes")),
      bytes(node.path("cold_bytes")),
      bytes(node.path("disk_used_bytes")),
      count(node.path("connections"))
    };
  }

  private static String[] laneRow(JsonNode lane) {
    return new String[] {
      text(lane.path("id")),
      text(lane.path("nodes")),
      count(lane.path("sources")),
      count(lane.path("accepted")),
      millis(lane.path("lag_ms")),
      bytes(lane.path("stored_bytes")),
      text(lane.path("pressure"))
    };
  }

  private static String[] shardRow(JsonNode shard) {
    String positions =
        text(shard.path("first")).substring(0, 10)
            + ".."
            + text(shard.path("last")).substring(0, 10);
    boolean answered = !List.of("not answering", "busy").contains(shard.path("phase").asString());
    return new String[] {
      text(shard.path("id")),
      positions,
      text(shard.path("node")),
      text(shard.path("phase")),
      answered ? count(shard.path("instances")) : "-",
      answered ? bytes(shard.path("instance_bytes")) : "-",
      millis(shard.path("lag_ms"))
    };
  }

  private static String sievedShare(JsonNode rule) {
    double sieved = rule.path("sieved_matches").asDouble(0);
    return sieved == 0
        ? ""
        : " (%.1f%% sieved)"
            .formatted(Math.min(100, 100 * sieved / rule.path("matches").asDouble()));
  }

  private static String[] ruleRow(JsonNode rule) {
    return new String[] {
      text(rule.path("name")) + (rule.path("shadow").asBoolean() ? " (shadow)" : ""),
      count(rule.path("matches")) + sievedShare(rule),
      rule.has("suspended") ? "suspended" : millis(rule.path("lag_ms")),
      count(rule.path("instances")) + (rule.path("partial").asBoolean() ? " or more" : ""),
      count(rule.path("steps_per_second")),
      counts(rule.path("instances_by_state")),
      counts(rule.path("instances_by_age"))
    };
  }

  private static String counts(JsonNode byName) {
    return byName
        .propertyStream()
        .filter(entry -> entry.getValue().asLong() > 0)
        .map(entry -> Terminal.safe(entry.getKey()) + "=" + count(entry.getValue()))
        .collect(Collectors.joining(" "));
  }
}
