package io.slicewatch.simulator.world;

import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An emitter's connection to a node. Frames keep their order, and wait while a link is cut. */
public final class FakeConnection {
  /** The emitter's end. It runs in the emitter's process. */
  public interface Handler {
    void frame(byte[] payload);

    /** The connection was refused, broke, or was closed by the node. */
    void closed();
  }

  private final Network network;
  private final Host client;
  private final long clientLife;
  private final @Nullable Host server;
  private final Handler handler;
  private @Nullable ClientListener listener;
  private @Nullable FakeContext owner;
  private ClientListener.@Nullable Connection accepted;
  private @Nullable List<Runnable> held;

  /** As with a real socket, the node learns only how long the last bytes have waited. */
  private long lastArrivalNs;

  private boolean clientClosed;
  private boolean serverClosed;

  FakeConnection(Network network, Host client, @Nullable Host server, Handler handler) {
    this.network = network;
    this.client = client;
    this.clientLife = client.life();
    this.server = server;
    this.handler = handler;
  }

  /** Sends one frame, without its length. The array must not change afterwards. */
  public void send(byte[] payload) {
    network.frameObserver.accept(payload);
    if (server != null && !clientClosed) {
      Host host = server;
      network.stream(
          client,
          host,
          payload.length,
          () -> lastArrivalNs = host.awakeNs(),
          () -> unlessHeld(() -> arrive(payload)));
    }
  }

  /** Closes the emitter's end. Its handler hears nothing more. */
  public void close() {
    clientClosed = true;
    network.forget(this);
    if (server != null) {
      network.stream(client, server, () -> unlessHeld(this::endAtServer));
    }
  }

  void open(int lane) {
    if (server == null || !server.running()) {
      network.forget(this);
      client.schedule(1_000_000, this::endAtClient);
    } else {
      network.stream(client, server, () -> accept(server, lane));
    }
  }

  void reset() {
    network.forget(this);
    if (server != null) {
      network.stream(client, server, () -> unlessHeld(this::endAtServer));
      network.stream(server, client, this::endAtClient);
    }
  }

  /** Holds back what the emitter sends, until the returned task lets it all arrive. */
  Runnable hold() {
    if (held != null || server == null) {
      return () -> {};
    }
    List<Runnable> arrivals = new ArrayList<>();
    Host host = server;
    long life = host.life();
    held = arrivals;
    return () ->
        host.run(
            life,
            () -> {
              held = null;
              arrivals.forEach(Runnable::run);
            });
  }

  private void unlessHeld(Runnable arrival) {
    if (held == null) {
      arrival.run();
    } else {
      held.add(arrival);
    }
  }

  void closeFromServer() {
    network.forget(this);
    if (server != null) {
      server.schedule(0, this::tellListener);
      serverClosed = true;
      network.stream(server, client, this::endAtClient);
    }
  }

  boolean touches(Host host) {
    return host.equals(client) || host.equals(server);
  }

  boolean servedBy(ClientListener candidate) {
    return candidate.equals(listener);
  }

  private void accept(Host host, int asked) {
    int lane = host.listenerFor(asked) == null ? ClientListener.DIRECTORY : asked;
    owner = host.listenerFor(lane);
    if (owner == null) {
      closeFromServer();
      return;
    }
    listener = owner.listener(lane);
    if (host.full && asked != ClientListener.DIRECTORY) {
      accepted = turningAway(listener);
      return;
    }
    accepted =
        listener.accept(
            new ClientListener.Client() {
              @Override
              public void send(byte[] payload) {
                if (!serverClosed && host.running()) {
                  network.stream(host, client, () -> arriveAtClient(payload));
                }
              }

              @Override
              public long waitedNs() {
                long ageNs = host.awakeNs() - lastArrivalNs;
                return ageNs - Protocol.driftNs(ageNs);
              }

              @Override
              public void close() {
                closeFromServer();
              }
            });
  }

  private ClientListener.Connection turningAway(ClientListener asked) {
    return new ClientListener.Connection() {
      @Override
      public void frame(byte[] bytes, int offset, int length) {
        asked.turnedAway(Arrays.copyOfRange(bytes, offset, offset + length));
        closeFromServer();
      }

      @Override
      public void closed() {
        // The listener never had this connection.
      }
    };
  }

  private void arrive(byte[] payload) {
    if (owner != null) {
      owner.takeTurn(
          payload.length,
          () -> {
            if (accepted != null && !serverClosed) {
              accepted.frame(payload, 0, payload.length);
            }
          });
    }
  }

  private void arriveAtClient(byte[] payload) {
    if (!clientClosed && client.life() == clientLife) {
      handler.frame(payload);
    }
  }

  private void endAtServer() {
    serverClosed = true;
    tellListener();
  }

  private void tellListener() {
    ClientListener.Connection connection = accepted;
    accepted = null;
    if (connection != null && owner != null && !owner.ended()) {
      connection.closed();
    }
  }

  private void endAtClient() {
    if (!clientClosed && client.life() == clientLife) {
      clientClosed = true;
      handler.closed();
    }
  }
}
