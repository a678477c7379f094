package io.slicewatch.bench;

/** The kinds of alert whose latency is given apart. */
enum Alert {
  EVENT,
  DEADLINE,
  HOT_KEY,
  FANOUT
}
