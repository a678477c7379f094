package io.slicewatch.engine.rings;

/** A view of the packed keys of a family's wide members, among which is the family's own key. */
public final class WideKeys {
  public byte[] bytes = {};
  public int at;
  public int length;

  /** What {@link io.slicewatch.engine.Binding#hash} gives for them. */
  public int hash;

  /** Looks at other keys, and returns this. */
  public WideKeys set(byte[] keyBytes, int keyAt, int keyLength, int keysHash) {
    bytes = keyBytes;
    at = keyAt;
    length = keyLength;
    hash = keysHash;
    return this;
  }
}
