package io.slicewatch.server.http;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Ends a request with an error status, and a body whose {@code error} says why. */
public final class HttpFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final transient Map<String, Object> details;
  private int retryAfterSeconds = 1;

  public HttpFailure(int status, String message) {
    this(status, message, Map.of());
  }

  /** A failure whose body has more members. */
  public HttpFailure(int status, String message, Map<String, Object> details) {
    super(message, null, false, false);
    this.status = status;
    this.details = details;
  }

  public static HttpFailure badRequest(String message) {
    return new HttpFailure(400, message);
  }

  /** The node cannot answer now. The same request may work later, or on another node. */
  public static HttpFailure unavailable(String message) {
    return new HttpFailure(503, message);
  }

  /** Only another node can answer, so the client gains nothing by waiting. */
  public static HttpFailure elsewhere(String message) {
    HttpFailure failure = unavailable(message);
    failure.retryAfterSeconds = 0;
    return failure;
  }

  int status() {
    return status;
  }

  public Answer answer() {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("error", String.valueOf(getMessage()));
    body.putAll(new TreeMap<>(details));
    Answer answer = Answer.json(status, body);
    return switch (status) {
      case 429, 503 -> answer.with("Retry-After", retryAfterSeconds);
      case 401 -> answer.with("WWW-Authenticate", "Bearer");
      default -> answer;
    };
  }
}
