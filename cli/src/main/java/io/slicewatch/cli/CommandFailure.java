package io.slicewatch.cli;

/** Ends a command with a message on standard error, and no stack trace. */
final class CommandFailure extends RuntimeException {
  static final int BAD_INPUT = 2;
  static final int UNFINISHED = 3;
  private static final long serialVersionUID = 1;

  private final int exitStatus;
  private int httpStatus;

  private CommandFailure(int exitStatus, String message) {
    super(message);
    this.exitStatus = exitStatus;
  }

  /** The user's input or usage is wrong. */
  static CommandFailure badInput(String message) {
    return new CommandFailure(BAD_INPUT, message);
  }

  /** A node has refused a request. */
  static CommandFailure refused(int httpStatus, String message) {
    CommandFailure failure = badInput(message);
    failure.httpStatus = httpStatus;
    return failure;
  }

  boolean isTooLarge() {
    return httpStatus == 413;
  }

  boolean isNotFound() {
    return httpStatus == 404;
  }

  static CommandFailure olderRelease() {
    return unfinished("the node that answered is of an older release than this command");
  }

  /** The command could not finish. */
  static CommandFailure unfinished(String message) {
    return new CommandFailure(UNFINISHED, message);
  }

  int exitStatus() {
    return exitStatus;
  }
}
