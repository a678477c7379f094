package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.traces.Times;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.wire.Protocol;
import java.time.DateTimeException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@code POST /v1/events}, which say who sends the events.
 *
 * @param incarnation given exactly when the client numbers its events
 * @param onArrival whether the events count as happening when they arrive, however late that is
 * @param types the types that a source with its own times emits, or null for all
 */
record PostOptions(
    @Nullable String source,
    @Nullable String incarnation,
    long sequence,
    long promiseNs,
    boolean closes,
    boolean onArrival,
    @Nullable List<String> types) {
  private static final List<String> NAMES =
      List.of("source", "incarnation", "sequence", "promise", "close", "on_arrival", "types");

  static PostOptions of(Call call) {
    for (String name : call.query().keySet()) {
      require(
          NAMES.contains(name), "there is no parameter " + name + "; the parameters are " + NAMES);
    }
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
    PostOptions options =
        new PostOptions(
            source,
            incarnation,
            call.number("sequence", 0, Long.MAX_VALUE / 2),
            promiseNs(call.parameter("promise")),
            flag(call, "close"),
            flag(call, "on_arrival"),
            types == null ? null : List.of(types.split(",", -1)));
    require(
        numbered || !options.ownTimes(),
        "promise and close go with source, incarnation and sequence");
    require(types == null || options.ownTimes(), "types goes with promise or close");
    require(!options.onArrival || !options.ownTimes(), "on_arrival is for events without times");
    return options;
  }

  boolean ownTimes() {
    return closes || promiseNs != Post.ABSENT;
  }

  boolean mayBeDelayed() {
    return !ownTimes() && !onArrival;
  }

  private static boolean flag(Call call, String name) {
    String text = Objects.requireNonNullElse(call.parameter(name), "false");
    require(text.matches("true|false"), name + " must be true or false");
    return text.equals("true");
  }

  private static long promiseNs(@Nullable String text) {
    try {
      // An unescaped + in an offset arrives as a space.
      return text == null
          ? Post.ABSENT
          : new Times(TraceOptions.DEFAULT)
              .parse(text.replaceFirst("(:\\d\\d(\\.\\d+)?) (\\d\\d:?\\d\\d)$", "$1+$3"));
    } catch (DateTimeException e) {
      throw HttpFailure.badRequest("promise is '" + text + "', " + e.getMessage());
    }
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw HttpFailure.badRequest(message);
    }
  }
}
