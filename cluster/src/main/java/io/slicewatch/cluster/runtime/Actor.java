package io.slicewatch.cluster.runtime;

/**
 * A single-threaded part of a node. Its methods, timers and disk callbacks never overlap. An
 * exception from any of them is a broken invariant, and stops the node.
 */
public interface Actor {
  /** Runs once, before any message. */
  void start();

  /** Takes one message. Messages that the actor does not know are ignored. */
  void receive(Address from, Message message);

  /** Frees memory and files. Runs last, and no timer or disk callback follows it. */
  default void stop() {}
}
