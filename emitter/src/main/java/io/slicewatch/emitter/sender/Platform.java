package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Spool;
import java.util.function.Predicate;

/**
 * All that a {@link Sender} can reach: a clock, a thread, connections and memory for spools. A
 * process binds these to the real ones, and the simulator to its seeded world.
 */
public interface Platform extends Spool.Allocator {
  /** One connection to a node. Only the sender's thread uses it. */
  interface Connection {
    /** Sends a frame's payload, which is copied. It may be called before the connection is up. */
    void send(byte[] payload, int offset, int length);

    default void send(byte[] payload) {
      send(payload, 0, payload.length);
    }

    /** Returns whether much is waiting to be written, so that more would only pile up. */
    default boolean isCongested() {
      return false;
    }

    /** Returns whether the node's host is known to have accepted the connection. */
    default boolean isEstablished() {
      return false;
    }

    /** Returns whether it waits for this process's own work, as on a handshake. */
    default boolean isComputing() {
      return false;
    }

    /** Closes the connection. Its listener hears nothing more. */
    void close();
  }

  /** Takes what arrives on a connection, on the sender's thread and never inside another call. */
  interface Listener {
    /** One payload, whose bytes are valid only during the call. */
    void frame(byte[] bytes, int offset, int length);

    /** The connection is no longer congested. */
    default void drained() {}

    /** The connection could not be made, or has ended. */
    void closed(String reason);
  }

  /** Reads a clock that never jumps, and that all processes on the host share. Any thread. */
  long monotonicNs();

  /** Reads the host's wall clock, in ns since 1970. It may be wrong, and may jump. Any thread. */
  long wallNs();

  /**
   * Reads a clock that runs on through a suspension, to 10 ms. Without one, the wall clock does.
   */
  default long uptimeNs() {
    return wallNs();
  }

  /** Reads a clock that no time daemon slews. Without one, this is the monotonic clock. */
  default long unslewedNs() {
    return monotonicNs();
  }

  /**
   * Returns the most that the monotonic clock is being slewed by right now, either way, that {@link
   * #unslewedNs} does not show. It is in parts in a million, and may take milliseconds to measure.
   */
  default int unseenSlewPpm() {
    return 0;
  }

  /** Any thread. */
  long randomLong();

  String hostName();

  /** Returns the host's zone as the nodes name it, or an empty string. */
  default String zone() {
    return "";
  }

  long pid();

  /** Runs a task on the sender's thread, after those given before it. Any thread. */
  void execute(Runnable task);

  /** Returns a trigger that has the task run soon, without blocking or allocating. Any thread. */
  default Runnable signal(Runnable task) {
    return () -> execute(task);
  }

  /**
   * Names what to run after an {@link Error}, such as a lack of memory, has cut short any of the
   * thread's work, and perhaps lost a timer. A task that lacked memory is then run again.
   */
  default void afterErrors(Runnable recovery) {}

  /** Runs a task later. Only the sender's thread calls this. */
  void schedule(long delayNs, Runnable task);

  /** Connects to a lane, or to the directory, at {@code host:port}. */
  Connection connect(String address, int lane, Listener listener);

  /** Tells the application's operator of a problem. */
  void warn(String message);

  /** Returns whether another process has left such a spool on this host, which is not yet sent. */
  default boolean hasLeftSpool(Predicate<Spool> condition) {
    return false;
  }

  /** Returns a cluster time that is known to have passed, if spools here can outlast a reboot. */
  default long lastKnownTimeNs() {
    return Long.MAX_VALUE;
  }
}
