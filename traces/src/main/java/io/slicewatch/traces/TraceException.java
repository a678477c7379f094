package io.slicewatch.traces;

/** A trace that cannot be read. The message names the line, the cause and the fix. */
public final class TraceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long line;
  private final String field;
  private final String problem;
  private final boolean needsOption;

  /** Whether the line is counted from the start of the input, and not of a piece of it. */
  private final boolean isPlaced;

  /** Makes an error at a line, counted from 1, and in a field, or none if that is empty. */
  public TraceException(long line, String field, String problem) {
    this(line, field, problem, false, false);
  }

  private TraceException(
      long line, String field, String problem, boolean needsOption, boolean isPlaced) {
    // A feed may have one for every record, so it has no stack trace.
    super(
        "line " + line + ": " + (field.isEmpty() ? "" : "field '" + field + "' ") + problem,
        null,
        true,
        false);
    this.line = line;
    this.field = field;
    this.problem = problem;
    this.needsOption = needsOption;
    this.isPlaced = isPlaced;
  }

  /** An error in the first line of a piece of the input, to be {@linkplain #movedBy moved}. */
  TraceException(String problem) {
    this(1, "", problem);
  }

  /** A member of someone else's JSON has the name that has a meaning in Slicewatch's own. */
  static TraceException undecided(MemberMeaning meaning) {
    String problem =
        "may be ordinary data. %s, and otherwise %s %s"
            .formatted(meaning.advice(meaning.usualName), meaning.option(), TraceOptions.NO_COLUMN);
    return new TraceException(1, meaning.usualName, problem, true, false);
  }

  /** An error at a line that is counted from the start of the input. */
  static TraceException inWholeInput(long line, String problem) {
    return new TraceException(line, "", problem, false, true);
  }

  /** The same error, of a text that has this many lines before it. */
  public TraceException movedBy(long lines) {
    return isPlaced ? this : new TraceException(line + lines, field, problem, needsOption, false);
  }

  /** The same error, with the index of the array's item that was being read in its field's name. */
  TraceException inItem(String array, int index) {
    String name = field.replace(array + "[]", array + "[" + index + "]");
    return new TraceException(line, name, problem, needsOption, isPlaced);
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
