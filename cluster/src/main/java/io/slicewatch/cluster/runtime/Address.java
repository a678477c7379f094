package io.slicewatch.cluster.runtime;

/**
 * Where an actor lives.
 *
 * @param node the member's ID
 * @param kind what the actor does, which also decides the thread that it runs on
 * @param id tells actors of one kind on one node apart
 */
public record Address(int node, Kind kind, long id) {
  /** The kinds of actor. */
  public enum Kind {
    /** Follows the cluster map, and starts and stops the node's other actors. One on each node. */
    AGENT,
    /** A voter of the controller. */
    CONTROLLER,
    /** A node's part in one log, with the lane or verdict store on top where it is primary. */
    LOG,
    /** One copy of a shard. These compute for long stretches, so they get their own threads. */
    SHARD,
    /** Anything else that is long-lived. */
    SERVICE,
    /** A caller outside the actors that waits for a reply, such as an HTTP request. */
    CALLER
  }

  public static Address agent(int node) {
    return new Address(node, Kind.AGENT, 0);
  }

  public static Address log(int node, int log) {
    return new Address(node, Kind.LOG, log);
  }

  public static Address shard(int node, long copy) {
    return new Address(node, Kind.SHARD, copy);
  }
}
