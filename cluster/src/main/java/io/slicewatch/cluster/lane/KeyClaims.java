package io.slicewatch.cluster.lane;

/**
 * Nodes up to release 0.3.0 ask a lane whether an idempotency key is another source's. Each source
 * has its own keys, so it never is.
 */
public final class KeyClaims {
  /** The question. */
  public record Claim(long id, long key, int source) implements LaneMessage {}

  /** The answer. */
  public record Ruling(long id, boolean isAnothers) implements LaneMessage {}

  private KeyClaims() {}
}
