package io.slicewatch.engine.memory;

/**
 * A table that all of an engine's rules share has no number left for another entry. The rule that
 * was at work is not to blame. The engine must not be used again.
 */
public final class TableFullException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public TableFullException(String limit) {
    super(limit);
  }
}
