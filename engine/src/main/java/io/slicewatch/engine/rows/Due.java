package io.slicewatch.engine.rows;

import io.slicewatch.rules.program.Timer;

/** Something that waits in a {@link DueQueue} on behalf of many rows. */
abstract sealed class Due permits RowPage, Group {
  /** No row here is due before this. Only the queue changes it. */
  long dueNs = Timer.NEVER;

  int heapIndex = -1;
}
