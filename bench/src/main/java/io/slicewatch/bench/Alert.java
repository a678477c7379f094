package io.slicewatch.bench;

import java.util.List;

/** The kinds of alert whose latency is given apart. */
enum Alert {
  EVENT,
  DEADLINE,
  HOT_KEY,
  FANOUT,
  OLD_KEY,

  /** With stragglers: no overdue source could have changed it. */
  UNAFFECTED,
  /** With stragglers: one could have. Its latency counts from that source's return. */
  AFTER_RETURN,

  DURING_PAUSE,
  DURING_KILL,
  DURING_CUT_OFF,
  BETWEEN_STALLS;

  /** Every alert is of exactly one of these. */
  static List<Alert> byOrigin() {
    return List.of(EVENT, DEADLINE, HOT_KEY, FANOUT, OLD_KEY);
  }

  /** With stragglers, every alert is also of exactly one of these. */
  static List<Alert> byStall() {
    return List.of(DURING_PAUSE, DURING_KILL, DURING_CUT_OFF, BETWEEN_STALLS);
  }
}
