package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.runtime.MessageCodec;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.server.process.Threads;
import java.util.Map;
import java.util.Set;

/**
 * Reads a made-up post, and sends it nowhere. Nobody waits for a type's first post, so it has 0.3 s
 * to reach its lane, and on a busy host loading the classes on its way takes that long.
 */
public final class PostWarmUp {
  private static final String RULES =
      """
      event order(id: key, amount: int)
      rule once per id { expect order at most once }
      """;
  private static final byte[] BODY =
      "{\"event\":\"order\",\"id\":\"a\",\"amount\":1}".getBytes(UTF_8);

  private PostWarmUp() {}

  public static void startInBackground() {
    Threads.background("post-warm-up").newThread(PostWarmUp::run).start();
  }

  /** Gives the message as a lane would get it. */
  static Message run() {
    Change change = new Change(1, Map.of("all", RULES), true, 0, Set.of(), true);
    Readings rules = new Readings(Program.of(RuleSet.compile(RULES)), change, 0);
    PostOptions options = new PostOptions(null, null, 0, null, null, null, false, null, 0);
    PostedEvents events =
        new PostedEvents(
            BODY,
            rules.posted.untimedAt(rules.untimedNs(0)),
            options,
            BODY.length,
            () -> new RefusedBody(rules.posted, null, _ -> true));
    Post post = options.toPost(events, BODY);
    Message forward = new PostDesk.Forward(0, post, false, 1);
    return requireNonNull(MessageCodec.decode(MessageCodec.encode(forward)));
  }
}
