package io.slicewatch.feeds.logs;

import java.util.Arrays;
import java.util.Objects;

/**
 * How far one file has been read, and what tells it from another that has taken its name or inode.
 *
 * @param id its device and inode
 * @param path where it was last seen
 * @param source its name in evidence, which lasts through a rename and not through a truncation
 * @param head its first bytes, up to {@link #HEAD_BYTES} of those before the offset
 * @param tailHash of the last bytes before the offset, up to {@link #TAIL_BYTES}
 * @param isFinished whether nothing more is expected of it, so that it may vanish unwatched
 */
record FileMark(
    String id,
    String path,
    String source,
    long offset,
    byte[] head,
    long tailHash,
    boolean isFinished) {
  static final int HEAD_BYTES = 256;
  static final int TAIL_BYTES = 256;

  /** Whether it has been read at all, and starts as some other file does, as far as both go. */
  boolean startsLike(byte[] otherHead) {
    int length = Math.min(head.length, otherHead.length);
    return length > 0 && Arrays.equals(head, 0, length, otherHead, 0, length);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FileMark mark
        && id.equals(mark.id)
        && path.equals(mark.path)
        && source.equals(mark.source)
        && offset == mark.offset
        && tailHash == mark.tailHash
        && isFinished == mark.isFinished;
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, offset);
  }
}
