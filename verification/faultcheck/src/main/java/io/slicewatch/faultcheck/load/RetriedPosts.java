package io.slicewatch.faultcheck.load;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.faultcheck.history.Entry;
import java.util.List;

/** One source's requests, which are safe to repeat. Every try goes into the history. */
final class RetriedPosts {
  /** Which node gets the next try. */
  enum Choice {
    RANDOM,
    /** The same, and each request has an {@code Idempotency-Key} in place of numbers. */
    RANDOM_WITH_KEYS,
    /** The one that answered last, or else the next: a delay is then never the client's own. */
    STICKY
  }

  private final RunContext run;
  private final String source;
  private final Choice choice;
  private int turn;
  private long requests;
  private long sequence;

  RetriedPosts(RunContext run, String source, Choice choice) {
    this.run = run;
    this.source = source;
    this.choice = choice;
    turn = Math.floorMod(source.hashCode(), run.api.nodes().size());
  }

  /**
   * Posts until the events are accepted, every third request twice, and returns their tag.
   *
   * @param parameters more of the query, each starting with {@code &}
   */
  long post(List<String> lines, String parameters) throws InterruptedException {
    String path =
        choice == Choice.RANDOM_WITH_KEYS
            ? "/v1/events?source=" + source
            : "/v1/events?source=%s&incarnation=one&sequence=%d".formatted(source, sequence);
    ClusterApi.Answer answer = insist(path + parameters, lines, false);
    if (requests++ % 3 == 0) {
      answer = insist(path + parameters, lines, true);
    }
    sequence += lines.size();
    return CausalTag.parse(answer.json().path("tag").asString());
  }

  private ClusterApi.Answer insist(String path, List<String> lines, boolean again)
      throws InterruptedException {
    String[] headers =
        choice == Choice.RANDOM_WITH_KEYS
            ? new String[] {"Idempotency-Key", source + "-" + sequence}
            : new String[0];
    long sentMs = System.currentTimeMillis();
    while (true) {
      List<String> nodes = run.api.nodes();
      String node = choice == Choice.STICKY ? nodes.get(turn % nodes.size()) : run.api.anyNode();
      ClusterApi.Answer answer =
          run.api.send(node, "POST", path, String.join("\n", lines), headers);
      long retryAfterSeconds = answer.headers().firstValueAsLong("Retry-After").orElse(-1);
      run.history.add(
          new Entry.Posted(
              sentMs,
              System.currentTimeMillis(),
              lines.size(),
              again,
              answer.status(),
              retryAfterSeconds >= 0,
              answer.body()));
      if (answer.status() == 200 || answer.status() == 422) {
        return answer;
      }
      turn = (turn + 1) % nodes.size();
      Thread.sleep(choice == Choice.STICKY ? Math.max(20, 1000 * retryAfterSeconds) : 200);
    }
  }
}
