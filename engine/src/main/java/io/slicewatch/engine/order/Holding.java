package io.slicewatch.engine.order;

/**
 * The forms in which a pass may hold an event, and what each takes beside the event's own bytes.
 */
enum Holding {
  /** In the arrays of a window, of the engine and of the search for races. */
  SORTED(512),

  /** In a filter's arrays. */
  DECODED(192),

  /** In a {@link Sketch}, which outlasts the pass. */
  SKETCHED(32);

  final int eventBytes;

  Holding(int eventBytes) {
    this.eventBytes = eventBytes;
  }
}
