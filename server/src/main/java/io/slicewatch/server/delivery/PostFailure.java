package io.slicewatch.server.delivery;

import java.io.IOException;

/** A request that no URL of a destination accepted. Its message holds no secret. */
final class PostFailure extends IOException {
  /** No connection could be made, so the request's content played no part. */
  static final int UNREACHABLE = 0;

  /** The connection broke, or the answer did not come in time. */
  static final int NO_ANSWER = 1;

  private static final long serialVersionUID = 1;

  /** An HTTP status, or one of the constants. */
  final int status;

  PostFailure(String message, int status) {
    super(message);
    this.status = status;
  }

  /** Whether the receiver blames the request, so that the same one is unlikely to pass later. */
  boolean isRefusal() {
    return status / 100 == 4 && status != 408 && status != 429;
  }
}
