package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.Poster;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@code POST /v1/events}, which say who sends the events.
 *
 * @param incarnation given exactly when the client numbers its events
 * @param key the {@code Idempotency-Key} of a post that is not numbered
 * @param ownTimes null unless the source gives promises
 * @param batching null unless events may have times without a promise
 * @param onArrival whether the events count as happening when they arrive, however late that is
 * @param types the types that a source with its own times emits, or null for all
 * @param waitedNs how long its client has kept the first of the events, if they have no times
 */
record PostOptions(
    @Nullable String source,
    @Nullable String incarnation,
    long sequence,
    @Nullable String key,
    Post.@Nullable OwnTimes ownTimes,
    Post.@Nullable Batching batching,
    boolean onArrival,
    @Nullable List<String> types,
    long waitedNs) {
  private static final List<String> NAMES =
      List.of(
          "source",
          "incarnation",
          "sequence",
          "promise",
          "close",
          "max_delay_ms",
          "error_ms",
          "on_arrival",
          "waited_ms",
          "types");
  private static final long DEFAULT_ERROR_MS = Protocol.DEFAULT_OWN_ERROR_NS / 1_000_000;
  private static final long MAX_ERROR_MS = 86_400_000;

  /** Leaves 40 bits, which tell bodies apart and are still a short sequence number. */
  private static final int BODY_HASH_SHIFT = 24;

  static PostOptions of(Call call) {
    call.allowOnly(NAMES);
    String source = call.parameter("source");
    String incarnation = call.parameter("incarnation");
    String types = call.parameter("types");
    boolean numbered = call.parameter("sequence") != null;
    require(
        source == null || source.getBytes(UTF_8).length <= Protocol.MAX_NAME_BYTES,
        "source is over " + Protocol.MAX_NAME_BYTES + " bytes");
    require(
        numbered == (incarnation != null) && (!numbered || source != null),
        "sequence goes with source and incarnation, which is any text that is new each time that the numbering starts again");
    String close = Objects.requireNonNullElse(call.parameter("close"), "false");
    require(
        List.of("true", "false", "pause").contains(close), "close must be true, false or pause");
    boolean closes = close.equals("true");
    boolean pauses = close.equals("pause");
    long promiseNs =
        Objects.requireNonNullElse(AnswerText.timeOf(call, "promise"), pauses ? 0 : Post.ABSENT);
    boolean ownTimes = closes || promiseNs != Post.ABSENT;
    // With on_arrival nothing waits for the post, and no delay makes a gap. It is off because a
    // delay could then make a false violation. Use it when the events really do happen as the
    // cluster takes them, as in a test. See journal/http-events.md.
    boolean onArrival = flag(call, "on_arrival");
    long errorNs = MILLISECONDS.toNanos(call.number("error_ms", DEFAULT_ERROR_MS, MAX_ERROR_MS));
    // A key or numbers make a retry count once. They are off because only the client can give them,
    // and the lane must remember each. Use one of them in any client that retries. See
    // journal/http-events.md.
    String key = call.headers().get("Idempotency-Key");
    require(numbered || !ownTimes, "promise and close go with source, incarnation and sequence");
    boolean isBatched = call.parameter("max_delay_ms") != null;
    boolean isTimed = ownTimes || isBatched;
    require(!isBatched || !ownTimes, "max_delay_ms is for a post without promise or close");
    require(
        !isBatched || errorNs <= Protocol.MAX_ERROR_NS,
        "with max_delay_ms, error_ms is at most 1000");
    require(types == null || isTimed, "types goes with max_delay_ms, promise or close");
    require(
        call.parameter("error_ms") == null || isTimed,
        "error_ms goes with max_delay_ms, promise or close");
    require(!onArrival || !isTimed, "on_arrival is for events without times");
    long waitedMs = call.number("waited_ms", 0, Long.MAX_VALUE);
    require(
        waitedMs <= Poster.MAX_WAIT_MS,
        "waited_ms is how long ago the first event happened, and is at most a day ("
            + Poster.MAX_WAIT_MS
            + ")");
    require(
        waitedMs == 0 || !(isTimed || onArrival),
        "waited_ms is for events that are dated by their post, so it does not go with max_delay_ms,"
            + " promise, close or on_arrival");
    require(key == null || !key.isBlank(), "Idempotency-Key is empty");
    List<String> listed = types == null ? null : List.of(types.split(",", -1));
    return new PostOptions(
        source,
        incarnation,
        call.number("sequence", 0, Long.MAX_VALUE / 2),
        numbered ? null : key,
        ownTimes ? new Post.OwnTimes(errorNs, promiseNs, closes, listed, pauses) : null,
        isBatched ? batching(call.number("max_delay_ms", 0, Post.MAX_DELAY_MS), errorNs) : null,
        onArrival,
        listed,
        MILLISECONDS.toNanos(waitedMs));
  }

  /** What is left of parameters that are wrong. */
  static PostOptions ofRefused(Call call) {
    String source = call.parameter("source");
    boolean fits = source != null && source.getBytes(UTF_8).length <= Protocol.MAX_NAME_BYTES;
    boolean isTimed = call.parameter("max_delay_ms") != null || call.parameter("error_ms") != null;
    long errorMs = numberOr(call, "error_ms", DEFAULT_ERROR_MS, MAX_ERROR_MS);
    long delayMs = numberOr(call, "max_delay_ms", 0, Post.MAX_DELAY_MS);
    Post.Batching batching = isTimed ? batching(delayMs, MILLISECONDS.toNanos(errorMs)) : null;
    // A wait that is refused says nothing of when the events happened.
    long waitedMs = numberOr(call, "waited_ms", 0, Long.MAX_VALUE);
    long waitedNs = waitedMs > Poster.MAX_WAIT_MS ? 0 : MILLISECONDS.toNanos(waitedMs);
    return new PostOptions(
        fits ? source : null, null, 0, null, null, batching, false, null, waitedNs);
  }

  /** A number that is too large counts as the most, and any other wrong one as absent. */
  private static long numberOr(Call call, String name, long absent, long most) {
    try {
      return Math.min(most, call.number(name, absent, Long.MAX_VALUE));
    } catch (HttpFailure wrongToo) {
      return absent;
    }
  }

  /** Nothing orders two posts' events that have one time, so even exact times must race then. */
  private static Post.Batching batching(long maxDelayMs, long errorNs) {
    return new Post.Batching(MILLISECONDS.toNanos(maxDelayMs), Math.max(1, errorNs));
  }

  /** Whether a retry is known for one, by its numbers or its key. */
  boolean isSafeToRetry() {
    return incarnation != null || key != null;
  }

  /** Whether the sender says that it may hold an event for a while. */
  boolean holdsEvents() {
    return batching != null && batching.maxDelayNs() > 0;
  }

  /** Whether the sender batches events and does no more, so that it may not read answers. */
  boolean mayBeShipped() {
    return batching != null && !isSafeToRetry();
  }

  /** For records that are left out of a post, which must not pass for an earlier try of it. */
  PostOptions withoutKey() {
    return new PostOptions(
        source, incarnation, sequence, null, ownTimes, batching, onArrival, types, waitedNs);
  }

  /** Numbers a body's events as these options say. */
  Post toPost(PostLines events, byte[] body) {
    List<Post.Part> parts = new ArrayList<>();
    if (incarnation != null) {
      String name = requireNonNull(source);
      List<Post.Line> lines = events.linesBySource().getOrDefault(name, List.of());
      long hash = Post.hash(incarnation + "/" + (ownTimes != null));
      parts.add(new Post.Part(name, Post.Numbering.CLIENT, hash, sequence, ownTimes, lines));
    } else {
      Map<String, List<Post.Line>> linesBySource =
          events.linesBySource().isEmpty() ? Map.of("", List.of()) : events.linesBySource();
      String firstSource = linesBySource.keySet().iterator().next();
      Post.Numbering numbering = key == null ? Post.Numbering.NODE : Post.Numbering.KEY;
      long hash = key == null ? 0 : Post.hash(key + "\n" + firstSource);
      long first =
          key == null ? 0 : Hashing.komihash5_0().hashBytesToLong(body) >>> BODY_HASH_SHIFT;
      linesBySource.forEach(
          (name, lines) -> parts.add(new Post.Part(name, numbering, hash, first, null, lines)));
    }
    return new Post(events.schemas(), parts, events.values(), null).with(batching);
  }

  private static boolean flag(Call call, String name) {
    String text = Objects.requireNonNullElse(call.parameter(name), "false");
    require(text.equals("true") || text.equals("false"), name + " must be true or false");
    return text.equals("true");
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw HttpFailure.badRequest(message);
    }
  }
}
