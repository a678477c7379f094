package io.slicewatch.emitter;

/** The result of waiting for the cluster, for the events since this thread's last such result. */
public enum Delivery {
  /** All of them are durable on two nodes. */
  ACCEPTED,
  /** The cluster has answered for all of them, but some were dropped or refused. */
  WITH_GAPS,
  /** The wait ended first. The rest stay in the spool and are still being sent. */
  PENDING
}
