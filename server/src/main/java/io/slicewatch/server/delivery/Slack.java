package io.slicewatch.server.delivery;

import io.slicewatch.engine.Verdict;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.http.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Posts each notification as one message to a Slack incoming webhook.
 *
 * <p>Keys and messages come from events. They are sent only as plain text, so that none can mention
 * a channel or pose as a link.
 */
final class Slack implements Receiver {
  // Slack takes 50 blocks, of 3,000 characters each. A person reads far less.
  private static final int MOST_RULES = 8;
  private static final int MOST_LINES = 5;
  private static final int LINE_CHARS = 200;
  private static final int BLOCK_CHARS = 3000;

  private static final Map<Integer, String> ADVICE =
      Map.of(
          403, "The workspace forbids this post, or the URL is wrong",
          404, "The channel or the webhook does not exist",
          410, "The channel is archived");

  private final String console;
  private final JsonPoster poster;

  /** Slack takes a message a second, but a channel with as many is of no use. */
  private final CallBudget budget = new CallBudget(10, Duration.ofSeconds(5), System.nanoTime());

  /** The troubles that the channel has last heard of, from this node or another. */
  private List<String> toldTroubles = List.of();

  /** Whether this node has told those. Another may have died before it did. */
  private boolean hasTold = true;

  Slack(Destination destination, String console) {
    this.console = console;
    this.poster = new JsonPoster(destination, destination.urls());
  }

  @Override
  public void send(Notification notification) throws PostFailure, InterruptedException {
    Subject subject = notification.subject();
    if (subject == Subject.UNDELIVERED) {
      postList(
          "Slicewatch could not deliver some verdicts here",
          notification.losses().stream().map(Notification.Loss::summary).toList());
      return;
    }
    List<Notification.Group> groups = notification.groups();
    List<Object> blocks = new ArrayList<>();
    for (Notification.Group group : groups.subList(0, Math.min(MOST_RULES, groups.size()))) {
      blocks.add(heading(notification, group));
      blocks.add(lines(group.verdicts().stream().map(AlertText::line).toList(), group.count()));
    }
    if (groups.size() > MOST_RULES) {
      List<Notification.Group> rest = groups.subList(MOST_RULES, groups.size());
      blocks.add(plain("In " + rest.size() + " more rules: " + counts(subject, rest)));
    }
    post(counts(subject, groups), blocks);
  }

  private static String counts(Subject subject, List<Notification.Group> groups) {
    return groups.stream()
        .map(group -> AlertText.counted(subject, group.count(), group.rule().name()))
        .collect(Collectors.joining(", "));
  }

  private Object heading(Notification notification, Notification.Group group) {
    Verdict.Rule rule = group.rule();
    String page =
        group.count() == 1
            ? AlertText.pageOf(group.verdicts().getFirst(), notification.from())
            : AlertText.pageOf(rule);
    String title = AlertText.counted(notification.subject(), group.count(), rule.name());
    String text = "*" + link(AlertText.link(console, page), title) + "*";
    if (rule.runbook().matches("https?://[^\\s|]{1,400}")) {
      text += "  " + link(rule.runbook(), "Runbook");
    }
    return section(Map.of("type", "mrkdwn", "text", text, "verbatim", true));
  }

  private static String link(String url, String title) {
    return "<" + escape(url) + "|" + escape(title) + ">";
  }

  /** The first few of some lines, which stand for a number of things. */
  private static Object lines(List<String> lines, long count) {
    List<String> shown =
        lines.stream().limit(MOST_LINES).map(line -> AlertText.cut(line, LINE_CHARS)).toList();
    String rest = count > shown.size() ? "\nand " + (count - shown.size()) + " more" : "";
    return plain(String.join("\n", shown) + rest);
  }

  private static Object plain(String text) {
    return section(Map.of("type", "plain_text", "text", fitted(text), "emoji", false));
  }

  private static Object section(Map<String, Object> text) {
    return Map.of("type", "section", "text", text);
  }

  /** Escaped, and neither too long nor blank, which Slack refuses too. */
  private static String fitted(String text) {
    String escaped = escape(text.isBlank() ? "-" : text);
    return AlertText.cut(escaped, BLOCK_CHARS).replaceFirst("&\\w{0,3}…$", "…");
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  @Override
  public void send(List<Trouble> troubles) throws PostFailure, InterruptedException {
    List<String> ids = troubles.stream().map(Trouble::id).toList();
    if (!ids.equals(toldTroubles) || (!hasTold && !ids.isEmpty())) {
      postList(
          ids.isEmpty() ? "Slicewatch has no troubles any more" : "Slicewatch has troubles",
          troubles.stream().map(Trouble::summary).toList());
    }
    toldTroubles = ids;
    hasTold = true;
  }

  @Override
  public void othersTellTroubles(List<Trouble> present) {
    toldTroubles = present.stream().map(Trouble::id).toList();
    hasTold = false;
  }

  @Override
  public void test() throws PostFailure, InterruptedException {
    postList(AlertText.TEST, List.of());
  }

  private void postList(String title, List<String> lines) throws PostFailure, InterruptedException {
    String heading = "*" + link(AlertText.link(console, "cluster"), title) + "*";
    List<Object> blocks = new ArrayList<>();
    blocks.add(section(Map.of("type", "mrkdwn", "text", heading, "verbatim", true)));
    if (!lines.isEmpty()) {
      blocks.add(lines(lines, lines.size()));
    }
    post(title, blocks);
  }

  /** The summary is what a phone shows. */
  private void post(String summary, List<Object> blocks) throws PostFailure, InterruptedException {
    budget.awaitTurn();
    Map<String, Object> message =
        Map.of("text", fitted(summary), "mrkdwn", false, "unfurl_links", false, "blocks", blocks);
    try {
      poster.post(Map.of(), Answer.JSON.writeValueAsBytes(message));
    } catch (PostFailure failure) {
      throw failure.explainedBy(ADVICE);
    }
  }
}
