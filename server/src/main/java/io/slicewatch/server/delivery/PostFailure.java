package io.slicewatch.server.delivery;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/** A request that no URL of a destination accepted. Its message holds no secret. */
final class PostFailure extends IOException {
  /** No connection could be made, so the request's content played no part. */
  static final int UNREACHABLE = 0;

  /** The connection broke, or the answer did not come in time. */
  static final int NO_ANSWER = 1;

  /** These are about the caller, the address or the moment, whatever the request holds. */
  private static final Set<Integer> NOT_ABOUT_CONTENT =
      Set.of(401, 402, 403, 404, 405, 407, 408, 410, 421, 423, 424, 425, 426, 429);

  private static final long serialVersionUID = 1;

  /** An HTTP status, or one of the constants. */
  final int status;

  /** How long the receiver asked to be left alone. */
  final Duration retryAfter;

  PostFailure(String message, int status) {
    this(message, status, Duration.ZERO);
  }

  PostFailure(String message, int status, Duration retryAfter) {
    super(message);
    this.status = status;
    this.retryAfter = retryAfter;
  }

  /** The same, with what a service means by its status, if that is given. */
  PostFailure explainedBy(Map<Integer, String> meanings) {
    String meaning = meanings.get(status);
    return meaning == null ? this : new PostFailure(getMessage() + ". " + meaning, status);
  }

  /** Whether the receiver blames the request, so that the same one is unlikely to pass later. */
  boolean isRefusal() {
    return status / 100 == 4 && status != 408 && status != 429;
  }

  /** The same, or an error in the receiver's own code, which one verdict may cause every time. */
  boolean mayRecurForThisBody() {
    return isRefusal() || status == 500;
  }

  /**
   * For how many tries in a row the answer is taken for a limit on calls, whatever they hold. Some
   * proxies give a 503 for that.
   */
  int triesWhileBusy() {
    return switch (status) {
      case 429 -> 12;
      case 503 -> 4;
      default -> 0;
    };
  }

  /** Whether it may be the verdicts that the receiver refuses. */
  boolean blamesContent() {
    return status / 100 == 4 && !NOT_ABOUT_CONTENT.contains(status);
  }
}
