package io.slicewatch.cluster.runtime;

import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All that an actor knows of the world. Only that actor's thread may use it. */
public interface Context {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  Address self();

  /** This machine's monotonic clock, from an arbitrary origin. It runs on during a pause. */
  long monotonicNs();

  /** This machine's wall clock, which may be wrong and may jump. Only cluster time reads it. */
  long wallNs();

  /** How long this machine has been up, or null if it does not say. Only cluster time reads it. */
  default @Nullable Uptime uptime() {
    return null;
  }

  /** CPU time that the calling thread has used, for measuring load. Never affects a verdict. */
  long cpuNs();

  /** How busy this node's cores have lately been. Never affects a verdict. */
  default CoreUse coreUse() {
    return CoreUse.IDLE;
  }

  RandomGenerator random();

  /**
   * Sends without blocking. The message is dropped if the actor does not exist, the node cannot be
   * reached or the link's queue is full, so bulk senders keep a window.
   */
  void send(Address to, Message message);

  Timer schedule(long delayNs, Runnable task);

  /** Runs a task again and again, about every {@code periodNs}, and never twice in half of that. */
  default Timer every(long periodNs, Runnable task) {
    return new RepeatingTimer(this, () -> periodNs, task);
  }

  /** The node's data folder. Callbacks run as part of this actor. */
  Disk disk();

  /** Starts an actor on this node. The factory runs on the new actor's thread. */
  void spawn(Address address, Function<Context, Actor> factory);

  /** Stops an actor on this node, if it runs. Its address can be used again at once. */
  void stop(Address address);

  /**
   * Tells the transport the {@code host:port} of every member, by ID. A negative ID stands for
   * whichever node of the cluster has that address.
   */
  void setPeers(Map<Integer, String> endpoints);

  /** Tells the transport each member's folder, by ID, from a map that may be out of date. */
  void presumeFolders(Map<Integer, Long> folders);

  /**
   * Tells the transport which branch of the map's lineage this node is on. Between nodes of two
   * branches only agents and controllers are heard, since logs and shards there are not the same.
   */
  void setBranch(long branch);

  /**
   * Takes the emitter connections that ask this node for a lane, or for the directory. Connections
   * for a lane that nobody listens on go to the directory.
   *
   * @return a task that stops listening and closes the connections; stopping the actor does too
   */
  Runnable listen(int lane, ClientListener listener);

  /**
   * Whether a node's host has just refused a link between logs, as it does once the process has
   * died. A host that is silent tells nothing.
   */
  default boolean findsNoProcessAt(int node) {
    return false;
  }

  /** Whether clients, which may be sources of any lane, are stuck in a queue to reach this node. */
  default boolean keepsClientsWaiting() {
    return false;
  }

  /** Hears of an exception that the actor goes on after. A simulation fails on it all the same. */
  default void survivesBug(Throwable thrown) {}

  /** How many more standby connections this node has room for. */
  default int standbyRoom() {
    return Integer.MAX_VALUE;
  }
}
