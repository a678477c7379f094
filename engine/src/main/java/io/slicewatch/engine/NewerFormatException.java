package io.slicewatch.engine;

/**
 * Saved state is whole, but a newer release wrote it. Unlike damaged state it must not be passed
 * over, since that release could still use it.
 */
public final class NewerFormatException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public NewerFormatException(String what, int version) {
    super(what + " was written by a newer release (format " + version + "). Run that release");
  }
}
