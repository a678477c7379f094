package io.slicewatch.traces;

/** A trace that cannot be read. The message names the line, the cause and the fix. */
public final class TraceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long line;
  private final String field;
  private final String problem;

  /** Makes an error at a line, counted from 1, and in a field, or none if that is empty. */
  public TraceException(long line, String field, String problem) {
    super("line " + line + ": " + (field.isEmpty() ? "" : "field '" + field + "' ") + problem);
    this.line = line;
    this.field = field;
    this.problem = problem;
  }

  /** An error in the first line of a piece of the input, to be {@linkplain #movedBy moved}. */
  TraceException(String problem) {
    this(1, "", problem);
  }

  TraceException movedBy(long lines) {
    return new TraceException(line + lines, field, problem);
  }

  public long line() {
    return line;
  }

  /** The field or reserved member that is wrong, or empty if the line as a whole is. */
  public String field() {
    return field;
  }
}
