package io.slicewatch.server.http;

import io.slicewatch.server.security.Role;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Estimates, from above, how much heap a call takes while it runs. */
final class CallCosts {
  /** A parked virtual thread, and the call's own objects. */
  private static final int CALL_BYTES = 6 << 10;

  /** A body is copied to be scanned, decoded, encoded for another node, and queued for it. */
  private static final int BYTES_PER_BODY_BYTE = 6;

  /** An event has a few objects of its own, and a form in which it is sent. */
  private static final int BYTES_PER_EVENT = 300;

  private static final String SHORTEST_EVENT = "{\"event\":\"a\"}";

  // Compiling keeps every token, and a tree and a program for every rule and state.
  private static final int BYTES_PER_TOKEN = 100;
  private static final int BYTES_PER_BLOCK = 2500;

  /** An answer is first messages from actors, then records, then text, and then bytes. */
  private static final int BYTES_PER_ANSWER_BYTE = 8;

  private static final long LEAST_FOR_AN_ANSWER = 512 << 10;

  private final Map<HttpRoute, Long> recentAnswerBytes = new ConcurrentHashMap<>();

  /** What a request costs once its body has been parsed. */
  static long ofRequest(HttpRoute route, byte[] body) {
    long parsedBytes = route.role() == Role.EMIT ? ofEvents(body) : ofRuleText(body);
    return CALL_BYTES + (long) BYTES_PER_BODY_BYTE * body.length + parsedBytes;
  }

  /** Braces inside strings are counted too, but there cannot be more events than fit. */
  private static long ofEvents(byte[] body) {
    return BYTES_PER_EVENT * Math.min(braces(body), body.length / SHORTEST_EVENT.length());
  }

  /** No other body costs as much for its size as rules do, so all are charged as rules. */
  private static long ofRuleText(byte[] body) {
    long tokens = 0;
    boolean inWord = false;
    for (byte character : body) {
      boolean isWord = character < 0 || character == '_' || Character.isLetterOrDigit(character);
      tokens += character != ' ' && !(isWord && inWord) ? 1 : 0;
      inWord = isWord;
    }
    return BYTES_PER_TOKEN * tokens + BYTES_PER_BLOCK * braces(body);
  }

  private static long braces(byte[] body) {
    long count = 0;
    for (byte character : body) {
      count += character == '{' ? 1 : 0;
    }
    return count;
  }

  /** What making a route's answer costs, judged by its recent ones. */
  long ofAnswer(HttpRoute route) {
    return Math.max(
        LEAST_FOR_AN_ANSWER, BYTES_PER_ANSWER_BYTE * recentAnswerBytes.getOrDefault(route, 0L));
  }

  /** A large answer is remembered at once, and forgotten slowly. */
  void answered(HttpRoute route, Answer answer) {
    recentAnswerBytes.merge(
        route, (long) answer.body().length, (before, now) -> Math.max(now, before - before / 16));
  }
}
