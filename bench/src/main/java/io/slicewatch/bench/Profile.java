package io.slicewatch.bench;

import java.util.Locale;

/** A change to the standard workload. Several may be combined. */
public enum Profile {
  /** Sources pause, are cut off, are killed and restart. */
  STRAGGLERS,
  /** Once a minute, an account with very many open holds closes. The first time, all violate. */
  FANOUT,
  /** Fifteen pending timers for each event a second, a third of them due from 60 s to 70 s. */
  TIMERS,
  /** The hot account has 60% of the events, and is another one every 30 s. */
  MOVING_HOT,
  /** 3,000 rules over 1,500 event types, with the same steps for an event. */
  MANY_RULES,
  /** The rate is multiplied in the middle of the run, and events may be dropped. */
  OVERLOAD,
  /** A process is killed every 2 s, and a host is lost with its spools every minute. */
  CHURN,
  /** Events have no causal tags, and their own times, which may be wrong by 50 ms. */
  UNTAGGED,
  /** The sources of a load process share one sender, and so its directory and its clock. */
  SHARED_SENDER,
  /** Every account is equally likely. */
  EVEN,
  /** Every rule asks for prompt alerts. */
  PROMPT,
  /** There is no running total. */
  NO_TOTAL,
  /** There is no running total, and captures and releases name only the hold. */
  HOLD_ONLY,
  /** Settled holds are remembered for ever. */
  PILE_UP,
  /** Two more rules keep every hold for 7 days, and 1% of the events name a hold of any age. */
  LONG_LIVED,
  /** The same, with 10% of the events on such holds. */
  MANY_OLD;

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
