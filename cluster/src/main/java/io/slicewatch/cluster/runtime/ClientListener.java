package io.slicewatch.cluster.runtime;

/** Takes emitters' connections, as part of the actor that listens. */
public interface ClientListener {
  /** The lane number that stands for the directory. */
  int DIRECTORY = -1;

  /** The node's end of one connection. */
  interface Client {
    /** Sends one frame. The transport adds the length. */
    void send(byte[] payload);

    /** At least how long the frame that is being handed over had been on this machine. */
    default long waitedNs() {
      return 0;
    }

    /** Closes the connection once what was sent is written. */
    void close();
  }

  /** Takes what arrives on one connection. */
  interface Connection {
    /** One frame without its length. The bytes are valid only during the call. */
    void frame(byte[] bytes, int offset, int length);

    /** The connection has ended, from either side. */
    void closed();
  }

  Connection accept(Client client);

  /** A connection was closed after its first frame, because the node has no room for more. */
  default void turnedAway(byte[] firstFrame) {}

  /** The node is short of connections. Closes one that can be done without, if there is any. */
  default void makeRoom() {}
}
