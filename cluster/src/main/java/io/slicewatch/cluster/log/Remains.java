package io.slicewatch.cluster.log;

import org.jspecify.annotations.Nullable;

/**
 * What a fenced copy holds.
 *
 * @param head its newest head, or null if that is missing or damaged
 */
record Remains(@Nullable Head head, Tail tail, boolean restored) {
  Remains(@Nullable Head head, Tail tail) {
    this(head, tail, false);
  }
}
