package io.slicewatch.server.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Estimates, from above, how much heap a call takes while it runs. */
final class CallCosts {
  /** A parked virtual thread, and the call's own objects. */
  private static final int CALL_BYTES = 6 << 10;

  /** A body is copied to be scanned, decoded, encoded for another node, and queued for it. */
  private static final int BYTES_PER_BODY_BYTE = 6;

  /** A JSON object becomes an event, which has a few objects of its own and a form to be sent. */
  private static final int BYTES_PER_OBJECT = 300;

  /** An answer is first messages from actors, then records, then text, and then bytes. */
  private static final int BYTES_PER_ANSWER_BYTE = 8;

  private static final long LEAST_FOR_AN_ANSWER = 512 << 10;

  private final Map<Route, Long> recentAnswerBytes = new ConcurrentHashMap<>();

  /** What a request costs once its body has been parsed. */
  static long ofRequest(byte[] body) {
    long objects = 0;
    for (byte character : body) {
      objects += character == '{' ? 1 : 0;
    }
    // Braces inside strings are counted too, but no event is shorter than this.
    objects = Math.min(objects, body.length / "{\"event\":\"a\"}".length());
    return CALL_BYTES + (long) BYTES_PER_BODY_BYTE * body.length + BYTES_PER_OBJECT * objects;
  }

  /** What making a route's answer costs, judged by its recent ones. */
  long ofAnswer(Route route) {
    return Math.max(
        LEAST_FOR_AN_ANSWER, BYTES_PER_ANSWER_BYTE * recentAnswerBytes.getOrDefault(route, 0L));
  }

  /** A large answer is remembered at once, and forgotten slowly. */
  void answered(Route route, Answer answer) {
    recentAnswerBytes.merge(
        route, (long) answer.body().length, (before, now) -> Math.max(now, before - before / 16));
  }
}
