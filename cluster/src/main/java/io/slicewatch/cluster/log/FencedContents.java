package io.slicewatch.cluster.log;

import org.jspecify.annotations.Nullable;

/**
 * What a fenced copy holds.
 *
 * @param head its newest head, or null if that is missing or damaged
 */
record FencedContents(@Nullable Head head, UncommittedTail tail, boolean restored) {
  FencedContents(@Nullable Head head, UncommittedTail tail) {
    this(head, tail, false);
  }
}
