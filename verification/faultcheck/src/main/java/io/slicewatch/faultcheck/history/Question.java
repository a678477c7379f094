package io.slicewatch.faultcheck.history;

/** Something that a client or an operator tries, and that has one right answer. */
public enum Question {
  /** The status, and the line that is named, for a post whose second line lacks a key. */
  A_BAD_LINE,
  /** The status, and how many are accepted, of two events of which one has a tag a minute ahead. */
  A_TAG_FROM_THE_FUTURE,
  A_LONE_NODE_IS_READY,
  A_NODE_OUTLIVES_A_FAILED_SYNC,
  /** The statuses for reading verdicts and for dismissing a gap, with a token of this kind. */
  AN_EMIT_TOKEN,
  A_READ_TOKEN,
  A_WRONG_TOKEN,
  A_LOG_SHOWS_A_TOKEN,
  OTHERS_CAN_ENTER_A_DATA_FOLDER
}
