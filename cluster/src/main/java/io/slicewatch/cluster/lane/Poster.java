package io.slicewatch.cluster.lane;

import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.List;

/**
 * What is known of the client of a post without times. A client's own delay is no trouble of the
 * cluster's, so it puts only that client's events in doubt.
 *
 * @param waitedNs how long before the post's arrival the client says that its first event happened
 * @param types those that its token allows, or none for all
 */
public record Poster(long waitedNs, List<String> types) {
  /** A client that states no wait, and may send any type. */
  public static final Poster PLAIN = new Poster(0, List.of());

  /** A longer wait is taken for a mistake, such as a time of day. */
  public static final long MAX_WAIT_MS = Duration.ofDays(1).toMillis();

  /** Whether the wait is too long for an error bound, and so must be a gap. */
  boolean waitedLong() {
    return waitedNs >= Protocol.MAX_ERROR_NS;
  }

  /** The same post, as if it may have arrived at any time since its first event happened. */
  Post backdate(Post post) {
    Post.Arrival arrival = post.arrival();
    return arrival == null || waitedNs == 0
        ? post
        : post.with(
            post.parts(),
            new Post.Arrival(arrival.earliestNs() - waitedNs, arrival.readNs(), arrival.errorNs()));
  }
}
