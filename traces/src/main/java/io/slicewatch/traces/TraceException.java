package io.slicewatch.traces;

/** A trace that cannot be read. The message names the line, the cause and the fix. */
public final class TraceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long line;
  private final String field;
  private final String problem;
  private final boolean needsOption;

  /** Makes an error at a line, counted from 1, and in a field, or none if that is empty. */
  public TraceException(long line, String field, String problem) {
    this(line, field, problem, false);
  }

  private TraceException(long line, String field, String problem, boolean needsOption) {
    super("line " + line + ": " + (field.isEmpty() ? "" : "field '" + field + "' ") + problem);
    this.line = line;
    this.field = field;
    this.problem = problem;
    this.needsOption = needsOption;
  }

  /** An error in the first line of a piece of the input, to be {@linkplain #movedBy moved}. */
  TraceException(String problem) {
    this(1, "", problem);
  }

  /** A member of someone else's JSON has the name that has a meaning in Slicewatch's own. */
  static TraceException undecided(Meaning meaning) {
    String problem =
        "may be ordinary data. %s, and otherwise %s %s"
            .formatted(meaning.advice(meaning.usualName), meaning.option(), TraceOptions.NO_COLUMN);
    return new TraceException(1, meaning.usualName, problem, true);
  }

  TraceException movedBy(long lines) {
    return new TraceException(line + lines, field, problem, needsOption);
  }

  /** Whether the line may be right, and can be read once an option says how. */
  public boolean needsOption() {
    return needsOption;
  }

  public long line() {
    return line;
  }

  /** The field or reserved member that is wrong, or empty if the line as a whole is. */
  public String field() {
    return field;
  }
}
