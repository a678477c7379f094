package io.slicewatch.wire;

/** Bytes that are not a valid frame. The connection that carried them should be closed. */
public final class WireException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public WireException(String message) {
    super(message);
  }
}
